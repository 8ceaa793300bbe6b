package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.crypto.Ed25519Signature;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest {
  private static final String RULE = ProposalType.DISPATCH_RULE;

  private final TestNetwork network = TestNetwork.createModelled(1, 1, 1, 1);
  private final TestChain chain = new TestChain(network);

  private Optional<Rejection.Code> check(SignedProposal proposal) {
    return chain.getState().checkProposal(proposal, chain.getTimeMs()).map(Rejection::code);
  }

  private SignedProposal createForMember(int memberIndex) {
    return network.createProposal(
        TestNetwork.getMemberId(memberIndex),
        RULE,
        "key",
        "1",
        chain.getTimeMs() + 1,
        Proposal.ANY_VERSION);
  }

  @Test
  void namesTheCauseOfEachRefusal() {
    long timeMs = chain.getTimeMs();
    long lastDeadlineMs = timeMs + Limits.MAX_DEADLINE_INTERVAL_MS;
    assertEquals(Optional.of(Rejection.Code.UNKNOWN_MEMBER), check(createForMember(99)));
    assertEquals(
        Optional.of(Rejection.Code.UNKNOWN_TYPE), check(chain.createProposal("other", "key", "1")));
    assertEquals(
        Optional.of(Rejection.Code.DEADLINE_PASSED),
        check(network.createProposal(RULE, "key", "1", timeMs - 1)));
    assertEquals(
        Optional.of(Rejection.Code.DEADLINE_TOO_FAR),
        check(network.createProposal(RULE, "key", "1", lastDeadlineMs + 1)));
    assertEquals(Optional.empty(), check(network.createProposal(RULE, "key", "1", timeMs)));
    assertEquals(Optional.empty(), check(network.createProposal(RULE, "key", "1", lastDeadlineMs)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "dispatch_rule|key|{\"a\":1,}",
        "weight_change|node-0000|\"5\"",
        "weight_change|node-0000|5.0",
        "weight_change|node-0000|99999999999",
        "weight_change|not an id|5",
        "node_ban|node-0000|1",
        "membership_change|id|[]",
        "membership_change|id|{\"action\":\"other\"}",
        "membership_change|id|{\"action\":\"remove_node\",\"action\":\"remove_member\"}",
        "membership_change|id|{\"action\":\"remove_node\",\"extra\":1}",
        "membership_change|id|{\"action\":\"add_member\",\"key\":\"00\"}",
        "membership_change|id|{\"action\":\"add_node\",\"node\":{}}",
        "membership_change|id|{\"action\":\"update_node\",\"node\":{\"weight\":1}}",
        "membership_change|id|{\"action\":\"update_node\",\"node\":{\"address\":\"host\"}}"
      })
  void refusesMalformedValue(String type, String key, String value) {
    assertEquals(
        Optional.of(Rejection.Code.INVALID_VALUE), check(chain.createProposal(type, key, value)));
  }

  @Test
  void neverOpensProposalTwice() {
    SignedProposal proposal = chain.createProposal(RULE, "key", "1");
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    assertTrue(builder.addProposal(proposal));
    assertFalse(builder.addProposal(proposal));
    ExecutedBlock opening = builder.build();
    assertFalse(chain.startBlock(opening.state()).addProposal(proposal));
    assertEquals(Optional.empty(), check(proposal));
    chain.approveBatch(chain.commit(opening).block().hash());
    for (int second = 1; second <= 120; second++) {
      chain.advanceTime(1_000);
      chain.commitEmptyBlock();
      chain.restart();
      assertEquals(
          Optional.of(second <= 60 ? Rejection.Code.DUPLICATE : Rejection.Code.DEADLINE_PASSED),
          check(proposal));
    }
    assertFalse(chain.getState().containsProposal(proposal));
    assertTrue(chain.getState().checkProposal(proposal, TestChain.START_TIME_MS).isPresent());
  }

  @Test
  void anOpenProposalIsADuplicateAlsoAfterItsDeadline() {
    SignedProposal proposal = chain.createProposal(RULE, "key", "1");
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    assertTrue(builder.addProposal(proposal));
    chain.commit(builder.build());
    assertEquals(
        Optional.of(Rejection.Code.DUPLICATE),
        chain
            .getState()
            .checkProposal(proposal, proposal.proposal().deadlineMs() + 1)
            .map(Rejection::code));
  }

  @Test
  void keepsBatchWithinItsByteLimit() {
    String value = '"' + "é".repeat(Limits.MAX_VALUE_BYTES / 2 - 1) + '"';
    ExecutedBlock block =
        chain.commitBlock(
            builder -> {
              while (!builder.isBatchFull()) {
                assertTrue(builder.addProposal(chain.createProposal(RULE, "key", value)));
              }
              assertFalse(builder.addProposal(chain.createProposal(RULE, "key", "1")));
            });
    assertTrue(block.block().getBodyByteCount() <= LedgerLimits.MAX_BATCH_BYTES);
  }

  @Test
  void refusesBlockWithAnyChangedHeaderByte() {
    Digest batch = chain.openBatch(chain.createProposal(RULE, "key", "1"));
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    builder.addBallots(batch, chain.signSheet(batch, "y", 0, 1, 2));
    builder.addProposal(chain.createProposal(RULE, "key", "2"));
    Block block = builder.build().block();
    for (int offset = 0; offset < block.header().encode().length; offset++) {
      byte[] bytes = block.encode();
      bytes[offset] ^= 1;
      Block changed;
      try {
        changed = ByteReader.decode(bytes, Block::read);
      } catch (DecodingException e) {
        continue;
      }
      if (changed.header().leaderIndex() == 1) {
        continue; // Consensus checks the leader, and no state depends on it.
      }
      assertThrows(
          InvalidBlockException.class,
          () -> chain.ledger().execute(chain.getState(), changed),
          "offset " + offset);
    }
  }

  @Test
  void refusesBodyThatBuilderWouldNotProduce() {
    SignedProposal opened = chain.createProposal(RULE, "key", "1");
    Digest batch = chain.openBatch(opened);
    BatchBallots first = new BatchBallots(batch, List.of(chain.signSheet(batch, "y", 0)));

    BatchBallots repeated =
        new BatchBallots(batch, Collections.nCopies(2, chain.signSheet(batch, "y", 0)));
    Map<String, BlockBody> bodiesByError =
        Map.of(
            "carryOverCount",
                new BlockBody(1, List.of(), List.of(), List.of(), List.of(), List.of()),
            "already holds",
                new BlockBody(0, List.of(opened), List.of(), List.of(), List.of(), List.of()),
            "a ballot set adds no ballot",
                new BlockBody(
                    0,
                    List.of(),
                    List.of(first),
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(chain.signSet(0, Map.of(batch, "n"))),
                    List.of()),
            "adds no ballot",
                new BlockBody(0, List.of(), List.of(repeated), List.of(), List.of(), List.of()));
    BlockHeader header = chain.startBlock(chain.getState()).build().block().header();
    bodiesByError.forEach(
        (error, body) -> {
          Block block = Block.create(body, _ -> header);
          String message =
              assertThrows(
                      InvalidBlockException.class,
                      () -> chain.ledger().execute(chain.getState(), block))
                  .getMessage();
          assertTrue(message.contains(error), message);
        });
  }

  @Test
  void verifiesEverySignatureInBody() {
    SignedProposal open = chain.createProposal(RULE, "key", "1");
    Digest batch = chain.openBatch(open);
    SignedProposal fresh = chain.createProposal(RULE, "key", "2");
    Ed25519Signature wrong = open.signature().signature();
    List<Predicate<LegacyBlockBuilder>> forgeries =
        List.of(
            builder -> builder.addProposal(new SignedProposal(fresh.proposal(), open.signature())),
            builder -> builder.addBallots(batch, chain.signSheet(Digest.ZERO, "y", 0)),
            builder -> builder.addBallots(batch, chain.signSheet(Digest.ZERO, "y", 0, 1)),
            builder ->
                builder.addWithdrawal(
                    new Withdrawal(open.id(), open.proposal().memberKey(), wrong)),
            builder -> builder.addRejoin(new Rejoin(0, batch, wrong)),
            builder ->
                builder.addEvidence(
                    Evidence.create(
                        0,
                        new SignedClaim.OfSheet(
                            new Sheet(batch, TestNetwork.parseChoices("y")),
                            chain.signSheet(batch, "y", 0).attestation()),
                        new SignedClaim.OfSheet(
                            new Sheet(batch, TestNetwork.parseChoices("n")),
                            new Attestation.Single(0, wrong)))));
    for (Predicate<LegacyBlockBuilder> addForgery : forgeries) {
      LegacyBlockBuilder builder = chain.startBlock(chain.getState());
      assertTrue(addForgery.test(builder));
      assertFalse(
          chain.ledger().verifySignatures(chain.getState().epoch(), builder.build().block()));
    }
  }

  @Test
  void refusesParentOnAbandonedFork() {
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    builder.addProposal(chain.createProposal(RULE, "key", "1"));
    ExecutedBlock abandoned = builder.build();
    ExecutedBlock child = chain.startBlock(abandoned.state()).build();
    chain.commitEmptyBlock();
    assertThrows(IllegalArgumentException.class, () -> chain.startBlock(abandoned.state()));
    assertThrows(IllegalArgumentException.class, () -> chain.startBlock(child.state()));
    assertThrows(IllegalArgumentException.class, () -> chain.commit(child));
  }

  @Test
  void refusesStoreOfOtherGenesis() {
    chain.commitEmptyBlock();
    assertThrows(
        IllegalStateException.class,
        () -> new TestChain(TestNetwork.createModelled(2, 2, 2, 2), chain.store()));
  }
}
