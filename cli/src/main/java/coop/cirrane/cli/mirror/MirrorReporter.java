package coop.cirrane.cli.mirror;

import coop.cirrane.core.api.ArchiveStatus;
import coop.cirrane.core.api.BallotHealth;
import coop.cirrane.core.api.ClusterStatus;
import coop.cirrane.core.api.MirrorStatus;
import coop.cirrane.core.api.VersionStatus;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Release;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.node.mirror.MirrorLedger;
import coop.cirrane.node.storage.QueryIndexes;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Derives a mirror's status and metrics. Thread-safe. */
record MirrorReporter(MirrorLedger ledger, Sources sources, QueryIndexes indexes) {
  private static final String NODE_ID = "mirror";

  ClusterStatus collectStatus() {
    Optional<Duration> confirmationAge = findConfirmationAge();
    boolean isCurrent = confirmationAge.isPresent();
    Epoch epoch = ledger.readState(LedgerState::epoch);
    Optional<ArchiveStatus> archive = ledger.archive().findTierStatus();
    return new ClusterStatus(
        archive.map(ArchiveStatus::explainFault).orElse("")
            + (countDamagedBlocks() == 0
                ? ""
                : "Stored blocks are damaged; stop this mirror and delete its index directory. ")
            + explainProgress(isCurrent),
        NODE_ID,
        isCurrent ? "mirroring" : "catching_up",
        epoch.number(),
        "",
        ledger.getHeadHeight(),
        0,
        ledger.readState(LedgerState::getOpenProposalCount),
        0,
        epoch.snapshot().totalWeight(),
        List.of(),
        List.of(),
        List.of(),
        VersionStatus.create(epoch, Release.CURRENT, Map.of()),
        new BallotHealth(false, false, false, 0, 0, 0, null, List.of()),
        null,
        null,
        new MirrorStatus(
            isCurrent,
            ledger.archive().getLedgerSize(),
            getHeadTimeMs(),
            confirmationAge.map(Duration::toMillis).orElse(null),
            sources.describe()),
        archive.orElse(null));
  }

  /** Returns the age of a node's confirmation, if this mirror is current. */
  private Optional<Duration> findConfirmationAge() {
    long dueHeight = sources.getDueHeight();
    long height = ledger.getHeadHeight();
    return height >= dueHeight && (dueHeight > 0 || height >= sources.getHeight())
        ? sources.findConfirmationAge()
        : Optional.empty();
  }

  private int countDamagedBlocks() {
    return ledger.getStorage().getStore().getDamagedBlockCount();
  }

  private long getHeadTimeMs() {
    return ledger.archive().findLatestHead().map(head -> head.header().timestampMs()).orElse(0L);
  }

  private String explainProgress(boolean isCurrent) {
    if (isCurrent) {
      return "This mirror has verified every block that its sources have shown.";
    }
    return sources.isAnyAnswering() && ledger.getHeadHeight() < sources.getHeight()
        ? "This mirror is catching up: it has verified %d of %d blocks."
            .formatted(ledger.getHeadHeight(), sources.getHeight())
        : "No source of this mirror confirms that it is current, so the ledger may have blocks after %d."
            .formatted(ledger.getHeadHeight());
  }

  void registerMetrics(MeterRegistry registry) {
    Gauge.builder("cirrane.storage.damaged.blocks", this::countDamagedBlocks)
        .description("Unreadable blocks")
        .register(registry);
    addGauge(
        registry,
        "current",
        "1 while a source is current and the mirror holds its head, else 0",
        () -> findConfirmationAge().isPresent() ? 1 : 0);
    addGauge(registry, "height", "The height of the verified head", ledger::getHeadHeight);
    addGauge(registry, "source.height", "The highest valid head of a source", sources::getHeight);
    addGauge(
        registry,
        "ledger.size",
        "The entries under the verified head",
        ledger.archive()::getLedgerSize);
    addGauge(
        registry,
        "indexed.entries",
        "The entries that the indexes for reports and key prefixes cover",
        indexes::getIndexedEntryCount);
    addGauge(
        registry,
        "head.time.seconds",
        "The time of the verified head",
        () -> getHeadTimeMs() / 1e3);
    addGauge(
        registry,
        "failing.sources",
        "Sources whose last answer was missing or invalid",
        () -> sources.describe().stream().filter(source -> source.fault() != null).count());
  }

  private static void addGauge(
      MeterRegistry registry, String name, String description, Supplier<Number> getValue) {
    Gauge.builder("cirrane.mirror." + name, getValue).description(description).register(registry);
  }
}
