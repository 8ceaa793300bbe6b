package coop.cirrane.node.policy.rules;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.table.KeyValue;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One change of a proposal, with everything that a rule or a webhook can read about it. */
public final class PolicyInput {
  private final Proposal proposal;
  private final Digest proposalId;
  private final LedgerView ledger;
  private final RuleBudget budget;
  private final String type;
  private final String key;
  private final long expectedVersion;
  private final boolean isFirstChange;

  /** Null until the value of a single change is read. Most rules do not read it. */
  private @Nullable String value;

  private @Nullable KeyValue current;
  private boolean isCurrentLoaded;

  /** Requires a proposal with one change. */
  public PolicyInput(Proposal proposal, Digest proposalId, LedgerView ledger, RuleBudget budget) {
    this.budget = budget;
    this.proposal = proposal;
    this.proposalId = proposalId;
    this.ledger = ledger;
    type = proposal.type();
    key = proposal.key();
    expectedVersion = proposal.expectedVersion();
    isFirstChange = true;
  }

  private PolicyInput(
      Proposal proposal,
      Digest proposalId,
      KeyChange change,
      boolean isFirstChange,
      LedgerView ledger,
      RuleBudget budget) {
    this.budget = budget;
    this.isFirstChange = isFirstChange;
    this.proposal = proposal;
    this.proposalId = proposalId;
    this.ledger = ledger;
    type = change.type();
    key = change.key();
    expectedVersion = change.expectedVersion();
    value = change.value();
  }

  /** Returns one input per change. */
  public static List<PolicyInput> createAll(Proposal proposal, Digest id, LedgerView ledger) {
    return createAll(proposal, id, ledger, new RuleBudget());
  }

  /** Returns one input per change. They share {@code budget}. */
  public static List<PolicyInput> createAll(
      Proposal proposal, Digest id, LedgerView ledger, RuleBudget budget) {
    if (proposal.changeCount() == 1) {
      return List.of(new PolicyInput(proposal, id, ledger, budget));
    }
    List<PolicyInput> inputs = new ArrayList<>(proposal.changeCount());
    for (KeyChange change : proposal.changes()) {
      inputs.add(new PolicyInput(proposal, id, change, inputs.isEmpty(), ledger, budget));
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

  boolean isFirstChange() {
    return isFirstChange;
  }

  Digest getProposalId() {
    return proposalId;
  }

  String getType() {
    return type;
  }

  String getKey() {
    return key;
  }

  String getValue() {
    if (value == null) {
      value = proposal.value();
    }
    return value;
  }

  /** Returns the value in UTF-8. */
  byte[] copyValueBytes() {
    if (value != null) {
      return value.getBytes(StandardCharsets.UTF_8);
    }
    ByteBuffer source = proposal.firstValueBytes();
    byte[] bytes = new byte[source.remaining()];
    source.get(bytes);
    return bytes;
  }

  long getExpectedVersion() {
    return expectedVersion;
  }

  RuleBudget getBudget() {
    return budget;
  }

  LedgerView getLedger() {
    return ledger;
  }

  /** Reads the key at most once, so that all readers of this input see one version. */
  Optional<KeyValue> findCurrent() {
    if (!isCurrentLoaded) {
      current = ledger.findValue(type, key).orElse(null);
      isCurrentLoaded = true;
    }
    return Optional.ofNullable(current);
  }

  long getCurrentVersion() {
    return findCurrent().map(KeyValue::version).orElse(0L);
  }
}
