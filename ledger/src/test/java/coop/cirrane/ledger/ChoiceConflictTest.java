package coop.cirrane.ledger;

import static coop.cirrane.core.epoch.ProposalType.CHARTER_CHANGE;
import static coop.cirrane.core.epoch.ProposalType.DISPATCH_RULE;
import static coop.cirrane.core.epoch.ProposalType.MEMBERSHIP_CHANGE;
import static coop.cirrane.core.epoch.ProposalType.WEIGHT_CHANGE;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.ChoiceConflict;
import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of version 3 for the offense of two choices in different epochs or forms. */
class ChoiceConflictTest {
  private static final String NODE_ID = TestNetwork.getNodeId(4);
  private static final TestNetwork NETWORK = TestNetwork.createModelled(20, 20, 20, 20, 10, 10);

  private TestChain chain;
  private SignedProposal proposal;
  private Digest openingHash;
  private final List<ExecutedBlock> blocks = new ArrayList<>();

  /** What {@link #NODE_ID} has signed, in order. */
  private final List<LateBallot> signedChoices = new ArrayList<>();

  /** The evidence among those that the next block can hold. */
  private List<Evidence> found = List.of();

  @BeforeEach
  void openProposalUnderVersion3() {
    openProposal(RulesVersion.THIRD);
  }

  private void openProposal(int rulesVersion) {
    TestNetwork network = NETWORK.withRulesVersion(rulesVersion);
    chain = new TestChain(network);
    blocks.clear();
    chain.setCommitListener(blocks::add);
    proposal = chain.createProposal(DISPATCH_RULE, "key", "1");
    openingHash = chain.openBatch(chain.createProposal(DISPATCH_RULE, "other", "1"), proposal);
  }

  private int getNodeIndex() {
    return chain.getState().epoch().snapshot().indexOf(NODE_ID);
  }

  private Ed25519Signature sign(byte[] message) {
    return chain.network().getEd25519Signer(NODE_ID).sign(message);
  }

  private LateBallots signRecord(Choice... choices) {
    return signRecord(chain, proposal.id(), choices);
  }

  private static LateBallots signRecord(TestChain chain, Digest proposalId, Choice... choices) {
    Epoch epoch = chain.getState().epoch();
    int nodeIndex = epoch.snapshot().indexOf(NODE_ID);
    int sequence = chain.getState().getLateBallotSequence(nodeIndex);
    List<LateBallots.Item> items =
        Arrays.stream(choices).map(choice -> new LateBallots.Item(proposalId, choice)).toList();
    byte[] message = LateBallots.toSignedBytes(epoch.id(), sequence, items);
    return new LateBallots(
        nodeIndex, sequence, items, chain.network().getEd25519Signer(NODE_ID).sign(message));
  }

  private Rejoin signRejoin(Digest nonce) {
    return new Rejoin(
        getNodeIndex(), nonce, sign(Rejoin.toSignedBytes(chain.getState().epoch().id(), nonce)));
  }

  private void recordLate(Choice... choices) {
    LateBallots record = signRecord(choices);
    signedChoices.add(new LateBallot(chain.getState().epoch().number(), null, record));
    chain.commitBlock(builder -> assertTrue(builder.addLateBallots(record)));
  }

  private void passChange(String type, String key, String value) {
    chain.approveProposals(chain.createProposal(type, key, value));
    assertTrue(chain.commitEmptyBlock().block().header().closesEpoch());
  }

  private void runSteps(String steps) {
    for (String step : steps.split(" ", -1)) {
      Epoch epoch = chain.getState().epoch();
      switch (step) {
        case "yes", "no" -> recordSet(Map.of(openingHash, "-" + step.charAt(0)));
        case "group_yes" -> {
          signedChoices.add(
              new LateBallot(
                  epoch.number(), chain.signSheet(openingHash, "-y", 0, getNodeIndex()), null));
          chain.vote(openingHash, "-y", 0, getNodeIndex());
        }
        case "void_no" -> {
          Digest other = chain.openBatch(chain.createProposal(DISPATCH_RULE, "next", "1"));
          recordSet(Map.of(openingHash, "-n", other, "y"));
        }
        case "late_yes" -> recordLate(Choice.YES);
        case "late_no" -> recordLate(Choice.NO);
        case "late_both" -> recordLate(Choice.YES, Choice.NO);
        case "similar_id" -> {
          Digest id = proposal.id();
          Digest similarId = new Digest(id.word0(), id.word1(), id.word2(), ~id.word3());
          chain.commitBlock(
              builder ->
                  assertTrue(builder.addLateBallots(signRecord(chain, similarId, Choice.YES))));
        }
        case "pass" ->
            chain.vote(
                openingHash,
                "yy",
                IntStream.range(0, 4)
                    .map(index -> epoch.snapshot().indexOf(TestNetwork.getNodeId(index)))
                    .toArray());
        case "close" -> {
          chain.advanceTime(LedgerLimits.LATE_SHEET_INTERVAL_MS + 1);
          chain.commitEmptyBlock();
        }
        case "expire" -> {
          chain.advanceTime(60_001);
          chain.commitEmptyBlock();
        }
        case "boundary" ->
            passChange(WEIGHT_CHANGE, TestNetwork.getNodeId(5), "" + (9 - epoch.number()));
        case "shift_indexes" ->
            passChange(
                MEMBERSHIP_CHANGE,
                "first",
                TestNetwork.formatNodeAddition(
                    chain.network().createNode("first", TestNetwork.getMemberId(0), 1, "east")));
        case "upgrade" -> passChange(CHARTER_CHANGE, "rules_version", "{\"rules_version\":3}");
        case "rejoin", "epoch_request" -> {
          Digest nonce =
              step.equals("rejoin") ? chain.getState().blockHash() : Rejoin.EPOCH_REQUEST_NONCE;
          chain.commitBlock(builder -> assertTrue(builder.addRejoin(signRejoin(nonce))));
          chain.commitEmptyBlock();
        }
        case "create" -> proposal = chain.createProposal(DISPATCH_RULE, "second", "1");
        case "open" ->
            openingHash = chain.openBatch(chain.createProposal(DISPATCH_RULE, "x", "1"), proposal);
        case "reopen" -> runSteps("create open");
        case "restart" -> chain.restart();
        default -> throw new IllegalArgumentException("unknown step " + step);
      }
    }
    found = listEvidence();
  }

  private void recordSet(Map<Digest, String> choicesByBatch) {
    BallotSet set = chain.signSet(getNodeIndex(), choicesByBatch);
    int leafIndex = Lists.transform(set.leaves(), BallotLeaf::openingHash).indexOf(openingHash);
    signedChoices.add(
        new LateBallot(
            chain.getState().epoch().number(),
            SignedClaim.OfLeaf.fromSet(set, leafIndex).proof(),
            null));
    chain.recordSets(set);
  }

  private List<Evidence> listEvidence() {
    BlockHeader opening =
        blocks.stream()
            .map(ExecutedBlock::block)
            .filter(block -> block.hash().equals(openingHash))
            .findFirst()
            .orElseThrow()
            .header();
    List<Entry> entries = blocks.stream().flatMap(block -> block.entries().stream()).toList();
    Head head =
        chain.network().signHead(blocks.getLast().epoch(), blocks.getLast().block().header());
    ChoiceConflict.DecisionProof decision =
        entries.stream()
            .filter(
                entry ->
                    entry.content() instanceof Entry.Decision decided
                        && decided.proposalId().equals(proposal.id()))
            .map(
                entry ->
                    new ChoiceConflict.DecisionProof(
                        entry,
                        new MerkleTree(entries).proveInclusion(entry.index(), entries.size()),
                        head))
            .findFirst()
            .orElse(null);
    List<Evidence> evidence = new ArrayList<>();
    for (int index = 0; index < signedChoices.size(); index++) {
      LateBallot first = signedChoices.get(index);
      for (LateBallot second : signedChoices.subList(index, signedChoices.size())) {
        boolean hasRecord = first.record() != null || second.record() != null;
        if (first.epoch() >= opening.epoch()
            && (hasRecord ? decision != null : first.epoch() < second.epoch())
            && ChoiceConflict.isConflict(opening, 1, first, second, decision)) {
          int nodeIndex =
              chain.ledger().findEpoch(second.epoch()).orElseThrow().snapshot().indexOf(NODE_ID);
          evidence.add(
              new ChoiceConflict(opening, 1, first, second, hasRecord ? decision : null)
                  .toEvidence(nodeIndex));
        }
      }
    }
    evidence.removeIf(item -> !hasValidSignatures(item) || !chain.getState().isNewEvidence(item));
    return evidence;
  }

  private boolean hasValidSignatures(Evidence evidence) {
    return chain.verifyBody(
        chain.getState().epoch(), BlockBody.ofOtherInputs(List.of(), List.of(evidence), List.of()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "yes pass late_no",
        "group_yes pass close restart late_no",
        "yes pass close shift_indexes boundary late_no",
        "pass close late_yes late_no",
        "pass close late_yes shift_indexes restart late_no",
        "pass close late_both",
        "pass close similar_id late_yes late_no",
        "pass late_no yes",
        "pass late_no group_yes",
        "restart pass late_no yes",
        "pass late_no shift_indexes yes",
        "pass late_no restart boundary yes",
        "late_no yes pass",
        "create late_no open yes pass",
        "create late_no open pass yes",
        "create late_no restart open pass restart yes",
        "create late_no open boundary yes pass",
        "create late_yes late_no open expire",
        "late_yes late_no restart expire",
        "yes boundary no",
        "group_yes shift_indexes boundary restart no",
        "yes boundary yes boundary no",
        "yes pass boundary no",
        "yes pass close boundary void_no",
        "yes epoch_request no",
        "rejoin boundary yes boundary no",
        "rejoin reopen yes pass late_no",
        "yes rejoin boundary no boundary yes",
        "yes boundary no boundary rejoin",
      })
  void twoChoicesGetAnOffenseEntry(String steps) {
    runSteps(steps);

    assertFalse(found.isEmpty(), "no evidence");
    Evidence evidence = found.getFirst();
    assertTrue(hasValidSignatures(evidence));
    LedgerState parent = chain.getState();
    LegacyBlockBuilder builder = chain.startBlock(parent);
    assertTrue(builder.addEvidence(evidence));
    ExecutedBlock block =
        assertDoesNotThrow(() -> chain.ledger().execute(parent, builder.build().block()));
    assertEquals(
        NODE_ID, ((Entry.Offense) chain.commit(block).entries().getFirst().content()).nodeId());
    assertFalse(chain.getState().isNewEvidence(evidence));

    assertEquals(evidence, Json.parse(Json.toBytes(evidence), Evidence.class));
    Random random = new Random(1);
    CodecAssertions.assertRoundTrip(evidence, Evidence::read, random);
    CodecAssertions.assertMutationsAreRejectedOrCanonical(
        decode(evidence), ChoiceConflict::read, random, 300);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "yes boundary yes pass late_yes boundary late_yes",
        "pass close late_no late_no",
        "create late_yes open yes pass",
        "create late_no open rejoin yes pass",
        "yes rejoin boundary no",
        "rejoin yes pass late_no",
        "yes boundary rejoin boundary no",
        "yes shift_indexes rejoin no",
        "yes pass close rejoin late_no",
        "pass close late_yes rejoin late_no",
      })
  void equalOrExcusedChoicesAreNoOffense(String steps) {
    runSteps(steps);
    assertEquals(List.of(), found);
  }

  @ParameterizedTest
  @ValueSource(strings = {"yes pass late_no", "yes upgrade no", "yes pass upgrade late_no"})
  void aChoiceUnderVersion2IsNoOffense(String steps) {
    openProposal(RulesVersion.SECOND);
    runSteps(steps);
    assertEquals(List.of(), found);
  }

  @Test
  void aRejoinInTheBlockOfTheEvidenceExcusesNothing() {
    runSteps("yes pass late_no");

    chain.commitBlock(
        builder -> {
          assertTrue(builder.addRejoin(signRejoin(chain.getState().blockHash())));
          assertTrue(builder.addEvidence(found.getFirst()));
        });

    assertTrue(chain.getState().hasOffense(NODE_ID));
  }

  @Test
  void aRejoinAfterBothChoicesPreventsTheEntry() {
    runSteps("yes pass late_no");
    Evidence evidence = found.getFirst();
    runSteps("rejoin");
    assertFalse(chain.getState().isNewEvidence(evidence));
  }

  @ParameterizedTest(name = "rulesVersion={0}")
  @CsvSource({"2, false", "3, true"})
  void onlyVersion3StoresTheHeightOfTheLastLateRecord(int rulesVersion, boolean expected) {
    openProposal(rulesVersion);
    runSteps("pass late_no");
    assertEquals(
        expected,
        StateTable.openActive(chain.store()).getState(StateKeys.forLateRecordHeight()) != null);
  }

  private static ChoiceConflict decode(Evidence evidence) {
    return ChoiceConflict.decode((Evidence.OfChoices) evidence).orElseThrow();
  }

  private LateBallot signBallot(Digest batchHash, String choices, int nodeIndex) {
    return new LateBallot(
        chain.getState().epoch().number(), chain.signSheet(batchHash, choices, nodeIndex), null);
  }

  /** A faulty leader forms the evidence itself. */
  @ParameterizedTest(name = "{0}")
  @ValueSource(strings = {"rejoin boundary", "boundary rejoin", "upgrade"})
  void aBlockRefusesEvidenceThatTheRulesExcuse(String steps) {
    if (steps.equals("upgrade")) {
      openProposal(RulesVersion.SECOND);
    }
    LateBallot first = signBallot(openingHash, "-y", 4);
    runSteps(steps);
    Evidence evidence =
        new ChoiceConflict(
                chain.getState().findBatch(openingHash).orElseThrow().openingHeader(),
                1,
                first,
                signBallot(openingHash, "-n", 4),
                null)
            .toEvidence(4);

    assertFalse(chain.startBlock(chain.getState()).addEvidence(evidence));
  }

  @Test
  void evidenceNamesOnlyTheSignerOfBothChoices() {
    runSteps("yes boundary no");
    ChoiceConflict conflict = decode(found.getFirst());

    assertFalse(hasValidSignatures(conflict.toEvidence(3)));
    assertFalse(
        hasValidSignatures(
            new ChoiceConflict(
                    conflict.opening(), 1, conflict.first(), signBallot(openingHash, "-n", 3), null)
                .toEvidence(3)));
  }

  /** An honest node can have chosen otherwise on a block that never became final. */
  @Test
  void aLateRecordConflictsOnlyWithTheBatchOfItsDecision() {
    proposal = chain.createProposal(DISPATCH_RULE, "second", "1");
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    assertTrue(builder.addProposal(chain.createProposal(DISPATCH_RULE, "abandoned", "1")));
    assertTrue(builder.addProposal(proposal));
    ExecutedBlock abandoned = builder.build();
    LateBallot abandonedYes = signBallot(abandoned.block().hash(), "-y", 4);
    openingHash = chain.openBatch(chain.createProposal(DISPATCH_RULE, "x", "1"), proposal);
    runSteps("yes pass late_no");
    ChoiceConflict real = decode(found.getFirst());
    ChoiceConflict.DecisionProof decision = requireNonNull(real.decision());

    assertThrows(
        IllegalArgumentException.class,
        () ->
            new ChoiceConflict(
                abandoned.block().header(), 1, abandonedYes, real.second(), decision));
    assertFalse(
        hasValidSignatures(
            new ChoiceConflict(real.opening(), 1, abandonedYes, real.second(), decision)
                .toEvidence(4)));
    Head otherHead = chain.network().signHead(chain.getState().epoch(), real.opening());
    for (Head head :
        List.of(
            otherHead,
            new Head(decision.head().header(), otherHead.signers(), otherHead.signature()))) {
      var forged =
          new ChoiceConflict.DecisionProof(decision.entry(), decision.inclusionPath(), head);
      assertFalse(
          hasValidSignatures(
              new ChoiceConflict(real.opening(), 1, real.first(), real.second(), forged)
                  .toEvidence(4)));
    }
  }

  /** The offender chooses the header, and the ledger serves it as JSON. */
  @Test
  void refusesAnOpeningHeaderThatJsonCannotHold() {
    runSteps("yes boundary no");
    byte[] encoding = decode(found.getFirst()).encode();
    int heightOffset = Long.BYTES + Digest.LENGTH + Long.BYTES;
    encoding[heightOffset] = 1;

    assertThrows(
        IllegalArgumentException.class, () -> ByteReader.decode(encoding, ChoiceConflict::read));
  }
}
