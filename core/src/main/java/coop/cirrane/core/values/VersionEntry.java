package coop.cirrane.core.values;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.Proposal;
import java.util.List;

/** The entry that set a version of a key, with its proposal and its path to the ledger root. */
public record VersionEntry(Entry entry, Proposal proposal, List<Digest> inclusionPath) {
  public VersionEntry {
    inclusionPath = List.copyOf(inclusionPath);
  }
}
