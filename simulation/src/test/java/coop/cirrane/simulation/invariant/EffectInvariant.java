package coop.cirrane.simulation.invariant;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Quotas;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.simulation.invariant.Violation.Kind;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Replays the passed proposals without the ledger's code. Each applies all of its changes, nothing
 * else changes a key, a weight or a threshold, and no member exceeds its budget of bytes.
 */
final class EffectInvariant {
  private static final Set<String> GOVERNANCE_TYPES =
      Set.of(
          ProposalType.WEIGHT_CHANGE,
          ProposalType.NODE_BAN,
          ProposalType.MEMBERSHIP_CHANGE,
          ProposalType.CHARTER_CHANGE);

  private static final double DAY_MS = 86_400_000;

  private record TypedKey(String type, String key) {}

  /** The bytes of values that a member has opened, less its refill. */
  private static final class Usage {
    double byteCount;
    long updatedMs;
  }

  private final Map<Digest, Proposal> openProposals = new HashMap<>();
  private final Map<TypedKey, Long> versions = new HashMap<>();
  private final Map<String, Usage> usageByMember = new HashMap<>();
  private Map<String, Integer> weights;
  private Map<String, Integer> thresholds;

  EffectInvariant(Epoch firstEpoch) {
    weights = listWeights(firstEpoch);
    thresholds = listThresholds(firstEpoch);
  }

  void addBlock(Epoch epoch, ExecutedBlock executed) {
    for (SignedProposal signed : executed.block().listProposals()) {
      openProposals.put(signed.id(), signed.proposal());
      chargeMember(epoch, signed.proposal(), executed.block().header().timestampMs());
    }
    for (Entry entry : executed.entries()) {
      if (entry.content() instanceof Entry.Decision decision) {
        addDecision(openProposals.remove(decision.proposalId()), decision);
      }
    }
    if (executed.block().header().closesEpoch()) {
      Epoch next = executed.state().epoch();
      check(weights.equals(listWeights(next)), "the decisions give other weights", weights);
      check(
          epoch.isVersion1() || thresholds.equals(listThresholds(next)),
          "the decisions give other thresholds",
          thresholds);
      thresholds = listThresholds(next);
      if (epoch.isVersion1() || !getQuotas(epoch).equals(getQuotas(next))) {
        usageByMember.clear();
      }
    }
  }

  private void chargeMember(Epoch epoch, Proposal proposal, long timestampMs) {
    if (epoch.isVersion1() || hasGovernanceChange(proposal)) {
      return;
    }
    Quotas quotas = getQuotas(epoch);
    Usage usage = usageByMember.computeIfAbsent(proposal.memberId(), _ -> new Usage());
    double refill = (timestampMs - usage.updatedMs) / DAY_MS * quotas.refillBytesPerDay();
    usage.byteCount = Math.max(0, usage.byteCount - refill) + proposal.encode().length;
    usage.updatedMs = timestampMs;
    check(usage.byteCount <= quotas.budgetBytes(), "a member exceeds its budget", proposal);
  }

  private void addDecision(Proposal proposal, Entry.Decision decision) {
    boolean areVersionsExpected =
        proposal.changes().stream()
            .allMatch(
                change ->
                    change.expectedVersion() == Proposal.ANY_VERSION
                        || change.expectedVersion() == getVersion(change));
    if (decision.outcome() == Outcome.SUPERSEDED) {
      check(
          !areVersionsExpected || hasGovernanceChange(proposal),
          "superseded without cause",
          decision);
    } else if (decision.outcome() == Outcome.PASSED) {
      check(areVersionsExpected, "passed with a stale expected_version", decision);
      proposal.changes().forEach(this::applyChange);
      check(
          Lists.transform(proposal.changes(), this::getVersion)
              .equals(
                  Stream.concat(
                          Stream.of(decision.keyVersion()), decision.furtherKeyVersions().stream())
                      .toList()),
          "the decisions give other key versions",
          decision);
    }
  }

  private void applyChange(KeyChange change) {
    versions.merge(new TypedKey(change.type(), change.key()), 1L, Long::sum);
    if (!GOVERNANCE_TYPES.contains(change.type())) {
      return;
    }
    JsonNode value = Json.parse(change.value(), JsonNode.class);
    switch (change.type()) {
      case ProposalType.WEIGHT_CHANGE -> weights.put(change.key(), value.intValue());
      case ProposalType.NODE_BAN -> weights.remove(change.key());
      case ProposalType.MEMBERSHIP_CHANGE -> {
        switch (value.path("action").asText()) {
          case "add_node" -> weights.put(change.key(), value.at("/node/weight").intValue());
          case "remove_node" -> weights.remove(change.key());
          default -> {}
        }
      }
      case ProposalType.CHARTER_CHANGE -> {
        if (value.has("threshold_percent")) {
          thresholds.put(change.key(), value.get("threshold_percent").intValue());
          thresholds.put(ProposalType.CHARTER_CHANGE, Collections.max(thresholds.values()));
        }
      }
      default -> {}
    }
  }

  private long getVersion(KeyChange change) {
    return versions.getOrDefault(new TypedKey(change.type(), change.key()), 0L);
  }

  private static boolean hasGovernanceChange(Proposal proposal) {
    return proposal.changes().stream().map(KeyChange::type).anyMatch(GOVERNANCE_TYPES::contains);
  }

  private static Quotas getQuotas(Epoch epoch) {
    return epoch.snapshot().charter().orElseThrow().quotas();
  }

  private static Map<String, Integer> listWeights(Epoch epoch) {
    return new HashMap<>(
        epoch.snapshot().nodes().stream()
            .collect(Collectors.toMap(NodeInfo::nodeId, NodeInfo::weight)));
  }

  private static Map<String, Integer> listThresholds(Epoch epoch) {
    return new HashMap<>(
        epoch.types().stream()
            .collect(Collectors.toMap(ProposalType::name, ProposalType::thresholdPercent)));
  }

  private static void check(boolean condition, String description, Object subject) {
    Violation.check(condition, Kind.WRONG_EFFECT, "%s: %s", description, subject);
  }
}
