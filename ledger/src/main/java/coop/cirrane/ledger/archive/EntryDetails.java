package coop.cirrane.ledger.archive;

import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.table.KeyValue;
import java.util.Optional;

/** An entry with the proposal that it decides or the evidence that it records. */
public record EntryDetails(
    Entry entry, Optional<SignedProposal> proposal, Optional<Evidence> evidence) {
  /** Requires a passed proposal that changes the key. */
  public KeyValue toKeyValue(String type, String key) {
    Proposal passed = proposal.orElseThrow().proposal();
    Proposal.IndexedChange found = passed.findIndexedChange(type, key).orElseThrow();
    return new KeyValue(
        found.change().value(),
        ((Entry.Decision) entry.content()).getKeyVersion(found.index()),
        entry.index(),
        entry.timestampMs(),
        passed.effectiveMs());
  }
}
