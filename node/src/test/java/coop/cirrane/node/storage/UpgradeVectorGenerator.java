package coop.cirrane.node.storage;

import static com.google.common.base.Preconditions.checkState;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.api.ReceiptFile;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.ChoiceConflict;
import coop.cirrane.core.receipt.EpochChain;
import coop.cirrane.core.receipt.EvidenceProof;
import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.core.receipt.LegacyReceipt;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Produces test-vectors/upgrade/: a ledger that goes from rules version 1 to 2 and on to 3. */
final class UpgradeVectorGenerator {
  private static final String RULE = ProposalType.DISPATCH_RULE;

  private record Case(String file, String kind, boolean valid, String description) {}

  private final Map<String, String> contentsByFile = new TreeMap<>();
  private final List<Case> cases = new ArrayList<>();
  private final TestChain chain;
  private final LedgerStorage storage;

  private UpgradeVectorGenerator(TestNetwork network, LedgerStorage storage) {
    chain = new TestChain(network);
    this.storage = storage;
  }

  /** Returns the contents by path below test-vectors/. */
  static Map<String, String> createFiles(Path directory) throws IOException {
    TestNetwork network = TestNetwork.createNative(25, 25, 25, 25).withVersion1Genesis();
    try (LedgerStorage storage =
        LedgerStorage.open(directory, network.genesis(), network.scheme(), _ -> {})) {
      UpgradeVectorGenerator generator = new UpgradeVectorGenerator(network, storage);
      generator.addCases();
      generator.addFile("genesis.json", network.genesis());
      generator.addFile("cases.json", generator.cases);
      return generator.contentsByFile;
    }
  }

  private void addCases() {
    chain.installRelease(RulesVersion.FIRST);
    SignedProposal late = chain.createProposal(RULE, "late", "1");
    Digest lateBatch = chain.openBatch(late);
    chain.advanceTime(61_000);
    chain.approveBatch(lateBatch);
    SignedProposal carried = chain.createProposal(RULE, "carried", "1");
    Digest carriedBatch = chain.openBatch(carried);
    BallotRecord oldBallots = chain.signSheet(carriedBatch, "y", 0, 1, 2);

    chain.installRelease(RulesVersion.SECOND);
    chain.commitEmptyBlock();
    chain.vote(carriedBatch, "y", 0, 1, 2);
    addChainCases(getEpochChain());
    changeCharter(RULE, "{\"threshold_percent\":90}");
    SignedProposal rejected = chain.createProposal(RULE, "rejected", "1");
    chain.vote(chain.openBatch(rejected), "n", 0);

    addCase(
        "receipt", "late-pass", true, "version 1 passed it after its deadline", getReceipt(late));
    addCase(
        "receipt",
        "carried",
        true,
        "opened under version 1; passed with 75% under version 2, before the threshold rose to 90%",
        getReceipt(carried));
    addCase("receipt", "new-threshold", true, "no 25 of 100 rejects at 90%", getReceipt(rejected));
    addEdit(
        "receipt",
        "carried-old-ballots",
        "the ballots are signed under the opening's epoch",
        getReceipt(carried),
        tree -> tree.set("ballots", Json.MAPPER.valueToTree(List.of(oldBallots))));

    chain.installRelease(RulesVersion.THIRD);
    changeCharter("rules_version", "{\"rules_version\":3}");
    addCase(
        "epoch_chain",
        "closing-version-2",
        true,
        "the head names a snapshot of version 3, and is itself of version 2",
        getEpochChain());
    chain.commitEmptyBlock();
    addCase("epoch_chain", "version-3", true, "the head is of version 3", getEpochChain());

    addReusedIdCase();
    addChoiceConflicts();

    changeCharter("rules_version", "{\"rules_version\":127}");
    addFile("later-version.json", signHeadOfNextEpoch(getEpochChain()));
  }

  /** No software executes a block of that epoch, so its head repeats the closing header. */
  private EpochChain signHeadOfNextEpoch(EpochChain closed) {
    Epoch epoch = chain.ledger().getFinalizedState().epoch();
    ObjectNode fields = Json.MAPPER.valueToTree(closed.head().header());
    fields.put("epoch", epoch.number()).put("snapshot_hash", epoch.snapshot().hash().toHex());
    List<EpochTransition> transitions = new ArrayList<>(closed.transitions());
    transitions.add(chain.store().findTransition(epoch.number() - 1).orElseThrow());
    return new EpochChain(
        chain.network().signHead(epoch, Json.parse(Json.toBytes(fields), BlockHeader.class)),
        transitions);
  }

  private void addReusedIdCase() {
    SignedProposal proposal = chain.createProposal(RULE, "reused", "1");
    chain.vote(chain.openBatch(proposal), "n", 0);
    TestNetwork network = chain.network();
    String nodeId = TestNetwork.getNodeId(3);
    String addition =
        TestNetwork.formatNodeAddition(
            network.createNode(nodeId, TestNetwork.getMemberId(7), 25, "east"));
    chain.approveProposals(
        network.createProposal(
            List.of(
                new KeyChange(ProposalType.NODE_BAN, nodeId, "\"transfer\""),
                new KeyChange(ProposalType.MEMBERSHIP_CHANGE, nodeId, addition)),
            "",
            OptionalLong.empty(),
            chain.getTimeMs() + 60_000));
    chain.commitEmptyBlock();
    chain.commitEmptyBlock();
    Epoch epoch = chain.getState().epoch();
    List<LateBallot> lateBallots =
        IntStream.of(2, 3)
            .mapToObj(index -> network.signLateBallots(epoch, index, 0, proposal.id(), Choice.YES))
            .map(record -> new LateBallot(epoch.number(), null, record))
            .toList();
    changeCharter(RULE, "{\"threshold_percent\":88}");
    chain.commitEmptyBlock();
    addFile("reused-node-id.json", new ReceiptFile(getReceipt(proposal), lateBallots).toJson());
  }

  /** Node 0 contradicts its ballot in the next epoch, and node 1 in a late record. */
  private void addChoiceConflicts() {
    SignedProposal proposal = chain.createProposal(RULE, "conflict", "1");
    Digest batch = chain.openBatch(proposal);
    BlockHeader opening = chain.getState().findBatch(batch).orElseThrow().openingHeader();
    LateBallot yes = new LateBallot(opening.epoch(), chain.signSheet(batch, "y", 0, 1), null);
    chain.vote(batch, "y", 0, 1);
    changeCharter(RULE, "{\"threshold_percent\":85}");
    Epoch epoch = chain.getState().epoch();
    BallotSet set = chain.signSet(0, Map.of(batch, "n"));
    chain.recordSets(set);
    LateBallots record = chain.network().signLateBallots(epoch, 1, 0, proposal.id(), Choice.NO);
    chain.commitBlock(builder -> checkState(builder.addLateBallots(record)));
    copyBlocksToStorage();
    Head head = getEpochChain().head();
    Entry decision = getReceipt(proposal).entry();
    var decisionProof =
        new ChoiceConflict.DecisionProof(
            decision,
            storage.getArchive().proveInclusion(decision.index(), head.header().ledgerSize()),
            head);
    LateBallot no =
        new LateBallot(epoch.number(), SignedClaim.OfLeaf.fromSet(set, 0).proof(), null);
    List<Evidence> evidence =
        List.of(
            new ChoiceConflict(opening, 0, yes, no, null).toEvidence(0),
            new ChoiceConflict(
                    opening, 0, yes, new LateBallot(epoch.number(), null, record), decisionProof)
                .toEvidence(1));
    List<Entry> offenses =
        chain
            .commitBlock(builder -> evidence.forEach(item -> checkState(builder.addEvidence(item))))
            .entries();
    copyBlocksToStorage();
    EpochChain proof = getEpochChain();
    ObjectNode page = Json.MAPPER.createObjectNode().set("proof", Json.MAPPER.valueToTree(proof));
    for (int index = 0; index < offenses.size(); index++) {
      Entry entry = offenses.get(index);
      long ledgerSize = proof.head().header().ledgerSize();
      page.withArray("entries")
          .addObject()
          .putPOJO("entry", entry)
          .putPOJO("evidence", evidence.get(index))
          .putPOJO(
              "inclusion_path", storage.getArchive().proveInclusion(entry.index(), ledgerSize));
    }
    addFile("choice-offenses.json", page);
    addFile("choice-evidence.json", new EvidenceProof(evidence.getFirst(), proof.transitions()));
  }

  private void addChainCases(EpochChain proof) {
    String kind = "epoch_chain";
    String changes = "/transitions/0/changes";
    addCase(kind, "upgrade", true, "the transition from version 1 to 2", proof);
    int changeCount = proof.transitions().getFirst().changes().size();
    Map.of("version", 0, "charter-change-type", 2, "quotas", changeCount - 1).entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .forEach(
            item ->
                addEdit(
                    kind,
                    "without-" + item.getKey(),
                    "a change of the upgrade is removed",
                    proof,
                    tree -> tree.withArray(changes).remove(item.getValue().intValue())));
    addEdit(
        kind,
        "low-charter-change",
        "charter_change is listed below the highest threshold",
        proof,
        tree -> tree.withObject(changes + "/2").put("threshold_percent", 67));
    addEdit(
        kind,
        "other-version",
        "the transition names another version than the snapshot",
        proof,
        tree -> tree.withObject(changes + "/0").put("rules_version", 3));
    addEdit(
        kind,
        "version-last",
        "the changes are out of order",
        proof,
        tree -> tree.withArray(changes).add(tree.withArray(changes).remove(0)));
  }

  private void changeCharter(String key, String value) {
    chain.approveProposals(chain.createProposal(ProposalType.CHARTER_CHANGE, key, value));
    checkState(chain.commitEmptyBlock().block().header().closesEpoch());
  }

  private Head getHead() {
    return chain.ledger().findLatestHead().orElseThrow();
  }

  private EpochChain getEpochChain() {
    return new EpochChain(
        getHead(),
        LongStream.range(0, getHead().header().epoch())
            .mapToObj(epoch -> chain.store().findTransition(epoch).orElseThrow())
            .toList());
  }

  private void copyBlocksToStorage() {
    Ledger ledger = storage.getLedger();
    while (ledger.getFinalizedState().height() < chain.getState().height()) {
      ChainSegment segment =
          chain.ledger().readChain(ledger.getFinalizedState().height() + 1, 0).orElseThrow();
      Block block = segment.blocks().getFirst();
      ledger.commit(
          assertDoesNotThrow(() -> ledger.execute(ledger.getFinalizedState(), block)),
          segment.findHead(block));
    }
  }

  private LegacyReceipt getReceipt(SignedProposal proposal) {
    copyBlocksToStorage();
    LedgerArchive archive = storage.getArchive();
    return archive.createLegacyReceipt(
        archive.findDecisionIndex(proposal.id()).orElseThrow(), getHead(), 0);
  }

  private void addEdit(
      String kind, String name, String description, Object original, Consumer<ObjectNode> edit) {
    ObjectNode tree = Json.MAPPER.valueToTree(original);
    edit.accept(tree);
    addCase(kind, name, false, description, tree);
  }

  private void addCase(
      String kind, String name, boolean isValid, String description, Object proof) {
    String file = (isValid ? "valid/" : "invalid/") + kind.replace('_', '-') + "-" + name + ".json";
    cases.add(new Case(file, kind, isValid, description));
    addFile(file, proof);
  }

  private void addFile(String file, Object value) {
    contentsByFile.put("upgrade/" + file, Json.MAPPER.valueToTree(value).toPrettyString() + "\n");
  }
}
