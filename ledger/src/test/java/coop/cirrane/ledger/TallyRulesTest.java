package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.ledger.table.KeyValue;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TallyRulesTest {
  private static final String RULE = ProposalType.DISPATCH_RULE;

  private final TestChain chain = new TestChain(TestNetwork.createModelled(1, 1, 1, 1, 1, 1));

  static List<Outcome> listOutcomes(ExecutedBlock block) {
    return block.decisions().stream().map(decided -> decided.decision().outcome()).toList();
  }

  private static TestChain createUniformChain(int nodeCount, int weight) {
    int[] weights = new int[nodeCount];
    Arrays.fill(weights, weight);
    return new TestChain(TestNetwork.createModelled(weights));
  }

  private Digest openRules(int count) {
    return chain.openBatch(
        IntStream.range(0, count)
            .mapToObj(index -> chain.createProposal(RULE, "key" + index, "1"))
            .toArray(SignedProposal[]::new));
  }

  private boolean isAdmitted(Digest openingHash, BallotRecord record) {
    return chain.startBlock(chain.getState()).addBallots(openingHash, record);
  }

  @ParameterizedTest
  @CsvSource({
    "6,1,dispatch_rule,5", "101,1,dispatch_rule,68", "101,1,tariff_parameter,76",
        "101,1,charter_amendment,81",
    "100,1,tariff_parameter,75", "600,10000,dispatch_rule,402", "600,10000,charter_amendment,480",
        "2048,10000,charter_amendment,1639"
  })
  void passesExactlyAtThreshold(int nodeCount, int weight, String type, int signerCount) {
    TestChain uniform = createUniformChain(nodeCount, weight);
    Digest batch = uniform.openBatch(uniform.createProposal(type, "key", "1"));
    assertEquals(
        List.of(), uniform.vote(batch, "y", IntStream.range(1, signerCount).toArray()).entries());
    ExecutedBlock block = uniform.vote(batch, "y", 0);
    assertEquals(List.of(Outcome.PASSED), listOutcomes(block));
    assertEquals((long) signerCount * weight, block.decisions().getFirst().decision().yesWeight());
  }

  @ParameterizedTest
  @CsvSource({"dispatch_rule,34", "tariff_parameter,26", "charter_amendment,21"})
  void rejectsExactlyWhenThresholdIsUnreachable(String type, int dissentWeight) {
    TestChain uniform = createUniformChain(101, 1);
    Digest batch = uniform.openBatch(uniform.createProposal(type, "key", "1"));
    assertEquals(
        List.of(), uniform.vote(batch, "n", IntStream.range(1, dissentWeight).toArray()).entries());
    assertEquals(List.of(Outcome.REJECTED), listOutcomes(uniform.vote(batch, "a", 0)));
    assertEquals(Optional.empty(), uniform.getState().findValue(type, "key"));
  }

  @Test
  void repeatedConflictingAndNoBallotsAddNoYesWeight() {
    Digest batch = openRules(2);
    chain.vote(batch, "y-", 0, 1, 2, 3);
    chain.vote(batch, "n-", 4);
    assertFalse(isAdmitted(batch, chain.signSheet(batch, "y-", 0)));
    assertFalse(isAdmitted(batch, chain.signSheet(batch, "y-", 0, 1, 4)));
    assertFalse(isAdmitted(batch, chain.signSheet(batch, "--", 5)));

    assertEquals(List.of(), chain.vote(batch, "yy", 0, 4).entries());
    assertEquals(
        "ny", chain.getState().findBatch(batch).orElseThrow().getRecordedChoices(4).toString());
    Entry.Decision decision = chain.vote(batch, "y-", 0, 1, 5).decisions().getFirst().decision();
    assertEquals(List.of(5L, 1L), List.of(decision.yesWeight(), decision.noWeight()));
    assertEquals(
        Entry.Decision.hashBallots(TestNetwork.parseChoices("yyyyny")), decision.ballotsHash());
  }

  @Test
  void refusesRecordsOfWrongShape() {
    Digest batch = openRules(1);
    BallotRecord valid = chain.signSheet(batch, "y", 0, 1);
    BlsSignature signature = ((Attestation.Aggregate) valid.attestation()).signature();
    for (NodeSet signers :
        List.of(
            NodeSet.of(5, IntStream.of(0, 1)),
            NodeSet.of(7, IntStream.of(0, 6)),
            NodeSet.of(6, IntStream.empty()))) {
      assertFalse(
          isAdmitted(
              batch,
              new BallotRecord(valid.choices(), new Attestation.Aggregate(signers, signature))));
    }
    Attestation outOfRange = new Attestation.Single(6, Ed25519Signature.fromBytes(new byte[64]));
    assertFalse(isAdmitted(batch, new BallotRecord(valid.choices(), outOfRange)));
    assertFalse(isAdmitted(batch, chain.signSheet(batch, "yy", 0)));
    assertFalse(isAdmitted(Digest.ZERO, valid));
    assertTrue(isAdmitted(batch, valid));
  }

  @Test
  void higherThresholdDoesNotBlockLowerOne() {
    TestChain weighted = new TestChain(TestNetwork.createModelled(27, 25, 24, 24));
    Digest batch =
        weighted.openBatch(
            weighted.createProposal(TestNetwork.CHARTER_TYPE, "a", "1"),
            weighted.createProposal(RULE, "b", "2"));
    assertEquals(
        1, weighted.vote(batch, "yy", 1, 2, 3).decisions().getFirst().decision().position());
    assertEquals(1, weighted.getState().getOpenProposalCount());
    assertEquals(List.of(Outcome.PASSED), listOutcomes(weighted.vote(batch, "yy", 0)));
  }

  @Test
  void recordsLateSheetsUntilIntervalEnds() {
    Digest batch = openRules(1);
    chain.vote(batch, "y", 0, 1, 2, 3, 4);
    chain.advanceTime(LedgerLimits.LATE_SHEET_INTERVAL_MS);
    chain.commitEmptyBlock();
    chain.restart();
    assertEquals(List.of(), chain.vote(batch, "n", 5).entries());
    assertEquals(
        "n", chain.getState().findBatch(batch).orElseThrow().getRecordedChoices(5).toString());
    chain.advanceTime(1);
    chain.commitEmptyBlock();
    assertEquals(Optional.empty(), chain.getState().findBatch(batch));
  }

  @Test
  void chargesALaterSheetToOneSignerThatHasAToken() {
    int size = (int) (BallotLimits.BURST_MS / BallotLimits.MIN_TOKEN_INTERVAL_MS) + 3;
    Digest batch = openRules(size);
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    for (int count = 1; count <= size; count++) {
      String choices = "y".repeat(count) + "-".repeat(size - count);
      assertEquals(count < size, builder.addBallots(batch, chain.signSheet(batch, choices, 0)));
    }
    assertTrue(builder.addBallots(batch, chain.signSheet(batch, "y".repeat(size), 0, 1)));
  }

  @Test
  void boundsVerificationCostPerBlock() {
    TestChain uniform = createUniformChain(300, 1);
    Digest batch = uniform.openBatch(uniform.createProposal(RULE, "key", "1"));
    LegacyBlockBuilder builder = uniform.startBlock(uniform.getState());
    long admittedCount =
        IntStream.range(0, 150)
            .filter(
                pair ->
                    builder.addBallots(
                        batch, uniform.signSheet(batch, "y", 2 * pair, 2 * pair + 1)))
            .count();
    assertEquals(128, admittedCount);
  }

  @Test
  void withdrawsOnlyOwnOpenProposalAndAfterBallots() {
    SignedProposal first = chain.createProposal(RULE, "a", "1");
    SignedProposal second = chain.createProposal(RULE, "b", "1");
    Digest batch = chain.openBatch(first, second);
    Withdrawal foreign =
        Withdrawal.sign(
            chain.network().genesis().ledgerId(),
            first.id(),
            chain.network().getEd25519Signer("member-1"));
    assertEquals(
        Rejection.Code.NOT_OPEN, chain.getState().checkWithdrawal(foreign).orElseThrow().code());
    Withdrawal withdrawal = chain.network().createWithdrawal(second);
    ExecutedBlock block =
        chain.commitBlock(
            builder -> {
              assertTrue(builder.addWithdrawal(chain.network().createWithdrawal(first)));
              assertTrue(builder.addWithdrawal(withdrawal));
              assertFalse(builder.addWithdrawal(withdrawal));
              assertTrue(builder.addBallots(batch, chain.signSheet(batch, "y-", 0, 1, 2, 3, 4)));
            });
    assertEquals(List.of(Outcome.PASSED, Outcome.WITHDRAWN), listOutcomes(block));
    assertEquals(
        Optional.of(withdrawal), ((BatchDecision) block.decisions().getLast()).withdrawal());
    assertEquals(
        Rejection.Code.NOT_OPEN, chain.getState().checkWithdrawal(withdrawal).orElseThrow().code());
    assertEquals(List.of(), chain.approveBatch(batch).entries());
  }

  @Test
  void supersedesStaleExpectedVersion() {
    SignedProposal[] proposals =
        IntStream.of(0, 0, 1)
            .mapToObj(
                version ->
                    chain
                        .network()
                        .createProposal(
                            "member-0",
                            RULE,
                            "key",
                            "[" + version + "]",
                            chain.getTimeMs(),
                            version))
            .toArray(SignedProposal[]::new);
    ExecutedBlock block = chain.approveProposals(proposals);
    assertEquals(List.of(Outcome.PASSED, Outcome.SUPERSEDED, Outcome.PASSED), listOutcomes(block));
    assertEquals(
        "expected_version is 0, but the key has version 1",
        block.decisions().get(1).decision().reason());
    assertEquals(
        List.of(-1L, -1L, 0L), Lists.transform(block.decisions(), DecidedProposal::previousIndex));
    assertEquals(
        Optional.of(new KeyValue("[1]", 2, 2, chain.getTimeMs(), OptionalLong.empty())),
        KeyValue.find(chain.store(), RULE, "key"));
  }
}
