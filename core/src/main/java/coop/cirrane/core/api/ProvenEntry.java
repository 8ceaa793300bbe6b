package coop.cirrane.core.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry with the proposal that it decides or the evidence that it records.
 *
 * @param inclusionPath null if the next entry of the same list holds this entry's hash
 * @param ballots those of a decision, if they were requested
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ProvenEntry(
    Entry entry,
    @Nullable SignedProposal proposal,
    @Nullable Evidence evidence,
    @Nullable List<Digest> inclusionPath,
    @Nullable EntryBallots ballots) {
  public ProvenEntry(
      Entry entry,
      @Nullable SignedProposal proposal,
      @Nullable Evidence evidence,
      @Nullable List<Digest> inclusionPath) {
    this(entry, proposal, evidence, inclusionPath, null);
  }
}
