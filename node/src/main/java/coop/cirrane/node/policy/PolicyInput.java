package coop.cirrane.node.policy;

import com.google.common.base.Suppliers;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.table.KeyValue;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Everything that a rule can read. Ledger data is supplied lazily, as most rules do not read it.
 *
 * @param value JSON text
 * @param offenders the IDs of the nodes against which the ledger holds evidence
 */
public record PolicyInput(
    String type,
    String proposer,
    String key,
    String value,
    Supplier<Optional<KeyValue>> current,
    Supplier<List<String>> offenders) {

  static PolicyInput create(SignedProposal signed, LedgerState state) {
    var proposal = signed.proposal();
    return new PolicyInput(
        proposal.type(),
        proposal.memberId(),
        proposal.key(),
        proposal.value(),
        // Two variables read it, and a lookup can reach the disk.
        Suppliers.memoize(() -> state.findValue(proposal.type(), proposal.key())),
        () -> listOffenders(state));
  }

  static List<String> listOffenders(LedgerState state) {
    return state.epoch().snapshot().nodes().stream()
        .map(NodeInfo::nodeId)
        .filter(state::hasOffense)
        .toList();
  }
}
