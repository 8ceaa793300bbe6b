package coop.cirrane.core.values;

import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.values.ValueAnswer.PassedVersion;
import coop.cirrane.core.values.ValueAnswer.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Verifies a page of a key's history. The map proves the highest version, and the ledger has one
 * entry for each version from 1 on, so consecutive versions leave nothing out.
 */
final class HistoryVerifier {
  private HistoryVerifier() {}

  static ValueAnswer.History verifyPage(
      BlockHeader header,
      ValueQuery.History query,
      Optional<ValueVersion> latest,
      List<VersionEntry> entries) {
    long latestVersion = latest.map(ValueVersion::version).orElse(0L);
    check(
        query.beforeVersion().orElse(0) <= latestVersion,
        "the head has only %s versions of the key, fewer than before_version",
        latestVersion);
    long version = query.beforeVersion().orElse(latestVersion + 1) - 1;
    List<PassedVersion> versions = new ArrayList<>();
    for (long byteCount = 0;
        version > 0 && versions.size() < query.limit() && byteCount < ValueQuery.PAGE_BYTES;
        version--) {
      check(versions.size() < entries.size(), "the entry of version %s is missing", version);
      VersionEntry item = entries.get(versions.size());
      versions.add(verifyEntry(header, query.key(), version, item));
      byteCount += item.proposal().byteCount();
    }
    check(versions.size() == entries.size(), "the proof has entries that the query does not need");
    return new ValueAnswer.History(List.copyOf(versions));
  }

  private static PassedVersion verifyEntry(
      BlockHeader header, ValueKey key, long version, VersionEntry item) {
    Entry entry = item.entry();
    Proposal proposal = item.proposal();
    check(
        MerkleProofs.verifyInclusion(
            entry.computeHash(),
            entry.index(),
            header.ledgerSize(),
            item.inclusionPath(),
            header.ledgerRoot()),
        "entry %s is not in the ledger of the head",
        entry.index());
    Optional<Proposal.IndexedChange> change = proposal.findIndexedChange(key.type(), key.key());
    if (!(entry.content() instanceof Entry.Decision decision
        && decision.outcome() == Outcome.PASSED
        && decision.proposalId().equals(proposal.computeId())
        && change.isPresent()
        && decision.getKeyVersion(change.get().index()) == version)) {
      throw new VerificationException(
          "entry " + entry.index() + " and its proposal do not set version " + version);
    }
    String value = change.get().change().value();
    return new PassedVersion(
        new VersionedValue(
            new ValueVersion(
                version,
                entry.index(),
                entry.timestampMs(),
                proposal.effectiveMs(),
                ValueHashes.hashValue(value)),
            value),
        decision.proposalId(),
        proposal,
        entry);
  }
}
