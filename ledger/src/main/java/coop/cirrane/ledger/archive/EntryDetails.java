package coop.cirrane.ledger.archive;

import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.Optional;

/** An entry with the proposal that it decides or the evidence that it records. */
public record EntryDetails(
    Entry entry, Optional<SignedProposal> proposal, Optional<Evidence> evidence) {}
