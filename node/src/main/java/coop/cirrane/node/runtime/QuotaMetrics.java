package coop.cirrane.node.runtime;

import coop.cirrane.core.api.QuotaStatus;
import coop.cirrane.core.epoch.Release;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The metrics of the charter: quotas and the rules version. Series by member exist only for this
 * node's own, so that their number does not grow with the square of the cluster.
 */
public final class QuotaMetrics {
  private static final long SAMPLE_INTERVAL_MS = 2_000;

  private final String nodeId;
  private final MultiGauge openProposals;
  private volatile long budgetBytes;
  private volatile long remainingBytes;
  private volatile long ownRefusalCount;
  private volatile long exhaustedMemberCount;
  private volatile long rulesVersion;

  public QuotaMetrics(MeterRegistry registry, String nodeId) {
    this.nodeId = nodeId;
    openProposals =
        MultiGauge.builder("cirrane.quota.open.proposals")
            .description("Open proposals by type, of this node's member or of all members")
            .register(registry);
    Gauge.builder("cirrane.quota.budget.bytes", () -> budgetBytes)
        .description("The capacity of each member's byte budget")
        .register(registry);
    Gauge.builder("cirrane.quota.remaining.bytes", () -> remainingBytes)
        .description("What is left of the byte budget of this node's member")
        .register(registry);
    Gauge.builder("cirrane.quota.exhausted", () -> ownRefusalCount)
        .description("The quotas that refuse proposals of this node's member")
        .register(registry);
    Gauge.builder("cirrane.quota.exhausted.members", () -> exhaustedMemberCount)
        .description("The members whose proposals some quota refuses")
        .register(registry);
    Gauge.builder("cirrane.rules.version", () -> rulesVersion)
        .description("The rules version of the current epoch")
        .register(registry);
    Gauge.builder("cirrane.latest.rules.version", Release.CURRENT::latestRulesVersion)
        .description("The highest rules version that this software implements")
        .tag("software_version", Release.CURRENT.softwareVersion())
        .register(registry);
  }

  /** Samples the final state now and periodically. For the replica thread. */
  public void startSampling(ReplicaThread thread, Ledger ledger) {
    sampleState(ledger.getFinalizedState());
    thread.schedule(SAMPLE_INTERVAL_MS, () -> startSampling(thread, ledger));
  }

  private void sampleState(LedgerState state) {
    Snapshot snapshot = state.epoch().snapshot();
    int nodeIndex = snapshot.indexOf(nodeId);
    String ownMemberId = nodeIndex < 0 ? "" : snapshot.getNode(nodeIndex).memberId();
    QuotaStatus status = state.getQuotaStatus(System.currentTimeMillis());
    List<MultiGauge.Row<?>> rows = new ArrayList<>();
    Map<String, Integer> countsByType = new TreeMap<>();
    for (QuotaStatus.Member member : status.members()) {
      member
          .open()
          .forEach(open -> countsByType.merge(open.type(), open.proposalCount(), Integer::sum));
      if (member.memberId().equals(ownMemberId)) {
        remainingBytes = member.remainingBytes();
        ownRefusalCount = member.refusals().size();
        member
            .open()
            .forEach(open -> rows.add(createRow("own", open.type(), open.proposalCount())));
      }
    }
    countsByType.forEach((type, count) -> rows.add(createRow("all", type, count)));
    openProposals.register(rows, true);
    budgetBytes = status.budgetBytes();
    exhaustedMemberCount =
        status.members().stream().filter(member -> !member.refusals().isEmpty()).count();
    rulesVersion = snapshot.rulesVersion();
  }

  private static MultiGauge.Row<?> createRow(String member, String type, int count) {
    return MultiGauge.Row.of(Tags.of("member", member, "type", type), count);
  }
}
