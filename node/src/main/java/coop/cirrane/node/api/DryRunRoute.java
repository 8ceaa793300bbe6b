package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.DryRunResult;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.MemberSignature;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.EntryPage;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.governance.GovernedValues;
import coop.cirrane.ledger.governance.PendingChanges;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.values.ValueMap;
import coop.cirrane.ledger.values.ValueView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The route that forecasts the effect of an unsigned proposal at one height. A refusal follows the
 * present state and time, as that of a submission does.
 */
record DryRunRoute(LedgerArchive archive, LedgerGateway gateway, SignatureScheme scheme) {
  private static final MemberSignature NO_SIGNATURE =
      new MemberSignature(
          0, 1, List.of(), Ed25519Signature.fromBytes(new byte[Ed25519Signature.LENGTH]));

  void register(Router router) {
    router.addPublicRoute(
        "POST", "/v1/proposals/dry-run", this::previewProposal, ReadPoints.PARAMETER);
  }

  private ApiResponse previewProposal(ApiRequest request) throws InterruptedException {
    SignedProposal unsigned = new SignedProposal(request.parseBody(Proposal.class), NO_SIGNATURE);
    // Only a barrier shows whether this node's clock is right.
    if (request.findText(ReadPoints.PARAMETER).isPresent()) {
      gateway.awaitBarrier();
    }
    ReadPoint point = new ReadPoints(archive, gateway).awaitPoint(request);
    long nowMs = gateway.readPresentTime().requireTimeMs("the deadline is valid");
    Optional<PendingChanges> pendingChanges =
        gateway.readState(
            state -> {
              checkProposal(state, unsigned, nowMs);
              return state.height() == point.height()
                  ? Optional.of(state.copyPendingChanges())
                  : Optional.empty();
            });
    // Reading the keys and checking new nodes' keys is too slow for the replica thread.
    return gateway.runQuery(
        request,
        () ->
            ApiResponse.createJson(
                forecastEffect(
                    unsigned.proposal(),
                    point,
                    nowMs,
                    pendingChanges.orElseGet(() -> restorePendingChanges(point)))));
  }

  private static void checkProposal(LedgerState state, SignedProposal unsigned, long nowMs) {
    Optional<Rejection> rejection = state.checkProposal(unsigned, nowMs);
    if (rejection.isPresent()) {
      throw new ApiException(ApiErrors.fromRejection(rejection.get()));
    }
  }

  /**
   * Requires a block after {@code point}. Changes are pending only directly before a boundary,
   * whose transition also holds those of the boundary block itself. So it applies the entries
   * again.
   */
  PendingChanges restorePendingChanges(ReadPoint point) {
    var pendingChanges =
        new PendingChanges(
            archive.findEpoch(point.epoch()).orElseThrow().snapshot(), List.of(), scheme);
    if (point.height() == 0
        || archive.findEpoch(point.epoch() + 1).isEmpty()
        || archive
                .readTransitions(point.epoch(), point.epoch() + 1)
                .getFirst()
                .closingHead()
                .header()
                .height()
            != point.height() + 1) {
      return pendingChanges;
    }
    ReadPoint previous = archive.getTallies().getReadPoint(point.height() - 1);
    var filter = new EntryFilter(EntryFilter.Kind.DECISION, null, null, null, Outcome.PASSED);
    OptionalLong nextIndex =
        previous.epoch() == point.epoch()
            ? OptionalLong.of(previous.ledgerSize())
            : OptionalLong.empty();
    while (nextIndex.isPresent()) {
      EntryPage page =
          archive.listEntries(
              filter, nextIndex.getAsLong(), point.ledgerSize(), ApiLimits.MAX_PAGE_SIZE);
      for (EntryDetails details : page.entries()) {
        List<KeyChange> changes = details.proposal().orElseThrow().proposal().changes();
        Optional<String> refusal =
            pendingChanges.applyChanges(changes, index -> changes.get(index).expectedVersion());
        checkState(
            refusal.isEmpty(),
            "passed entry %s does not apply: %s",
            details.entry().index(),
            refusal);
      }
      nextIndex = page.nextIndex();
    }
    return pendingChanges;
  }

  private DryRunResult forecastEffect(
      Proposal proposal, ReadPoint point, long nowMs, PendingChanges pendingChanges) {
    List<KeyChange> changes = proposal.changes();
    List<DryRunResult.Key> keys = new ArrayList<>();
    Snapshot snapshot = pendingChanges.getSnapshot();
    long valueLength = 0;
    List<DryRunResult.Key> longSchedules = new ArrayList<>();
    for (KeyChange change : changes) {
      Optional<KeyValue> current =
          GovernedValues.findCurrent(
              snapshot, change.type(), change.key(), findValue(change, point));
      String value =
          valueLength < ApiLimits.MAX_PAGE_VALUE_BYTES
              ? current.map(KeyValue::value).orElse(null)
              : null;
      keys.add(
          new DryRunResult.Key(
              change.type(), change.key(), current.map(KeyValue::version).orElse(0L), value));
      valueLength += value == null ? 0 : value.length();
      // A key whose highest version has started has no scheduled one.
      if (keys.getLast().currentVersion() >= ValueMap.MAX_SCHEDULED_VERSIONS
          && current.orElseThrow().effectiveMs().orElse(0) > nowMs) {
        longSchedules.add(keys.getLast());
      }
    }
    Epoch epoch = archive.findEpoch(point.epoch()).orElseThrow();
    return new DryRunResult(
        epoch.number(),
        epoch.getRequiredWeight(proposal),
        epoch.snapshot().totalWeight(),
        keys.getFirst().currentVersion(),
        keys.getFirst().currentValue(),
        checkSchedules(longSchedules, proposal.effectiveMs().orElse(nowMs), nowMs)
            .or(
                () ->
                    pendingChanges.applyChanges(changes, index -> keys.get(index).currentVersion()))
            .orElse(null),
        keys.size() > 1 ? keys : null,
        point.height(),
        null);
  }

  /** Only the latest map holds schedules, so a key that has changed since the point is unknown. */
  private Optional<String> checkSchedules(List<DryRunResult.Key> keys, long startMs, long nowMs) {
    if (keys.isEmpty() || startMs <= nowMs) {
      return Optional.empty();
    }
    try (ValueView view = archive.openValues()) {
      for (DryRunResult.Key key : keys) {
        var valueKey = new ValueKey(key.type(), key.key());
        long version = view.prover().readVersion(valueKey);
        // A key of earlier rules that the map lacks enters it with one version.
        if (version != 0 && version != key.currentVersion()) {
          throw new HistoryUnavailableException(
              "this node does not hold the schedule of the %s key %s at version %d; ask at a later height"
                  .formatted(key.type(), key.key(), key.currentVersion()));
        }
        if (view.prover().isScheduleFull(valueKey, startMs, nowMs)) {
          return Optional.of(ValueMap.describeFullSchedule(key.type(), key.key()));
        }
      }
    }
    return Optional.empty();
  }

  private Optional<KeyValue> findValue(KeyChange change, ReadPoint point) {
    return archive
        .findLatestValue(change.type(), change.key())
        .flatMap(
            latest ->
                latest.ledgerIndex() < point.ledgerSize()
                    ? Optional.of(latest)
                    : archive.findValueAtSize(
                        change.type(), change.key(), latest, point.ledgerSize()));
  }
}
