package coop.cirrane.ledger.offense;

import com.google.common.primitives.Ints;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.RecordEvidence;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.Ancestry;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.merkle.MerkleNodeSource;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.PageHistory;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Turns records of one voter into evidence. It reads stored blocks, and throws {@link
 * HistoryUnavailableException} if this node lacks one. It checks no signature. Thread-safe.
 *
 * @param epoch the current epoch, or the last one whose snapshot has the voter
 */
public record RecordComparator(
    Ledger ledger, MerkleNodeSource headerLog, Epoch epoch, int voterNumber) {
  /**
   * The comparison of a record with the recorded ones on one page.
   *
   * @param lastNumber the highest number that the comparison covers
   * @param evidence the last piece whose first record is a recorded one can have an inclusion
   * @param isRecorded whether a block holds the same message of the voter
   */
  public record PageComparison(long lastNumber, List<Evidence> evidence, boolean isRecorded) {}

  /** Compares {@code held} on the page of {@code number}. Requires that a block has opened it. */
  public PageComparison compareWithPage(EpochRecord held, long number) {
    RangeRecord record = held.record();
    BlockHeader anchorHeader = findHeader(record.anchor()).orElse(null);
    if (anchorHeader == null) {
      return new PageComparison(RangeChoices.MAX_NUMBER, List.of(), false);
    }
    PageHistory page = ledger.getPageHistory(number);
    List<Evidence> evidence = new ArrayList<>();
    boolean isRecorded = false;
    int provableIndex = -1;
    Block provableBlock = null;
    for (long height : page.heights()) {
      Block block = getBlock(height);
      Snapshot snapshot = ledger.findEpoch(block.header().epoch()).orElseThrow().snapshot();
      int nodeIndex = snapshot.indexOfVoter(voterNumber);
      for (RangeRecord recorded :
          snapshot.epoch() <= epoch.number() ? block.listRecords() : List.<RangeRecord>of()) {
        if (Ints.contains(recorded.attestation().listNodeIndexes(snapshot), nodeIndex)) {
          isRecorded |= recorded.hasMessageOf(record);
          Optional<Evidence> pair =
              createEvidence(new EpochRecord(snapshot.epoch(), recorded), held);
          pair.ifPresent(evidence::add);
          if (pair.isPresent() && height <= record.anchor().height()) {
            provableIndex = evidence.size() - 1;
            provableBlock = block;
          }
        }
      }
    }
    // One offense suffices, and each proof hashes a whole block.
    if (provableBlock != null && epoch.rulesVersion() >= RulesVersion.FIFTH) {
      Evidence.OfRecords pair = (Evidence.OfRecords) evidence.get(provableIndex);
      evidence.set(
          provableIndex,
          pair.withInclusion(
              RecordEvidence.proveInclusion(
                  provableBlock, pair.first().record(), anchorHeader, headerLog)));
    }
    return new PageComparison(page.lastNumber(), evidence, isRecorded);
  }

  /**
   * Returns empty if no choice differs, or if the anchors differ and this chain lacks one. Records
   * with one anchor need no stored block.
   */
  public Optional<Evidence> createEvidence(EpochRecord one, EpochRecord other) {
    Anchor earlier = one.record().anchor();
    Anchor later = other.record().anchor();
    if (earlier.height() > later.height()) {
      return createEvidence(other, one);
    }
    OptionalLong number = one.record().choices().findConflict(other.record().choices());
    if (number.isEmpty()) {
      return Optional.empty();
    }
    Optional<Ancestry> ancestry = Optional.empty();
    if (!earlier.equals(later)) {
      BlockHeader earlierHeader = findHeader(earlier).orElse(null);
      BlockHeader laterHeader = findHeader(later).orElse(null);
      if (earlierHeader == null || laterHeader == null) {
        return Optional.empty();
      }
      ancestry = Optional.of(RecordEvidence.proveAncestry(earlierHeader, laterHeader, headerLog));
    }
    int nodeIndex = epoch.snapshot().indexOfVoter(voterNumber);
    return Optional.of(
        new Evidence.OfRecords(
            epoch.number(), nodeIndex, number.getAsLong(), one, other, ancestry));
  }

  private Optional<BlockHeader> findHeader(Anchor anchor) {
    return anchor.height() < 1
        ? Optional.empty()
        : Optional.of(getBlock(anchor.height()))
            .filter(block -> block.hash().equals(anchor.hash()))
            .map(Block::header)
            .filter(header -> header.extension().isPresent());
  }

  private Block getBlock(long height) {
    return ledger
        .findBlock(height)
        .orElseThrow(() -> new HistoryUnavailableException("this node lacks block " + height));
  }
}
