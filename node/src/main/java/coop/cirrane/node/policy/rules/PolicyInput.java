package coop.cirrane.node.policy.rules;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.table.KeyValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One change of a proposal, with everything that a rule or a webhook can read about it. */
public final class PolicyInput {
  private final Proposal proposal;
  private final Digest proposalId;
  private final KeyChange change;
  private final LedgerView ledger;
  private @Nullable KeyValue current;
  private boolean isCurrentLoaded;

  private PolicyInput(Proposal proposal, Digest proposalId, KeyChange change, LedgerView ledger) {
    this.proposal = proposal;
    this.proposalId = proposalId;
    this.change = change;
    this.ledger = ledger;
  }

  /** Returns one input per change. */
  public static List<PolicyInput> createAll(Proposal proposal, Digest id, LedgerView ledger) {
    List<PolicyInput> inputs = new ArrayList<>(proposal.changeCount());
    for (KeyChange change : proposal.changes()) {
      inputs.add(new PolicyInput(proposal, id, change, ledger));
    }
    return inputs;
  }

  /** Returns the variable {@code id_hash}, given the first 8 bytes of a proposal ID. */
  public static long computeIdHash(long proposalIdPrefix) {
    return proposalIdPrefix >>> 33;
  }

  Proposal getProposal() {
    return proposal;
  }

  Digest getProposalId() {
    return proposalId;
  }

  KeyChange getChange() {
    return change;
  }

  LedgerView getLedger() {
    return ledger;
  }

  /** Reads the key at most once, so that all readers of this input see one version. */
  Optional<KeyValue> findCurrent() {
    if (!isCurrentLoaded) {
      current = ledger.findValue(change.type(), change.key()).orElse(null);
      isCurrentLoaded = true;
    }
    return Optional.ofNullable(current);
  }

  long getCurrentVersion() {
    return findCurrent().map(KeyValue::version).orElse(0L);
  }
}
