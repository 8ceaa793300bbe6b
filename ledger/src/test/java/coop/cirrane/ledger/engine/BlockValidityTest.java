package coop.cirrane.ledger.engine;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.NumberedWithdrawal;
import coop.cirrane.core.block.PartsBody;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.UnsupportedRulesException;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.BallotLimits;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.LedgerLimits;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.voter.VoterEdits;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a follower refuses of a faulty leader, at each limit and one step beyond it. */
class BlockValidityTest {
  private final EngineChain chain = EngineChain.createFenced(20, 20, 20, 20, 20);

  private void assertInvalid(BodyPart part) {
    assertThrows(InvalidBlockException.class, () -> chain.startBlock().addPart(part));
  }

  private boolean isVerified(BodyPart... parts) {
    return chain.engine().verifyParts(chain.getState().epoch(), List.of(parts));
  }

  private List<SignedProposal> createProposals(int count) {
    return Stream.generate(() -> chain.createPlainProposal(600_000)).limit(count).toList();
  }

  private Evidence createDoubleVote(int nodeIndex, VoteKind kind) {
    Epoch epoch = chain.getState().epoch();
    IntFunction<SignedClaim> signVote =
        index -> {
          Statement statement = new Statement(kind, 7, new Digest(1, 1, 1, index));
          byte[] message = statement.toSignedBytes(epoch.id());
          return new SignedClaim.OfVote(
              statement,
              kind == VoteKind.PROPOSE
                  ? chain.network().attest(epoch, message, nodeIndex)
                  : chain.network().attestAggregate(epoch, message, nodeIndex));
        };
    return Evidence.create(epoch.number(), signVote.apply(1), signVote.apply(2));
  }

  @Test
  void refusesEachWrongFieldOfAHeader() {
    chain.openProposals(chain.createPlainProposal(60_000));
    BlockHeader header = chain.startBlock().build(64, 4).block().header();
    byte[] valid = header.encode();
    int refusedCount = 0;

    for (int offset = 0; offset < valid.length; offset++) {
      byte[] bytes = valid.clone();
      bytes[offset] ^= 1;
      BlockHeader altered;
      try {
        altered = ByteReader.decode(bytes, BlockHeader::read);
      } catch (DecodingException e) {
        continue;
      }
      // The leader chooses the view and the time, and decoding checks the body's hash.
      if (altered.view() == header.view()
          && altered.timestampMs() <= header.timestampMs()
          && altered.bodyHash().equals(header.bodyHash())) {
        Block block = Block.create(List.of(), _ -> altered);
        assertThrows(
            InvalidBlockException.class, () -> chain.engine().execute(chain.getState(), block));
        refusedCount++;
      }
    }
    assertTrue(refusedCount > 300, "refused " + refusedCount);
  }

  @Test
  void refusesRepeatedAndForeignInputs() {
    Fence fence = chain.signFence(0);
    Evidence evidence = createDoubleVote(0, VoteKind.PROPOSE);
    SignedProposal proposal = chain.createPlainProposal(60_000);
    RangeRecord record =
        chain.signRecord(chain.openProposals(chain.createPlainProposal(1)), "y", 0);
    Evidence derived = new Evidence.OfContradiction(0, 0, 0, record);
    Epoch epoch = chain.getState().epoch();
    Function<String, SignedClaim> signSheet =
        text -> {
          Sheet sheet = new Sheet(record.anchor().hash(), TestNetwork.parseChoices(text));
          return new SignedClaim.OfSheet(
              sheet, chain.network().attest(epoch, sheet.toSignedBytes(epoch.id()), 0));
        };

    assertInvalid(new BodyPart.Fences(List.of(fence, fence)));
    assertInvalid(new BodyPart.EvidenceList(List.of(evidence, evidence)));
    assertInvalid(new BodyPart.Proposals(List.of(proposal, proposal)));
    assertInvalid(new BodyPart.EvidenceList(List.of(derived)));
    assertFalse(isVerified(new BodyPart.EvidenceList(List.of(derived))));
    assertInvalid(
        new BodyPart.EvidenceList(
            List.of(Evidence.create(0, signSheet.apply("y"), signSheet.apply("n")))));
    assertInvalid(
        new BodyPart.Withdrawals(
            List.of(new NumberedWithdrawal(1, chain.network().createWithdrawal(proposal)))));
  }

  @Test
  void holdsAtMostTheStatedEvidence() {
    List<Evidence> inputs = new ArrayList<>();
    for (int index = 0; index <= Limits.MAX_EVIDENCE_PER_BLOCK; index++) {
      inputs.add(createDoubleVote(index % 5, VoteKind.values()[index / 5]));
    }
    BlockOutcome outcome = chain.commitBlock(block -> inputs.forEach(block::addEvidence));

    assertEquals(inputs.subList(0, Limits.MAX_EVIDENCE_PER_BLOCK), outcome.evidence());
  }

  @Test
  void holdsAtMostTheStatedProposalsAndWithdrawals() {
    List<SignedProposal> proposals = createProposals(Limits.MAX_BATCH_SIZE + 1);
    BlockOutcome opening =
        chain.commitBlock(
            block -> {
              assertFalse(block.isBatchFull());
              proposals.forEach(block::addProposal);
              assertTrue(block.isBatchFull());
            });
    BlockOutcome withdrawing =
        chain.commitBlock(
            block -> {
              for (int number = 0; number <= Limits.MAX_WITHDRAWALS_PER_BLOCK; number++) {
                block.addWithdrawal(
                    new NumberedWithdrawal(
                        number, chain.network().createWithdrawal(proposals.get(number))));
              }
            });

    assertEquals(Limits.MAX_BATCH_SIZE, opening.block().header().batchSize());
    assertEquals(Limits.MAX_WITHDRAWALS_PER_BLOCK, withdrawing.decisions().size());
  }

  @Test
  void theLargestInputsOfEveryKindFitOneBody() {
    long maxByteCount =
        LedgerLimits.MAX_BATCH_BYTES
            + RecordBudget.OPEN_LIMITS.byteCount()
            + RecordBudget.LATE_LIMITS.byteCount()
            + EvidenceLog.MAX_INPUT_BYTES_PER_BLOCK
            + (long) Limits.MAX_WITHDRAWALS_PER_BLOCK
                * new NumberedWithdrawal(
                        0, chain.network().createWithdrawal(chain.createPlainProposal(1)))
                    .encode()
                    .length
            + VoterEdits.MAX_FENCES_PER_BLOCK * (4L + chain.signFence(0).encode().length)
            + PartsBody.MAX_FRAMING_BYTES
            + 5 * PartsBody.MAX_PART_COUNT;
    assertTrue(maxByteCount <= Limits.MAX_BODY_BYTES, "a body can have " + maxByteCount);

    String value = "\"" + "v".repeat(Limits.MAX_VALUE_BYTES - 2) + "\"";
    Block block =
        chain
            .commitBlock(
                executor -> {
                  for (int count = 0; count < 200; count++) {
                    executor.addProposal(
                        chain.createProposal(ProposalType.DISPATCH_RULE, "k", value));
                  }
                })
            .block();
    assertEquals(
        LedgerLimits.MAX_BATCH_BYTES, block.getBodyByteCount(), 2 * Limits.MAX_VALUE_BYTES);
  }

  @Test
  void lateAndOpenRecordsHaveSeparateCosts() {
    long decided = chain.openProposals(createProposals(100).toArray(SignedProposal[]::new));
    chain.vote(decided, "n".repeat(100), 0, 1);
    long open = chain.openProposals(createProposals(100).toArray(SignedProposal[]::new));
    List<Integer> counts = new ArrayList<>();

    BlockOutcome outcome =
        chain.commitBlock(
            block -> {
              for (long first : new long[] {decided, open}) {
                int count = 0;
                while (block.addRecord(chain.signRecord(first + count, "y", 2, 3)).isEmpty()) {
                  count++;
                }
                counts.add(count);
              }
            });

    assertEquals(List.of(1_024 / 32, 3_072 / 32), counts);
    BodyPart part = outcome.block().getParts().getFirst();
    assertTrue(isVerified(part));
    assertFalse(isVerified(part, new BodyPart.Records(List.of(chain.signRecord(open, "y", 4)))));
  }

  @Test
  void anAggregateChargesAGainingSignerWithTheMostTokens() {
    long first = chain.openProposals(createProposals(10).toArray(SignedProposal[]::new));
    chain.commitRecords(
        chain.signRecord(first, "y", 0),
        chain.signRecord(first, "-y", 1),
        chain.signRecord(first, "--y", 1),
        chain.signRecord(first, "---y", 1),
        chain.signRecord(first, "-y", 2),
        chain.signRecord(first, "--y", 2));
    IntFunction<Long> getWaitMs =
        index -> chain.getState().getTokenWaitMs(TokenBucket.PROMPT, index, chain.getTimeMs());
    List<Long> before = IntStream.range(0, 3).mapToObj(getWaitMs).toList();

    chain.vote(first, "y", 0, 1, 2);

    assertEquals(
        List.of(before.get(0), before.get(1), before.get(2) + BallotLimits.MIN_TOKEN_INTERVAL_MS),
        IntStream.range(0, 3).mapToObj(getWaitMs).toList());
  }

  @Test
  void anAbandonedStateIsNeitherExtendedNorCommitted() {
    BlockOutcome abandoned = chain.startBlock().build(chain.getState().view() + 1, 1);
    chain.commitEmptyBlock();

    assertThrows(
        IllegalArgumentException.class,
        () -> chain.engine().startBlock(abandoned.state(), chain.getTimeMs()));
    assertThrows(
        IllegalArgumentException.class, () -> chain.engine().commit(abandoned, Optional.empty()));
  }

  @Test
  void aLaterRulesVersionStopsTheEngine() {
    chain.applyGovernance(
        chain.createProposal(
            ProposalType.CHARTER_CHANGE,
            "rules_version",
            "{\"rules_version\":%s}".formatted(RulesVersion.LATEST + 1)));
    chain.restart();

    assertFalse(chain.getState().isSupported());
    assertThrows(UnsupportedRulesException.class, chain::startBlock);
  }
}
