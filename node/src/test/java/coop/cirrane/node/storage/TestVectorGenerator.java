package coop.cirrane.node.storage;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.LeafProof;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.MemberSignature;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.EpochChain;
import coop.cirrane.core.receipt.EvidenceProof;
import coop.cirrane.core.receipt.LegacyReceipt;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.Ed25519EdgeCases;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Produces the contents of test-vectors/ from fixed keys and times. */
final class TestVectorGenerator {
  private record Case(String file, String kind, boolean valid, String description) {}

  private final SampleLedger sample;
  private final LedgerStorage storage;
  private final LedgerArchive archive;
  private final Head latestHead;
  private final TestNetwork network;
  private final ReceiptForger forger;
  private final Map<String, String> contentsByFile = new TreeMap<>();
  private final List<Case> cases = new ArrayList<>();

  TestVectorGenerator(SampleLedger sample, LedgerStorage storage) {
    this.sample = sample;
    this.storage = storage;
    archive = storage.getArchive();
    latestHead = archive.findLatestHead().orElseThrow();
    network = sample.chain().network();
    forger = new ReceiptForger(network);
  }

  Map<String, String> createFiles() {
    sample
        .proposalsByName()
        .keySet()
        .forEach(
            name ->
                addCase(
                    "receipt",
                    name,
                    true,
                    "against the head of the deciding block",
                    getReceipt(name)));
    addCase(
        "receipt",
        "later-head",
        true,
        "a decision of epoch 0 against a head of epoch 2",
        archive.createLegacyReceipt(0, latestHead, 0));
    addThresholdCases();
    addDeadlineCases();
    addFinalizationCases();
    addBallotCases();
    addLeafCases();
    addSyntaxCases();
    addEvidenceCases();
    addEpochChainCases();
    addExtendedProposalCases();
    contentsByFile.put("genesis.json", format(sample.genesis()));
    contentsByFile.put("ed25519.json", format(Ed25519EdgeCases.createCases()));
    contentsByFile.put("encodings.json", format(createEncodings()));
    contentsByFile.put("cases.json", format(cases));
    return contentsByFile;
  }

  private LegacyReceipt getReceipt(String name) {
    long ledgerIndex =
        archive.findDecisionIndex(sample.proposalsByName().get(name).id()).orElseThrow();
    return archive.createLegacyReceipt(
        ledgerIndex,
        new EntryReader(storage.getStore()).getBlockOfEntry(ledgerIndex).head().orElseThrow(),
        0);
  }

  private void addThresholdCases() {
    String dispatch = ProposalType.DISPATCH_RULE;
    String tariff = ProposalType.TARIFF_PARAMETER;
    addCase(
        "receipt",
        "passed-68",
        true,
        "yes 68 of 101 at 67%",
        forger.createReceipt(dispatch, Outcome.PASSED, "yyyy---"));
    addCase(
        "receipt",
        "passed-67",
        false,
        "yes 67 of 101 at 67%",
        forger.createReceipt(dispatch, Outcome.PASSED, "yyyn---"));
    addCase(
        "receipt",
        "passed-76",
        true,
        "yes 76 of 101 at 75%",
        forger.createReceipt(tariff, Outcome.PASSED, "yyyyy--"));
    addCase(
        "receipt",
        "passed-75",
        false,
        "yes 75 of 101 at 75%",
        forger.createReceipt(tariff, Outcome.PASSED, "yyy-y--"));
    addCase(
        "receipt",
        "passed-81",
        true,
        "yes 81 of 101 at 80%",
        forger.createReceipt(TestNetwork.CHARTER_TYPE, Outcome.PASSED, "yyyyyy-"));
    addCase(
        "receipt",
        "passed-80",
        false,
        "yes 80 of 101 at 80%",
        forger.createReceipt(TestNetwork.CHARTER_TYPE, Outcome.PASSED, "yyyayy-"));
    addCase(
        "receipt",
        "rejected-34",
        true,
        "no and abstain 34 leave 67",
        forger.createReceipt(dispatch, Outcome.REJECTED, "---anan"));
    addCase(
        "receipt",
        "rejected-33",
        false,
        "no and abstain 33 leave 68",
        forger.createReceipt(dispatch, Outcome.REJECTED, "----nan"));
    addCase(
        "receipt",
        "superseded-67",
        false,
        "superseded without approval",
        forger.createReceipt(dispatch, Outcome.SUPERSEDED, "yyy----"));
    addCase(
        "receipt",
        "expired-early",
        false,
        "expired at, not after, the deadline",
        forger.createReceipt(dispatch, Outcome.EXPIRED, "-------"));
    addCase(
        "receipt",
        "unknown-type",
        false,
        "a type that the genesis lacks",
        forger.createReceipt("unknown", Outcome.PASSED, "yyyyyyy"));
    addCase(
        "receipt",
        "member-signature-unreduced",
        false,
        "the member's signature has S + L",
        forger.createReceipt(
            dispatch,
            Outcome.PASSED,
            "yyyyyyy",
            signed ->
                new SignedProposal(
                    signed.proposal(),
                    new MemberSignature(
                        0,
                        1,
                        List.of(),
                        Ed25519EdgeCases.addGroupOrder(signed.signature().signature())))));
    LegacyReceipt dissent = forger.createReceipt(dispatch, Outcome.PASSED, "yyyn---");
    Entry.Decision decision = (Entry.Decision) dissent.entry().content();
    Entry inflated =
        new Entry(
            0,
            dissent.entry().previousHash(),
            0,
            dissent.entry().timestampMs(),
            new Entry.Decision(
                decision.proposalId(),
                Outcome.PASSED,
                "",
                decision.openingHash(),
                0,
                decision.ballotsHash(),
                68,
                0,
                0,
                1));
    addEdit(
        "receipt",
        "no-counted-as-yes",
        "a finalized entry counts a no ballot as yes",
        dissent,
        tree ->
            tree.<ObjectNode>set("entry", toTree(inflated))
                .set("head", toTree(forger.signHead(inflated))));
  }

  private void addDeadlineCases() {
    String type = ProposalType.DISPATCH_RULE;
    for (Outcome outcome : Outcome.values()) {
      addCase(
          "receipt",
          Json.toName(outcome) + "-after-deadline",
          outcome == Outcome.EXPIRED,
          "1 ms after the deadline, only expired is valid, whatever the ballots",
          forger.createReceipt(
              type,
              outcome,
              outcome == Outcome.REJECTED ? "nnnnnnn" : "yyyyyyy",
              _ -> network.createProposal(type, "key", "1", ReceiptForger.DEADLINE_MS - 1)));
    }
  }

  private void addExtendedProposalCases() {
    String dispatch = ProposalType.DISPATCH_RULE;
    String tariff = ProposalType.TARIFF_PARAMETER;
    OptionalLong none = OptionalLong.empty();
    LegacyReceipt several =
        forger.createExtendedReceipt(
            "yyyyy--", "süd", OptionalLong.of(0), dispatch, tariff, dispatch);
    LegacyReceipt explained = forger.createExtendedReceipt("yyyy---", "why", none, dispatch);
    addCase(
        "receipt", "several-changes", true, "yes 76 of 101 at the highest threshold, 75%", several);
    addCase("receipt", "rationale", true, "one change with a rationale", explained);
    addCase(
        "receipt",
        "effective-time",
        true,
        "one change with an effective time",
        forger.createExtendedReceipt(
            "yyyy---", "", OptionalLong.of(TestChain.START_TIME_MS), dispatch));
    addCase(
        "receipt",
        "several-changes-75",
        false,
        "only the first change has its threshold",
        forger.createExtendedReceipt("yyy-y--", "", none, dispatch, tariff));
    addCase(
        "receipt",
        "several-changes-unknown-type",
        false,
        "the second change has a type that the epoch lacks",
        forger.createExtendedReceipt("yyyyyyy", "", none, dispatch, "unknown"));
    addEdit(
        "receipt",
        "rationale-removed",
        "the rationale is removed",
        explained,
        tree -> tree.withObject("/proposal").remove("rationale"));
    addEdit(
        "receipt",
        "rationale-empty",
        "an absent rationale is written as an empty one",
        getReceipt("unanimous"),
        tree -> tree.withObject("/proposal").put("rationale", ""));
    addEdit(
        "receipt",
        "change-removed",
        "the last change is removed",
        several,
        tree -> tree.withArray("/proposal/changes").remove(2));
    addEdit(
        "receipt",
        "one-change-as-list",
        "one change is written as a list",
        explained,
        tree -> {
          ObjectNode proposal = tree.withObject("/proposal");
          ObjectNode change = proposal.deepCopy().retain("type", "key", "value");
          proposal.remove(List.of("type", "key", "value")).putArray("changes").add(change);
        });
    ObjectNode entry = toTree(several.entry());
    entry.withArray("/further_key_versions").remove(1);
    Entry shortened = Json.MAPPER.convertValue(entry, Entry.class);
    addEdit(
        "receipt",
        "key-version-missing",
        "a finalized entry lacks the version of one key",
        several,
        tree ->
            tree.<ObjectNode>set("entry", entry).set("head", toTree(forger.signHead(shortened))));
  }

  private void addFinalizationCases() {
    LegacyReceipt receipt = getReceipt("unanimous");
    ObjectNode atQuorum =
        toTree(receipt)
            .set(
                "head",
                toTree(forger.replaceFinalization(receipt.head(), VoteKind.FINALIZE, 0, 1, 2, 3)));
    addCase("receipt", "quorum-68", true, "a finalization by exactly the commit quorum", atQuorum);
    addEdit(
        "receipt",
        "quorum-67",
        "a finalization one unit below the commit quorum",
        receipt,
        tree ->
            tree.set(
                "head",
                toTree(forger.replaceFinalization(receipt.head(), VoteKind.FINALIZE, 0, 1, 2))));
    for (VoteKind kind : List.of(VoteKind.NOTARIZE, VoteKind.NULLIFY)) {
      addEdit(
          "receipt",
          "head-" + Json.toName(kind),
          "another certificate is offered as a finalization",
          receipt,
          tree ->
              tree.set(
                  "head",
                  toTree(forger.replaceFinalization(receipt.head(), kind, 0, 1, 2, 3, 4, 5, 6))));
    }
    addEdit(
        "receipt",
        "bitmap-past-end",
        "a signer bit past the node count",
        receipt,
        tree -> tree.withObject("/head").put("signers", "ff"));
    addEdit(
        "receipt",
        "bitmap-length",
        "a node count that is not the snapshot's",
        receipt,
        tree -> tree.withObject("/head").put("node_count", 8));
    addEdit(
        "receipt",
        "identity-signature",
        "the G1 identity as the finalization",
        receipt,
        tree -> tree.withObject("/head").put("signature", "c0" + "00".repeat(47)));
    addEdit(
        "receipt",
        "long-inclusion-path",
        "a hash after the end of the path",
        receipt,
        tree -> tree.withArray("/inclusion_path").add(Digest.ZERO.toHex()));
    addEdit(
        "receipt",
        "other-value",
        "the proposal's value is changed",
        receipt,
        tree -> tree.withObject("/proposal").put("value", "{}"));
    addEdit(
        "receipt",
        "missing-transition",
        "the transitions start after the genesis",
        getReceipt("epoch-2"),
        tree -> tree.withArray("/transitions").remove(0));
    addEdit(
        "receipt",
        "extra-transition",
        "a transition past the head's epoch",
        receipt,
        tree ->
            tree.withArray("/transitions").add(toTree(archive.readTransitions(0, 1).getFirst())));
  }

  private void addBallotCases() {
    LegacyReceipt receipt = getReceipt("at-threshold");
    Epoch epoch = Epoch.createFirst(sample.genesis());
    addEdit(
        "receipt",
        "repeated-ballot",
        "a record appears twice",
        receipt,
        tree -> tree.withArray("/ballots").insert(1, toTree(receipt.ballots().getFirst())));
    addEdit(
        "receipt",
        "missing-ballot",
        "a counted record is removed",
        receipt,
        tree -> tree.withArray("/ballots").remove(2));
    addEdit(
        "receipt",
        "late-ballot",
        "an authentic record that was not counted",
        receipt,
        tree ->
            tree.withArray("/ballots")
                .add(
                    toTree(
                        network.signSheet(
                            epoch,
                            receipt.openingHeader().computeHash(),
                            TestNetwork.parseChoices("nyy"),
                            6))));
    addEdit(
        "receipt",
        "other-position",
        "a choice at another position is changed",
        receipt,
        tree -> tree.withObject("/ballots/0").put("choices", "yyn"));
    Attestation.Single single = (Attestation.Single) receipt.ballots().get(1).attestation();
    addEdit(
        "receipt",
        "ballot-signature-unreduced",
        "a node's signature has S + L",
        receipt,
        tree ->
            tree.withObject("/ballots/1")
                .put("signature", Ed25519EdgeCases.addGroupOrder(single.signature()).toHex()));
    LegacyReceipt carried = getReceipt("carried-over");
    addEdit(
        "receipt",
        "old-epoch-ballot",
        "a sheet that is signed under the previous snapshot",
        carried,
        tree ->
            tree.withArray("/ballots")
                .set(
                    0,
                    toTree(
                        network.signSheet(
                            epoch,
                            carried.openingHeader().computeHash(),
                            TestNetwork.parseChoices("y"),
                            0,
                            1,
                            2,
                            3,
                            4,
                            5,
                            6))));
  }

  private void addLeafCases() {
    LegacyReceipt receipt = forger.createLeafReceipt();
    addCase("receipt", "leaves", true, "sparse and dense leaves beside a sheet", receipt);
    addEdit(
        "receipt",
        "leaf-other-position",
        "a leaf's choice at another position is changed",
        receipt,
        tree -> tree.withObject("/ballots/0").put("choices", "y--------y"));
    addEdit(
        "receipt",
        "leaf-padded",
        "a leaf's choices start with a blank",
        receipt,
        tree ->
            tree.withObject("/ballots/0").put("first_position", 1).put("choices", "-y--------n"));
    addEdit(
        "receipt",
        "leaf-other-set-size",
        "a set size with the same path length",
        receipt,
        tree -> tree.withObject("/ballots/0").put("set_size", 4));
    addEdit(
        "receipt",
        "leaf-short-path",
        "a hash is removed from a leaf's path",
        receipt,
        tree -> tree.withArray("/ballots/0/set_path").remove(0));
    addEdit(
        "receipt",
        "leaf-past-batch",
        "an authentic leaf has a position that the batch lacks",
        receipt,
        tree ->
            tree.withArray("/ballots")
                .set(
                    0,
                    toTree(
                        forger.signLeaf(
                            receipt.openingHeader().computeHash(), "--y---------y", 0))));

    Digest openingHash = Digest.ZERO;
    Epoch epoch = archive.findEpoch(2).orElseThrow();
    Function<String, SignedClaim> signLeaf =
        choices ->
            SignedClaim.OfLeaf.fromSet(
                network.signSet(
                    epoch, 3, Map.of(openingHash, choices, Digest.hash(new byte[0]), "a")),
                0);
    SignedClaim sheet =
        SignedClaim.OfBallots.create(
            openingHash,
            network.signSheet(epoch, openingHash, TestNetwork.parseChoices("yyny"), 2, 3));
    Map.of("conflicting-leaves", signLeaf.apply("n-a"), "leaf-and-sheet", sheet).entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .forEach(
            claim ->
                addCase(
                    "evidence",
                    claim.getKey(),
                    true,
                    "offenders [3] by index",
                    new EvidenceProof(
                        Evidence.create(2, signLeaf.apply("--y"), claim.getValue()),
                        archive.readTransitions(0, 2))));
    addClaims(
        "disjoint-leaves",
        "leaves with different positions do not conflict",
        signLeaf.apply("y"),
        signLeaf.apply("-n"));
  }

  private void addSyntaxCases() {
    LegacyReceipt receipt = getReceipt("unanimous");
    addEdit("receipt", "version-2", "an unknown version", receipt, tree -> tree.put("version", 2));
    addEdit(
        "receipt",
        "unknown-field",
        "an unknown field",
        receipt,
        tree -> tree.withObject("/entry").put("note", "x"));
    addEdit(
        "receipt",
        "uppercase-hex",
        "uppercase hex",
        receipt,
        tree ->
            tree.withObject("/head")
                .put(
                    "ledger_root",
                    receipt.head().header().ledgerRoot().toHex().toUpperCase(Locale.ROOT)));
    addEdit(
        "receipt",
        "fraction",
        "an integer that is written with a fraction",
        receipt,
        tree -> tree.withObject("/entry").put("yes_weight", 101.0));
    addEdit(
        "receipt",
        "number-as-string",
        "an integer that is written as a string",
        receipt,
        tree -> tree.withObject("/entry").put("yes_weight", "101"));
    addEdit(
        "receipt",
        "explicit-any-version",
        "expected_version must be absent, not -1",
        receipt,
        tree -> tree.withObject("/proposal").put("expected_version", -1));
    addEdit(
        "receipt",
        "null-field",
        "expected_version must be absent, not null",
        receipt,
        tree -> tree.withObject("/proposal").putNull("expected_version"));
    addText(
        "receipt",
        "duplicate-field",
        false,
        "a field appears twice",
        format(receipt).replaceFirst("\\{", "{\n  \"version\" : 1,"));
    addText(
        "receipt",
        "trailing-value",
        false,
        "a second JSON value follows",
        format(receipt) + "{}\n");
  }

  private void addEvidenceCases() {
    sample
        .evidenceByName()
        .forEach(
            (name, evidence) ->
                addCase(
                    "evidence",
                    name,
                    true,
                    "offenders " + evidence.streamOffenders().boxed().toList() + " by index",
                    new EvidenceProof(evidence, archive.readTransitions(0, evidence.epoch()))));
    Digest hash = Digest.hash(new byte[] {1});
    SignedClaim nullify = sample.signVote(VoteKind.NULLIFY, 5, Digest.ZERO, 3, 4);
    addClaims(
        "notarize-and-nullify",
        "notarize and nullify do not conflict",
        sample.signVote(VoteKind.NOTARIZE, 5, hash, 3, 4),
        nullify);
    addClaims(
        "finalize-before-nullify",
        "a nullify does not cover earlier views",
        sample.signVote(VoteKind.FINALIZE, 4, hash, 3, 4),
        nullify);
    addClaims(
        "finalize-in-next-window",
        "a nullify ends with its window",
        sample.signVote(VoteKind.FINALIZE, 32, hash, 3, 4),
        nullify);
    addClaims(
        "disjoint-signers",
        "no node signed both claims",
        sample.signVote(VoteKind.FINALIZE, 5, hash, 1, 2),
        nullify);
    addClaims(
        "blank-filled",
        "filling a blank is no conflict",
        sample.signSheet("y-", 3),
        sample.signSheet("yn", 3));
    EvidenceProof proof =
        new EvidenceProof(sample.evidenceByName().get("double-finalize"), List.of());
    addEdit(
        "evidence",
        "swapped",
        "the claims are not in canonical order",
        proof,
        tree -> {
          JsonNode first = tree.at("/evidence/first");
          tree.withObject("/evidence")
              .<ObjectNode>set("first", tree.at("/evidence/second"))
              .set("second", first);
        });
    addEdit(
        "evidence",
        "framed-signer",
        "a signer is added to a bitmap",
        proof,
        tree -> tree.withObject("/evidence/first").put("signers", "38"));
    addEdit(
        "evidence",
        "other-epoch",
        "votes of epoch 0 are presented in epoch 1",
        proof,
        tree -> {
          tree.withObject("/evidence").put("epoch", 1);
          tree.set("transitions", Json.MAPPER.valueToTree(archive.readTransitions(0, 1)));
        });
  }

  /** Adds validly signed claims of epoch 2, in canonical order, that are no evidence. */
  private void addClaims(
      String name, String description, SignedClaim claim, SignedClaim otherClaim) {
    List<SignedClaim> claims =
        Stream.of(claim, otherClaim)
            .sorted(Comparator.comparing(SignedClaim::encode, Arrays::compareUnsigned))
            .toList();
    ObjectNode tree = Json.MAPPER.createObjectNode();
    tree.putObject("evidence")
        .put("version", 1)
        .put("epoch", 2)
        .<ObjectNode>set("first", toTree(claims.getFirst()))
        .set("second", toTree(claims.getLast()));
    addCase(
        "evidence",
        name,
        false,
        description,
        tree.set("transitions", Json.MAPPER.valueToTree(archive.readTransitions(0, 2))));
  }

  private void addEpochChainCases() {
    EpochChain chain = new EpochChain(latestHead, archive.readTransitions(0, 2));
    addCase(
        "epoch_chain",
        "epoch-0",
        true,
        "no transition",
        new EpochChain(getReceipt("unanimous").head(), List.of()));
    addCase(
        "epoch_chain", "epoch-2", true, "every kind of change; a tail block closes epoch 1", chain);
    addCase(
        "epoch_chain",
        "closing-head",
        true,
        "a closing head belongs to the epoch that it closes",
        new EpochChain(
            chain.transitions().getLast().closingHead(), chain.transitions().subList(0, 1)));
    addEdit(
        "epoch_chain",
        "other-weight",
        "a change does not produce the named snapshot",
        chain,
        tree -> tree.withObject("/transitions/0/changes/0").put("weight", 10));
    addEdit(
        "epoch_chain",
        "missing-change",
        "a change is removed",
        chain,
        tree -> tree.withArray("/transitions/1/changes").remove(1));
    addEdit(
        "epoch_chain",
        "repeated-change",
        "a change is repeated, and so has no effect",
        chain,
        tree -> tree.withArray("/transitions/0/changes").add(tree.at("/transitions/0/changes/0")));
    addEdit(
        "epoch_chain",
        "reordered",
        "the transitions are swapped",
        chain,
        tree -> tree.withArray("/transitions").add(tree.withArray("/transitions").remove(0)));
    addEdit(
        "epoch_chain",
        "truncated",
        "the last transition is removed",
        chain,
        tree -> tree.withArray("/transitions").remove(1));
    addEdit(
        "epoch_chain",
        "not-closing",
        "a closing head names no next snapshot",
        chain,
        tree ->
            tree.withObject("/transitions/0")
                .set("closing_head", toTree(getReceipt("unanimous").head())));
    addEdit(
        "epoch_chain",
        "new-weights",
        "signers that are a quorum only under the new weights",
        chain,
        tree ->
            tree.withObject("/transitions/0")
                .set(
                    "closing_head",
                    toTree(
                        forger.replaceFinalization(
                            chain.transitions().getFirst().closingHead(),
                            VoteKind.FINALIZE,
                            1,
                            2,
                            3,
                            4,
                            6))));
  }

  /** Returns the intermediate values of the receipt "unanimous", for debugging a verifier. */
  private Map<String, String> createEncodings() {
    LegacyReceipt receipt = getReceipt("unanimous");
    Genesis genesis = sample.genesis();
    EpochId epochId = Epoch.createFirst(genesis).id();
    Map<String, byte[]> encodings = new LinkedHashMap<>();
    encodings.put("snapshot", genesis.snapshot().encode());
    encodings.put("snapshot_hash", genesis.snapshot().hash().toBytes());
    encodings.put("genesis", genesis.encode());
    encodings.put("ledger_id", genesis.ledgerId().toBytes());
    encodings.put("proposal", receipt.proposal().proposal().encode());
    encodings.put("proposal_id", receipt.proposal().id().toBytes());
    encodings.put("opening_header", receipt.openingHeader().encode());
    encodings.put("opening_hash", receipt.openingHeader().computeHash().toBytes());
    encodings.put(
        "sheet_message",
        receipt.ballots().getFirst().toSignedBytes(epochId, receipt.openingHeader().computeHash()));
    LegacyReceipt withLeaves = forger.createLeafReceipt();
    Digest leafOpeningHash = withLeaves.openingHeader().computeHash();
    for (int index = 0; index < 2; index++) {
      LeafProof leaf = (LeafProof) withLeaves.ballots().get(index);
      String name = index == 0 ? "sparse" : "dense";
      encodings.put(name + "_leaf", new BallotLeaf(leafOpeningHash, leaf.choices()).encode());
      encodings.put(name + "_set_message", leaf.toSignedBytes(epochId, leafOpeningHash));
    }
    encodings.put("entry", receipt.entry().encode());
    encodings.put("entry_hash", receipt.entry().computeHash().toBytes());
    encodings.put(
        "finalize_message", receipt.head().toCertificate().statement().toSignedBytes(epochId));
    encodings.put("bundle", receipt.toBundle().encode());
    encodings.put(
        "evidence_double_notarize", sample.evidenceByName().get("double-notarize").encode());
    encodings.put(
        "evidence_double_notarize_hash",
        sample.evidenceByName().get("double-notarize").computeHash().toBytes());
    return Maps.transformValues(encodings, HexFormat.of()::formatHex);
  }

  private void addEdit(
      String kind, String name, String description, Object original, Consumer<ObjectNode> edit) {
    ObjectNode tree = toTree(original);
    edit.accept(tree);
    addCase(kind, name, false, description, tree);
  }

  private void addCase(
      String kind, String name, boolean isValid, String description, Object document) {
    addText(kind, name, isValid, description, format(document));
  }

  private void addText(String kind, String name, boolean isValid, String description, String text) {
    String file = (isValid ? "valid/" : "invalid/") + kind.replace('_', '-') + "-" + name + ".json";
    checkState(contentsByFile.put(file, text) == null, "duplicate file %s", file);
    cases.add(new Case(file, kind, isValid, description));
  }

  private static ObjectNode toTree(Object value) {
    return Json.MAPPER.valueToTree(value);
  }

  private static String format(Object value) {
    return Json.MAPPER.valueToTree(value).toPrettyString() + "\n";
  }
}
