package coop.cirrane.core.receipt;

import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.List;
import java.util.Optional;

/**
 * Receipts of rules version 4 against one head, as {@link BundleReader} returns them. It refers to
 * the records and headers of earlier bundles, and can be verified on any thread.
 */
public final class RangeBundle implements Bundle {
  static final int FORMAT_VERSION = 2;

  final ProofBase base;

  /** The records that no earlier bundle held. */
  final List<SharedRecord> newRecords;

  final List<Group> groups;

  /** The siblings of all entries, for a {@link PartialMerkleTree}. */
  final List<Digest> inclusionHashes;

  /** The receipts of one batch, in the order of their positions. */
  record Group(
      SharedHeader opening, List<Link> links, List<Item> items, List<Digest> batchHashes) {}

  /** An {@link AnchorLink}. */
  record Link(SharedHeader header, Optional<AnchorLink.LogPath> logPath) {}

  record Item(
      SignedProposal proposal,
      Entry entry,
      ChoiceVector column,
      List<SharedRecord> records,
      List<SharedRecord> lateRecords) {
    Entry.Decision decision() {
      return (Entry.Decision) entry.content();
    }

    Entry.Decision.Count count() {
      return decision().count().orElseThrow();
    }
  }

  RangeBundle(
      ProofBase base,
      List<SharedRecord> newRecords,
      List<Group> groups,
      List<Digest> inclusionHashes) {
    this.base = base;
    this.newRecords = newRecords;
    this.groups = groups;
    this.inclusionHashes = inclusionHashes;
  }

  @Override
  public Head head() {
    return base.head();
  }

  @Override
  public List<EpochTransition> transitions() {
    return base.transitions();
  }

  @Override
  public RangeBundle withTransitions(List<EpochTransition> replacement) {
    return new RangeBundle(base.withTransitions(replacement), newRecords, groups, inclusionHashes);
  }

  @Override
  public long getOpenTimeMs() {
    return head().header().timestampMs() - groups.getLast().opening().header().timestampMs();
  }
}
