package coop.cirrane.core.receipt;

import static coop.cirrane.core.ballot.Choice.NO;
import static coop.cirrane.core.ballot.Choice.YES;
import static coop.cirrane.core.receipt.RangeVectors.edit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.HeadProof;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.RecordEvidence;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.evidence.Ancestry;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Writes the proofs of offenses and conflicts of test-vectors/version-4, all against node 1. */
final class ConflictVectorGenerator {
  private static final int OFFENDER = 1;

  private final RangeChain chain;
  private final RangeVectors vectors;
  private final long number;
  private final BlockHeader opening;
  private final BlockHeader later;

  ConflictVectorGenerator(RangeChain chain, RangeVectors vectors) {
    this.chain = chain;
    this.vectors = vectors;
    number = chain.openProposal(60_000, new KeyChange(ProposalType.DISPATCH_RULE, "key", "1"));
    opening = chain.commitBlock();
    chain.commitBlock();
    later = chain.commitBlock();
  }

  private EpochRecord sign(BlockHeader anchor, Choice choice, int... nodeIndexes) {
    return new EpochRecord(
        chain.epoch().number(),
        chain.signRecord(anchor, RangeChoices.of(Map.of(number, choice)), nodeIndexes));
  }

  private EpochRecord signAbove(BlockHeader header, Choice choice) {
    Snapshot snapshot = chain.epoch().snapshot();
    return new EpochRecord(
        snapshot.epoch(),
        RangeRecord.sign(
            chain.genesis().ledgerId(),
            new Anchor(header.height() + 1, header.computeHash()),
            RangeChoices.of(Map.of(number, choice)),
            snapshot.getVoterNumber(OFFENDER),
            chain.keys.getSigner(snapshot.getNode(OFFENDER))));
  }

  private Evidence createPair(EpochRecord first, EpochRecord second, Optional<Ancestry> ancestry) {
    return new Evidence.OfRecords(
        chain.epoch().number(), OFFENDER, number, first, second, ancestry);
  }

  private Evidence createContradiction(EpochRecord record) {
    return new Evidence.OfContradiction(record.epoch(), OFFENDER, number, record.record());
  }

  private String getOffenderId() {
    return chain.epoch().snapshot().getNode(OFFENDER).nodeId();
  }

  private ConflictProof proveOffense(Evidence evidence, EpochRecord... recorded) {
    return prove(
        new Entry.Offense(
            getOffenderId(), evidence.epoch(), evidence.kind(), evidence.computeHash()),
        evidence,
        recorded);
  }

  private ConflictProof proveConflict(
      Entry.Conflict.Cause cause, Evidence evidence, EpochRecord... recorded) {
    return prove(
        new Entry.Conflict(
            getOffenderId(),
            evidence.epoch(),
            evidence.kind(),
            cause,
            later.height(),
            evidence.computeHash()),
        evidence,
        recorded);
  }

  private ConflictProof prove(Entry.Content content, Evidence evidence, EpochRecord... recorded) {
    Entry entry = chain.addEntry(chain.createEntry(content));
    chain.commitBlock();
    return new ProofAssembler(chain)
        .createConflictProof(entry, evidence, Stream.of(recorded).findFirst(), chain.signHead(), 0);
  }

  void addCases() {
    addPairs();
    addClaims();
    addContradictions();
  }

  private void addPairs() {
    EpochRecord yes = sign(opening, YES, OFFENDER);
    Evidence evidence = createPair(yes, sign(opening, NO, 0, OFFENDER), Optional.empty());
    ConflictProof offense = proveOffense(evidence);
    vectors.addValid("offense-records", offense, "two choices under one anchor");
    vectors.addCase(
        0,
        "its offender",
        "valid/offense-records.json",
        Map.of("/offenders", List.of(getOffenderId())));
    vectors.addFile(
        "evidence-alone.json", new EvidenceProof(evidence, offense.base().transitions()));
    vectors.addCase(2, "two records without their entry", "evidence-alone.json");

    Ancestry ancestry = RecordEvidence.proveAncestry(opening, later, chain.getHeaderLog());
    ConflictProof conflict =
        proveConflict(
            Entry.Conflict.Cause.FENCE,
            createPair(yes, sign(later, NO, OFFENDER), Optional.of(ancestry)));
    vectors.addValid("conflict-fence", conflict, "two choices with a fence between their anchors");
    Map<String, Object> output =
        Map.of("/offenders", List.of(), "/offenses", List.of(), "/conflicts/0/cause", "fence");
    vectors.addCase(0, "a conflict names no offender", "valid/conflict-fence.json", output);
    vectors.addFile("page.json", createPage(conflict));
    vectors.addCase(0, "a page with a conflict", "page.json", output);

    String error = "do not show a conflict";
    vectors.addInvalid(
        "offense-framed",
        proveOffense(createPair(yes, sign(opening, NO, 0, 2), Optional.empty())),
        error,
        "the offender has signed one record");
    vectors.addInvalid(
        "offense-framed-first",
        proveOffense(
            createPair(sign(opening, YES, 0, 2), sign(opening, NO, OFFENDER), Optional.empty())),
        error,
        "the offender has not signed the first record");
    vectors.addInvalid(
        "offense-other-heights",
        proveOffense(
            createPair(signAbove(opening, YES), signAbove(later, NO), Optional.of(ancestry))),
        error,
        "both anchors name a height above their blocks");
    var oldRecord = new EpochRecord(0, sign(opening, YES, 0).record());
    Evidence oldPair =
        new Evidence.OfRecords(
            evidence.epoch(), 0, number, oldRecord, sign(opening, NO, 0), Optional.empty());
    vectors.addInvalid(
        "offense-old-epoch",
        prove(
            new Entry.Offense("node-0000", oldPair.epoch(), oldPair.kind(), oldPair.computeHash()),
            oldPair),
        error,
        "a record names an epoch of version 3");
    BlockHeader sibling =
        Json.parse(
            Json.toBytes(edit(opening, tree -> tree.put("timestamp_ms", 1))), BlockHeader.class);
    vectors.addInvalid(
        "offense-abandoned-anchor",
        proveOffense(
            createPair(
                sign(sibling, YES, OFFENDER), sign(later, NO, OFFENDER), Optional.of(ancestry))),
        error,
        "the first anchor is no ancestor of the second");
    vectors.addInvalid(
        "offense-other-header",
        proveOffense(
            createPair(
                yes,
                sign(
                    Json.parse(
                        Json.toBytes(edit(later, tree -> tree.put("timestamp_ms", 1))),
                        BlockHeader.class),
                    NO,
                    OFFENDER),
                Optional.of(ancestry))),
        error,
        "the ancestry's header is not the second anchor");
    vectors.addInvalid(
        "offense-other-node",
        prove(
            new Entry.Offense(
                "node-0002", evidence.epoch(), evidence.kind(), evidence.computeHash()),
            evidence),
        "does not name node",
        "the entry names another node than the evidence");
    vectors.addInvalid(
        "offense-other-evidence",
        prove(
            new Entry.Offense(
                getOffenderId(), evidence.epoch(), evidence.kind(), SigningQuorum.OTHER_HASH),
            evidence),
        "does not name the evidence",
        "the entry has the hash of other evidence");
  }

  private static ObjectNode createPage(ConflictProof proof) {
    ProofBase base = proof.base();
    var item = new ProvenEntry(proof.entry(), null, proof.evidence(), proof.inclusionPath());
    return RangeVectors.toTree(
        new EntryList(List.of(item), null, new HeadProof(base.head(), base.transitions())));
  }

  private void addClaims() {
    Function<SignedClaim, SignedClaim> sign =
        claim ->
            claim.withAttestation(
                chain.keys.signAggregate(
                    chain.epoch().snapshot(),
                    claim.toSignedBytes(chain.epoch().id()),
                    0,
                    OFFENDER));
    Attestation unsigned = chain.keys.signAggregate(chain.epoch().snapshot(), new byte[1], 0);
    List<SignedClaim> votes =
        Stream.of(opening, later)
            .map(
                header ->
                    sign.apply(
                        new SignedClaim.OfVote(
                            new Statement(VoteKind.NOTARIZE, 7, header.computeHash()), unsigned)))
            .toList();
    vectors.addValid(
        "offense-votes",
        proveOffense(Evidence.create(chain.epoch().number(), votes.getFirst(), votes.getLast())),
        "two notarize votes in one view");
    List<SignedClaim> sheets =
        Stream.of(YES, NO)
            .map(
                choice ->
                    sign.apply(
                        new SignedClaim.OfSheet(
                            new Sheet(opening.computeHash(), ChoiceVector.create(1, _ -> choice)),
                            unsigned)))
            .toList();
    vectors.addInvalid(
        "offense-sheets",
        proveOffense(Evidence.create(chain.epoch().number(), sheets.getFirst(), sheets.getLast())),
        "do not show a conflict",
        "two sheets in an epoch of version 4");
  }

  private void addContradictions() {
    EpochRecord recorded = sign(later, YES, OFFENDER, 2);
    Evidence evidence = createContradiction(sign(opening, NO, OFFENDER));
    vectors.addValid(
        "offense-contradiction",
        proveOffense(evidence, recorded),
        "a record contradicts a counted aggregate with a higher anchor");
    String error = "do not show a conflict";
    vectors.addInvalid(
        "offense-same-choice",
        proveOffense(evidence, sign(later, NO, OFFENDER)),
        error,
        "both records have one choice");
    vectors.addInvalid(
        "offense-other-signer",
        proveOffense(evidence, sign(later, YES, 2)),
        error,
        "another voter has signed the counted record");
    var blank =
        new EpochRecord(
            evidence.epoch(),
            chain.signRecord(later, RangeChoices.of(Map.of(number - 1, YES)), OFFENDER));
    vectors.addInvalid(
        "offense-blank",
        proveOffense(evidence, blank),
        error,
        "the counted record has no ballot on the proposal");
    vectors.addInvalid(
        "offense-unlinked",
        edit(proveOffense(evidence, recorded), tree -> tree.remove("ancestry")),
        error,
        "nothing links the two anchors");

    vectors.addInvalid(
        "offense-no-recorded",
        edit(
            proveOffense(evidence, recorded), tree -> tree.remove(List.of("recorded", "ancestry"))),
        "recorded ballot",
        "the counted record is missing");

    chain.closeEpoch(new SnapshotChange.PutNode(chain.keys.createNode(getOffenderId(), 12, 1)));
    Evidence renewed = createContradiction(sign(chain.commitBlock(), NO, OFFENDER));
    vectors.addValid(
        "conflict-retired-key",
        proveConflict(Entry.Conflict.Cause.RETIRED_KEY, renewed, recorded),
        "a ballot differs from one under a retired key");
    vectors.addInvalid(
        "offense-retired-key",
        proveOffense(renewed, recorded),
        "is no offense",
        "a record under a retired key is entered as an offense");
  }
}
