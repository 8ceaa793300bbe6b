package coop.cirrane.core.receipt;

import static coop.cirrane.core.ballot.Choice.ABSTAIN;
import static coop.cirrane.core.ballot.Choice.NO;
import static coop.cirrane.core.ballot.Choice.YES;
import static coop.cirrane.core.receipt.RangeVectors.edit;
import static coop.cirrane.core.receipt.RangeVectors.toTree;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.crypto.NativeSignatureScheme;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Writes the receipts of test-vectors/version-4. The ledger starts with rules version 3. Its quorum
 * also signs false entries, so that only a verifier's own checks can refuse them.
 */
final class RangeVectorGenerator {
  private static final KeyChange RULE = new KeyChange(ProposalType.DISPATCH_RULE, "key", "1");
  private static final long HOUR_MS = 3_600_000;

  private final RangeChain chain =
      new RangeChain(NativeSignatureScheme.INSTANCE, RulesVersion.THIRD, 30, 20, 15, 13, 10, 8, 5);
  private final RangeVectors vectors = new RangeVectors(chain.genesis());

  static SortedMap<String, String> createFiles() {
    var generator = new RangeVectorGenerator();
    generator.addUpgrade();
    generator.addAnchors();
    generator.addOutcomes();
    generator.addThresholds();
    generator.addBoundaries();
    new ConflictVectorGenerator(generator.chain, generator.vectors).addCases();
    return generator.vectors.listFiles();
  }

  private long open(long deadlineIntervalMs, KeyChange... changes) {
    chain.openProposal(HOUR_MS, RULE);
    long number = chain.openProposal(deadlineIntervalMs, changes);
    chain.commitBlock();
    return number;
  }

  private Entry decide(long number, Outcome outcome) {
    Entry entry = chain.addDecision(number, outcome);
    chain.commitBlock();
    return entry;
  }

  /** Returns the receipt of an entry that the quorum has signed after {@code change}. */
  private ObjectNode forgeEntry(long number, Outcome outcome, Consumer<ObjectNode> change) {
    Entry honest = chain.createEntry(chain.createDecision(number, outcome));
    Entry forged = chain.addEntry(Json.parse(Json.toBytes(edit(honest, change)), Entry.class));
    chain.commitBlock();
    RecordSelection selection = chain.selectRecords(new RecordSelector(chain), honest, false);
    return toTree(
        new ProofAssembler(chain)
            .createReceipt(
                new RecordSelection(
                    selection.proposal,
                    forged,
                    selection.opening,
                    selection.column,
                    selection.lateColumn,
                    selection.records,
                    List.of()),
                chain.signHead(),
                0));
  }

  private static Consumer<ObjectNode> put(String name, long value) {
    return tree -> tree.put(name, value);
  }

  private static ArrayNode getArray(ObjectNode tree, String name) {
    return (ArrayNode) tree.get(name);
  }

  /** Passes a proposal with a sheet and an entry of rules version 3. Returns its later receipts. */
  private Supplier<Receipt> passWithSheet(long number) {
    BlockHeader opening = chain.getOpening(number);
    var sheet = new Sheet(opening.computeHash(), ChoiceVector.create(2, _ -> YES));
    var record =
        new BallotRecord(
            sheet.choices(),
            chain.keys.signAggregate(
                chain.epoch().snapshot(), sheet.toSignedBytes(chain.epoch().id()), 0, 1, 2, 3));
    Digest ballotsHash =
        Entry.Decision.hashBallots(ChoiceVector.create(7, index -> index < 4 ? YES : Choice.BLANK));
    Entry entry =
        chain.addEntry(
            chain.createEntry(
                new Entry.Decision(
                    chain.getProposal(number).id(),
                    Outcome.PASSED,
                    "",
                    sheet.openingHash(),
                    1,
                    ballotsHash,
                    78,
                    0,
                    0,
                    1)));
    chain.commitBlock();
    return () ->
        new LegacyReceipt(
            chain.getProposal(number),
            opening,
            chain.getBatchTree(opening).proveInclusion(1, 2),
            List.of(record),
            entry,
            chain
                .getLedgerTree()
                .proveInclusion(entry.index(), chain.getHeader(chain.height()).ledgerSize()),
            chain.signHead(),
            new ProofAssembler(chain).listTransitions(0, chain.signHead()));
  }

  private void addUpgrade() {
    Supplier<Receipt> old = passWithSheet(open(HOUR_MS, RULE));
    long carried = open(HOUR_MS, RULE);
    long overdue = open(60, RULE);
    long unused = open(HOUR_MS, RULE);
    chain.closeEpoch(new SnapshotChange.SetRulesVersion(RulesVersion.FOURTH));
    chain.commitBlock();
    vectors.addValid(
        "receipt-version-3", old.get(), "a decision of version 3 against a head of version 4");
    vectors.addInvalid(
        "receipt-sheet",
        passWithSheet(unused).get(),
        "must have range records",
        "an epoch of version 4 counts a sheet");

    chain.addBallot(carried, YES, 0, 1, 2, 3);
    RangeReceipt receipt = chain.createReceipt(decide(carried, Outcome.PASSED), 0);
    vectors.addValid("receipt-carried", receipt, "a proposal that was opened under version 3");
    vectors.addValid(
        "receipt-carried-expired",
        chain.createReceipt(decide(overdue, Outcome.EXPIRED), 0),
        "the deadline was before the first epoch of version 4, which weighs it");
    vectors.addInvalid(
        "receipt-old-weight-epoch",
        forgeEntry(overdue, Outcome.EXPIRED, put("weight_epoch", 0)),
        "has no range records",
        "weight_epoch has version 3");

    addCarriedChild(carried, receipt);

    EpochRecord other = chain.addBallot(carried + 1, YES, 0, 1, 2, 3);
    RangeReceipt renumbered =
        replaceBallots(
            parse(forgeEntry(carried, Outcome.PASSED, put("proposal_number", carried + 1))),
            linkAnchor(carried, other),
            other);
    vectors.addInvalid(
        "receipt-carried-other-number",
        renumbered,
        "does not descend",
        "the ballots of another number are counted for a carried proposal");

    var record =
        new EpochRecord(
            1,
            chain.signRecord(
                chain.getOpening(carried), RangeChoices.of(Map.of(carried, YES)), 0, 1, 2, 3));
    vectors.addInvalid(
        "receipt-old-anchor",
        replaceBallots(receipt, List.of(), record),
        "nothing links",
        "the anchor is a header of version 3");
  }

  private void addCarriedChild(long number, RangeReceipt receipt) {
    BlockHeader child =
        editHeader(
            chain.getHeader(chain.height()),
            tree -> tree.put("parent_hash", receipt.openingHeader().computeHash().toHex()));
    var record =
        new EpochRecord(
            1, chain.signRecord(child, RangeChoices.of(Map.of(number, YES)), 0, 1, 2, 3));
    vectors.addInvalid(
        "receipt-old-parent",
        replaceBallots(receipt, List.of(new AnchorLink(child, Optional.empty())), record),
        "does not descend",
        "parent_hash links an anchor to a header of version 3, which gives no number");
  }

  private static RangeReceipt replaceBallots(
      RangeReceipt receipt, List<AnchorLink> anchors, EpochRecord... records) {
    return new RangeReceipt(
        receipt.proposal(),
        receipt.entry(),
        receipt.openingHeader(),
        receipt.batchPath(),
        receipt.column(),
        anchors,
        List.of(records),
        List.of(),
        receipt.inclusionPath(),
        receipt.base());
  }

  private List<AnchorLink> linkAnchor(long number, EpochRecord record) {
    return new ProofAssembler(chain)
        .linkAnchors(chain.getOpening(number), List.of(record.record().anchor().height()));
  }

  private void addAnchors() {
    long number = open(HOUR_MS, RULE);
    EpochRecord aggregate = chain.addBallot(number, YES, 0, 1, 2, 3);
    RangeReceipt simple = chain.createReceipt(decide(number, Outcome.PASSED), 0);
    vectors.addValid(
        "receipt-aggregate", simple, "one aggregate, whose anchor is the opening header");
    addForks(number, simple, aggregate);

    number = open(HOUR_MS, RULE);
    chain.addBallot(number, ABSTAIN, 6);
    chain.commitBlock();
    chain.addBallot(number, YES, 1);
    chain.addBallot(number, NO, 1, 4);
    chain.commitBlock();
    chain.commitBlock();
    chain.commitBlock();
    chain.addRecord(
        chain.signRecord(chain.getHeader(chain.height()), createMixedChoices(number), 0));
    Entry entry = decide(number, Outcome.REJECTED);
    chain.addBallot(number, YES, 0, 2, 3);
    chain.addBallot(number, NO, 5);
    chain.commitBlock();
    RangeReceipt receipt = chain.createReceipt(entry, 0);
    vectors.addValid(
        "receipt-anchors",
        receipt,
        "anchors by parent_hash and by the header log, a signer whose first ballot stands, and late records");
    vectors.addCase(
        0,
        "the counted and the late choices",
        "valid/receipt-anchors.json --votes",
        Map.of(
            "/outcome",
            "rejected",
            "/proposal_number",
            number,
            "/weight_epoch",
            1,
            "/no_weight",
            40,
            "/votes/1/choice",
            "yes",
            "/votes/2/choice",
            "blank",
            "/votes/2/late_choice",
            "yes",
            "/votes/5/late_choice",
            "no"));
    vectors.addInvalid(
        "receipt-missing-record",
        edit(receipt, tree -> getArray(tree, "records").remove(0)),
        "no record signs",
        "a counted ballot has no signature");
    vectors.addInvalid(
        "receipt-other-choice",
        edit(receipt, tree -> getArray(tree, "records").remove(1)),
        "no record signs",
        "the only signature of a counted yes is on a no");
    vectors.addInvalid(
        "receipt-surplus-record",
        edit(
            receipt,
            tree -> getArray(tree, "records").add(getArray(tree, "late_records").remove(1))),
        "signs no counted ballot",
        "a record signs no counted ballot");
    vectors.addInvalid(
        "receipt-late-repeated",
        edit(receipt, tree -> getArray(tree, "late_records").add(tree.at("/late_records/1"))),
        "adds no ballot",
        "a late record adds no ballot");
    vectors.addInvalid(
        "receipt-surplus-anchor",
        edit(receipt, tree -> tree.remove("late_records")),
        "the last of the anchors",
        "the last anchor is that of no record");
    vectors.addInvalid(
        "receipt-other-column",
        edit(receipt, tree -> tree.put("column", "ny--n-y")),
        "ballots_hash",
        "the column is not that of the entry");
  }

  /** Returns a no on {@code number} among words of every form, with a gap between them. */
  private static RangeChoices createMixedChoices(long number) {
    Map<Long, Choice> choices = new HashMap<>(Map.of(number, NO));
    for (long offset = 0; offset < 32; offset++) {
      choices.put(1_024 + offset, YES);
      choices.put(1_056 + offset, offset % 5 == 0 ? ABSTAIN : YES);
      choices.put(2_048 + offset, offset % 2 == 0 ? NO : YES);
    }
    return RangeChoices.of(choices);
  }

  private void addForks(long number, RangeReceipt receipt, EpochRecord aggregate) {
    RangeChoices choices = aggregate.record().choices();
    BlockHeader opening = chain.getOpening(number);
    BlockHeader sibling =
        editHeader(opening, tree -> tree.put("batch_root", SigningQuorum.OTHER_HASH.toHex()));
    vectors.addInvalid(
        "receipt-abandoned-anchor",
        replaceBallots(
            receipt, List.of(), new EpochRecord(1, chain.signRecord(sibling, choices, 0, 1, 2, 3))),
        "nothing links",
        "the anchor opens another proposal with that number, at the same height");

    BlockHeader child =
        editHeader(
            chain.getHeader(opening.height() + 1),
            tree ->
                tree.put("parent_hash", sibling.computeHash().toHex())
                    .put("header_root", SigningQuorum.OTHER_HASH.toHex()));
    var record = new EpochRecord(1, chain.signRecord(child, choices, 0, 1, 2, 3));
    vectors.addInvalid(
        "receipt-other-parent",
        replaceBallots(receipt, List.of(new AnchorLink(child, Optional.empty())), record),
        "does not descend",
        "the anchor is the child of another block");
    long leafIndex = opening.extension().orElseThrow().headerCount();
    var path =
        new AnchorLink.LogPath(
            leafIndex, chain.getHeaderLog().proveInclusion(leafIndex, leafIndex + 1));
    vectors.addInvalid(
        "receipt-other-log",
        replaceBallots(receipt, List.of(new AnchorLink(child, Optional.of(path))), record),
        "does not descend",
        "the anchor's header log lacks the opening header");
    vectors.addInvalid(
        "receipt-blank-record",
        replaceBallots(
            receipt,
            List.of(),
            aggregate,
            new EpochRecord(
                1, chain.signRecord(opening, RangeChoices.of(Map.of(number - 1, YES)), 6))),
        "signs no counted ballot",
        "a record has no ballot on the proposal");

    var neighbor =
        new EpochRecord(
            1, chain.signRecord(opening, RangeChoices.of(Map.of(number - 1, YES)), 0, 1, 2, 3));
    RangeReceipt renumbered =
        parse(forgeEntry(number, Outcome.PASSED, put("proposal_number", number - 1)));
    vectors.addInvalid(
        "receipt-other-number",
        replaceBallots(renumbered, List.of(), neighbor),
        "proposal_number",
        "the ballots of another position are counted");
    vectors.addInvalid(
        "receipt-choices-not-canonical",
        edit(
            receipt,
            tree -> {
              ObjectNode item = (ObjectNode) tree.at("/records/0");
              String hex = item.get("choices").asText();
              item.put("choices", hex.substring(0, 16) + "8100" + hex.substring(18));
            }),
        "LEB128",
        "the choices have a count that is not minimal");
  }

  private static RangeReceipt parse(ObjectNode tree) {
    return Json.parse(Json.toBytes(tree), RangeReceipt.class);
  }

  private static BlockHeader editHeader(BlockHeader header, Consumer<ObjectNode> change) {
    return Json.parse(Json.toBytes(edit(header, change)), BlockHeader.class);
  }

  private void addForged(
      String name,
      long number,
      Outcome outcome,
      Consumer<ObjectNode> change,
      String expectedError,
      String description) {
    vectors.addInvalid(
        "receipt-" + name, forgeEntry(number, outcome, change), expectedError, description);
  }

  private void addOutcomes() {
    long number = open(2_000, RULE);
    chain.addBallot(number, YES, 0, 1, 2);
    chain.addBallot(number, NO, 3, 4, 5);
    vectors.addValid(
        "receipt-withdrawn",
        chain.createReceipt(decide(number, Outcome.WITHDRAWN), 0),
        "the ballots decide nothing");
    addForged(
        "passed-65",
        number,
        Outcome.PASSED,
        _ -> {},
        "below the required",
        "65 of 101 pass at 67%");
    addForged(
        "rejected-31", number, Outcome.REJECTED, _ -> {}, "reachable", "31 of 101 reject at 67%");
    addForged(
        "expired-early",
        number,
        Outcome.EXPIRED,
        _ -> {},
        "not after",
        "it expires before its deadline");
    addForged(
        "other-weight",
        number,
        Outcome.PASSED,
        put("yes_weight", 70),
        "weights",
        "yes_weight is not that of the column");

    long passed = open(2_000, RULE, new KeyChange(ProposalType.TARIFF_PARAMETER, "key", "2"));
    chain.addBallot(passed, YES, 0, 1, 2, 3);
    long rejected = open(2_000, RULE);
    chain.addBallot(rejected, NO, 0, 1);
    vectors.addValid(
        "receipt-several-changes",
        chain.createReceipt(decide(passed, Outcome.PASSED), 0),
        "two changes");
    vectors.addValid(
        "receipt-superseded",
        chain.createReceipt(decide(passed, Outcome.SUPERSEDED), 0),
        "approved, and not applied");
    addForged(
        "withdrawn-passed",
        passed,
        Outcome.WITHDRAWN,
        _ -> {},
        "neither expired",
        "a withdrawal overrides the ballots");
    addForged(
        "counted-ms",
        passed,
        Outcome.PASSED,
        put("counted_ms", 1),
        "counted_ms",
        "counted_ms is neither time");
    addForged(
        "previous-missing",
        passed,
        Outcome.PASSED,
        tree -> getArray(tree, "previous_indexes").remove(0),
        "previous_indexes",
        "a change has no previous index");
    addForged(
        "previous-own",
        passed,
        Outcome.PASSED,
        tree -> getArray(tree, "previous_indexes").set(0, tree.get("index")),
        "previous_indexes",
        "an entry is its own predecessor");

    chain.advanceTime(2_000);
    vectors.addValid(
        "receipt-expired",
        chain.createReceipt(decide(number, Outcome.EXPIRED), 0),
        "the deadline has passed");
    addForged(
        "expired-rejected",
        rejected,
        Outcome.EXPIRED,
        _ -> {},
        "neither expired",
        "it expires although the ballots reject it");
  }

  /** The required weight is 68 of 101. */
  private void addThresholds() {
    long number = open(HOUR_MS, RULE);
    chain.addBallot(number, NO, 1);
    chain.addBallot(number, ABSTAIN, 3);
    vectors.addValid(
        "receipt-withdrawn-33",
        chain.createReceipt(decide(number, Outcome.WITHDRAWN), 0),
        "68 of 101 can still pass it");
    addForged(
        "rejected-33", number, Outcome.REJECTED, _ -> {}, "reachable", "33 of 101 reject at 67%");
    addForged(
        "other-no-weight",
        number,
        Outcome.REJECTED,
        put("no_weight", 21),
        "weights",
        "no_weight is not that of the column");
    addForged(
        "other-abstain-weight",
        number,
        Outcome.REJECTED,
        put("abstain_weight", 14),
        "weights",
        "abstain_weight is not that of the column");
    for (String name : List.of("proposal_id", "opening_hash")) {
      addForged(
          "other-" + name.replace('_', '-'),
          number,
          Outcome.WITHDRAWN,
          tree -> tree.put(name, SigningQuorum.OTHER_HASH.toHex()),
          "does not name",
          "the entry has another " + name);
    }
    addForged(
        "before-weight-epoch",
        number,
        Outcome.WITHDRAWN,
        put("epoch", 0),
        "weight_epoch",
        "weight_epoch is after the entry's");
    long deadlineMs = chain.getProposal(number).proposal().deadlineMs();
    addForged(
        "expired-at-deadline",
        number,
        Outcome.EXPIRED,
        tree -> tree.put("timestamp_ms", deadlineMs).put("counted_ms", deadlineMs),
        "not after",
        "it expires at its deadline");
    chain.addBallot(number, ABSTAIN, 6);
    Entry entry = decide(number, Outcome.REJECTED);
    chain.addBallot(number, YES, 0);
    chain.commitBlock();
    RangeReceipt receipt = chain.createReceipt(entry, 0);
    vectors.addValid(
        "receipt-abstentions", receipt, "abstentions complete a rejection, and node 0 votes late");
    var blank =
        new EpochRecord(
            1,
            chain.signRecord(
                chain.getHeader(chain.height() - 1), RangeChoices.of(Map.of(number - 1, YES)), 0));
    vectors.addInvalid(
        "receipt-late-blank",
        edit(
            receipt,
            tree ->
                getArray(tree, "late_records")
                    .set(0, toTree(replaceBallots(receipt, List.of(), blank)).at("/records/0"))),
        "adds no ballot",
        "a late record has no ballot on the proposal");

    number = open(HOUR_MS, RULE);
    chain.addBallot(number, YES, 0, 1, 3, 6);
    vectors.addValid(
        "receipt-passed-68",
        chain.createReceipt(decide(number, Outcome.PASSED), 0),
        "68 of 101 pass at 67%");
    addForged(
        "withdrawn-68",
        number,
        Outcome.WITHDRAWN,
        _ -> {},
        "neither expired",
        "it is withdrawn with the required weight");
  }

  private void addBoundaries() {
    long blank = open(4_000, RULE);
    long blankOverdue = open(500, RULE);
    long overdue = open(500, RULE);
    chain.addBallot(overdue, YES, 0, 1, 2, 3);
    long number = open(HOUR_MS, RULE);
    EpochRecord aggregate = chain.addBallot(number, YES, 0, 2, 3, 5);
    EpochRecord retired = chain.addBallot(number, YES, 4);
    long early = open(HOUR_MS, RULE);
    chain.addBallot(early, YES, 0, 1, 2, 3);
    Entry earlyEntry = decide(early, Outcome.PASSED);
    chain.advanceTime(1_000);
    chain.closeEpoch(
        new SnapshotChange.PutNode(chain.keys.createNode("node-0000a", 12, 0)),
        new SnapshotChange.RemoveNode("node-0003"),
        new SnapshotChange.PutNode(chain.keys.createNode("node-0004", 10, 1)),
        new SnapshotChange.RemoveNode("node-0005"),
        new SnapshotChange.PutNode(chain.keys.createNode("node-0005", 8, 0)));
    chain.commitBlock();
    vectors.addValid(
        "receipt-after-deadline",
        chain.createReceipt(decide(overdue, Outcome.PASSED), 0),
        "passed after its deadline, by the weights of the epoch before");
    addWeightEpoch(
        "late-weight-epoch",
        blankOverdue,
        Outcome.EXPIRED,
        2,
        "weight_epoch started after the deadline");
    addWeightEpoch(
        "early-weight-epoch",
        blank,
        Outcome.WITHDRAWN,
        1,
        "weight_epoch ended before the entry and the deadline");

    EpochRecord single = chain.addBallot(number, YES, 1);
    EpochRecord renewed = chain.addBallot(number, YES, 2, 4);
    Entry entry = decide(number, Outcome.PASSED);
    RangeReceipt receipt = chain.createReceipt(entry, 0);
    vectors.addValid(
        "receipt-weighed-again",
        receipt,
        "an aggregate of the epoch before holds a removed voter and a replaced one");
    vectors.addCase(
        0,
        "its column",
        "valid/receipt-weighed-again.json --votes",
        Map.of(
            "/yes_weight",
            87,
            "/total_weight",
            100,
            "/votes/1/node_id",
            "node-0000a",
            "/votes/5/choice",
            "blank"));
    var other =
        new EpochRecord(
            2,
            chain.signRecord(
                chain.getHeader(renewed.record().anchor().height()),
                renewed.record().choices(),
                2));
    vectors.addInvalid(
        "receipt-retired-key",
        replaceBallots(receipt, receipt.anchors(), aggregate, single, other, retired),
        "signs no counted ballot",
        "a ballot is signed with a key that the weight epoch has replaced");
    long opened = open(0, RULE);
    chain.advanceTime(3_000);
    addWeightEpoch(
        "ended-weight-epoch", blank, Outcome.EXPIRED, 1, "weight_epoch ended before the deadline");
    addWeightEpoch(
        "unopened-weight-epoch",
        opened,
        Outcome.EXPIRED,
        1,
        "weight_epoch ended before the opening");
    addChains();
    addTrustedHeads(earlyEntry, entry);
  }

  /** Adds an entry without ballots, which would be valid if its weight epoch were right. */
  private void addWeightEpoch(
      String name, long number, Outcome outcome, long weightEpoch, String description) {
    addForged(name, number, outcome, put("weight_epoch", weightEpoch), "weight_epoch", description);
  }

  private void addChains() {
    Head head = chain.signHead();
    var epochChain = new EpochChain(head, new ProofAssembler(chain).listTransitions(0, head));
    vectors.addValid(
        "epoch-chain", epochChain, "an admission, a removal, a key change and a replacement");
    vectors.addInvalid(
        "epoch-chain-voter-kept",
        edit(epochChain, tree -> ((ArrayNode) tree.at("/transitions/1/changes")).remove(3)),
        "transition",
        "the changes do not remove the replaced node");
    vectors.addInvalid(
        "epoch-chain-no-extension",
        new EpochChain(
            chain.signHead(head.header().withExtension(Optional.empty())),
            epochChain.transitions()),
        "finalization",
        "a head of version 4 has the form of version 3");
    vectors.addInvalid(
        "epoch-chain-early-extension",
        new EpochChain(
            chain.signHead(chain.getHeader(1).withExtension(head.header().extension())), List.of()),
        "finalization",
        "a head of version 3 has the form of version 4");
  }

  /** Returns the receipt under a signed head whose log holds a header with an altered snapshot. */
  private RangeReceipt forgeHeaderLog(RangeReceipt receipt) {
    PinnedSnapshot pinned = receipt.base().snapshots().getFirst();
    Snapshot snapshot =
        Json.parse(
            Json.toBytes(
                edit(
                    pinned.snapshot(),
                    tree -> ((ObjectNode) tree.at("/nodes/6")).put("region", "other"))),
            Snapshot.class);
    BlockHeader header =
        editHeader(
            pinned.header(),
            tree -> tree.put("snapshot_hash", snapshot.hash().toHex()).put("header_count", 0));
    BlockHeader head =
        editHeader(
            receipt.base().head().header(),
            tree ->
                tree.put("header_count", 1)
                    .put("header_root", header.toLogLeaf().computeHash().toHex()));
    return receipt.withBase(
        new ProofBase(
            chain.signHead(head),
            List.of(),
            List.of(new PinnedSnapshot(snapshot, header, List.of()))));
  }

  private void addTrustedHeads(Entry earlyEntry, Entry entry) {
    vectors.addFile("trusted/receipt-old-head.json", chain.createReceipt(entry, 0));
    vectors.addFile("trusted/head-2.json", chain.signHead());
    vectors.addFile("trusted/snapshot-2.json", chain.epoch().snapshot());
    chain.closeEpoch(new SnapshotChange.SetWeight("node-0006", 6));
    chain.commitBlock();
    Head head = chain.signHead();
    vectors.addFile("trusted/head-3.json", head);
    vectors.addFile("trusted/snapshot-3.json", chain.epoch().snapshot());
    vectors.addFile(
        "trusted/chain-3.json",
        new EpochChain(head, new ProofAssembler(chain).listTransitions(0, head)));
    RangeReceipt pinned = chain.createReceipt(entry, 3);
    vectors.addFile("trusted/receipt-pinned.json", pinned);
    vectors.addFile("trusted/receipt-from-2.json", chain.createReceipt(entry, 2));
    vectors.addFile("trusted/receipt-whole.json", chain.createReceipt(entry, 0));
    vectors.addFile("trusted/receipt-one-epoch.json", chain.createReceipt(earlyEntry, 0));
    vectors.addFile(
        "trusted/receipt-unpinned.json",
        edit(pinned, tree -> getArray(tree, "snapshots").remove(0)));
    vectors.addFile(
        "trusted/receipt-other-snapshot.json",
        edit(
            pinned,
            tree ->
                ((ObjectNode) tree.at("/snapshots/0/snapshot/nodes/6")).put("region", "other")));
    ObjectNode tail =
        edit(
            pinned,
            tree -> {
              ((ObjectNode) tree.at("/snapshots/0/snapshot/nodes/6")).put("region", "other");
              Snapshot snapshot =
                  Json.parse(Json.toBytes(tree.at("/snapshots/0/snapshot")), Snapshot.class);
              ((ObjectNode) tree.at("/snapshots/0/header"))
                  .put("snapshot_hash", snapshot.hash().toHex())
                  .put("boundary_hash", chain.getHeaderOfEpoch(1).computeHash().toHex());
            });
    vectors.addFile("trusted/receipt-tail.json", tail);
    RangeReceipt oneEpoch = chain.createReceipt(earlyEntry, 3);
    vectors.addFile(
        "trusted/receipt-surplus-snapshot.json",
        oneEpoch.withBase(new ProofBase(head, List.of(), pinned.base().snapshots())));
    vectors.addFile("trusted/receipt-forged-log.json", forgeHeaderLog(oneEpoch));

    String trust2 = " --trusted-head trusted/head-2.json --snapshot trusted/snapshot-2.json";
    String trust3 = " --trusted-head trusted/head-3.json --snapshot trusted/snapshot-3.json";
    OverrideVectors.addCases(vectors, chain, trust2, trust3);
    vectors.addCase(
        1, "a snapshot is not needed", "trusted/receipt-surplus-snapshot.json" + trust3);
    vectors.addCase(
        1,
        "the head's log names another snapshot than the transitions",
        "trusted/receipt-forged-log.json --transitions trusted/chain-3.json");
    vectors.addCase(
        0, "no transition, and two earlier snapshots", "trusted/receipt-pinned.json" + trust3);
    vectors.addCase(
        0,
        "the trusted head's file gives its snapshot",
        "trusted/receipt-pinned.json --trusted-head trusted/chain-3.json");
    vectors.addCase(
        0,
        "another file gives the transitions",
        "trusted/receipt-pinned.json --transitions trusted/chain-3.json");
    vectors.addCase(
        0,
        "another file gives those after the trusted epoch",
        "trusted/receipt-pinned.json --transitions trusted/receipt-from-2.json" + trust2);
    vectors.addCase(
        0, "transitions from the trusted epoch", "trusted/receipt-from-2.json" + trust2);
    vectors.addCase(
        0,
        "the opening header names the only earlier snapshot",
        "trusted/receipt-one-epoch.json" + trust3);
    vectors.addCase(0, "a head of the trusted epoch", "trusted/head-3.json" + trust3);
    vectors.addCase(
        2, "nothing leads to the epoch in which it starts", "trusted/receipt-pinned.json");
    vectors.addCase(2, "it starts after the trusted epoch", "trusted/receipt-pinned.json" + trust2);
    vectors.addCase(
        2,
        "nothing gives the trusted head's snapshot",
        "trusted/receipt-pinned.json --trusted-head trusted/head-3.json");
    vectors.addCase(
        2, "only retired keys vouch for the weight epoch", "trusted/receipt-whole.json" + trust3);
    vectors.addCase(
        2, "the snapshot of a record's epoch is missing", "trusted/receipt-unpinned.json" + trust3);
    vectors.addCase(
        2,
        "a snapshot without a trusted head",
        "trusted/receipt-whole.json --snapshot trusted/snapshot-3.json");
    vectors.addCase(
        1, "an earlier snapshot is altered", "trusted/receipt-other-snapshot.json" + trust3);
    vectors.addCase(
        1, "a tail header names an altered snapshot", "trusted/receipt-tail.json" + trust3);
    vectors.addCase(
        2, "the head is before the trusted epoch", "trusted/receipt-old-head.json" + trust3);
    vectors.addCase(
        1,
        "the snapshot is not the trusted head's",
        "trusted/receipt-pinned.json --trusted-head trusted/head-3.json --snapshot trusted/snapshot-2.json");
    vectors.addCase(
        0,
        "a receipt of version 3 that was decided in its opening epoch",
        "valid/receipt-version-3.json --trusted-head valid/receipt-version-3.json");
    vectors.addCase(
        2,
        "a receipt of version 3 against a head before the trusted epoch",
        "valid/receipt-version-3.json" + trust3);
  }
}
