package coop.cirrane.cli.member;

import coop.cirrane.cli.ClientSession;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.api.VersionStatus;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.ledger.governance.GovernedValues;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Tells a proposer whether enough nodes implement a proposed rules version to pass it. */
final class RulesVersionCheck {
  private RulesVersionCheck() {}

  /** Contacts a node only if one of {@code changes} sets the rules version. */
  static Optional<String> findProblem(ClientSession session, List<KeyChange> changes) {
    OptionalLong proposed =
        changes.stream()
            .flatMapToLong(change -> GovernedValues.findRulesVersion(change).stream())
            .max();
    if (proposed.isEmpty()) {
      return Optional.empty();
    }
    long readyWeight =
        Stream.ofNullable(session.call(CirraneClient::getStatus).versions())
            .flatMap(versions -> versions.releases().stream())
            .filter(release -> release.latestRulesVersion() >= proposed.getAsLong())
            .mapToLong(VersionStatus.ReleaseGroup::weight)
            .sum();
    Epoch epoch = session.getCurrentEpoch();
    long requiredWeight =
        epoch.findType(ProposalType.CHARTER_CHANGE).map(epoch::getRequiredWeight).orElse(0L);
    return readyWeight >= requiredWeight
        ? Optional.empty()
        : Optional.of(
            ("the connected nodes that implement rules_version %s have weight %s, and it needs %s;"
                    + " a node votes yes on it only after its upgrade")
                .formatted(proposed.getAsLong(), readyWeight, requiredWeight));
  }
}
