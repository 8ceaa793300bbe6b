package coop.cirrane.node.api;

import com.google.common.collect.Lists;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.util.HashSet;
import java.util.Set;

/**
 * Refuses a {@code member_id} or {@code type} that the ledger has never had, since an empty list
 * would pass for an answer. Thread-safe.
 */
final class FilterValidator {
  /** Bounds the work of one query, so that other addresses get their turns. */
  private static final int TRANSITIONS_PER_QUERY = 256;

  private final LedgerArchive archive;
  private final LedgerGateway gateway;
  private final LedgerMonitor monitor;

  /** The members of the epochs up to {@link #scannedEpoch}. Both are guarded by {@code this}. */
  private final Set<String> pastMemberIds = new HashSet<>();

  private long scannedEpoch;

  FilterValidator(LedgerAccess node, LedgerGateway gateway, LedgerMonitor monitor) {
    archive = node.archive();
    this.gateway = gateway;
    this.monitor = monitor;
    node.genesis().snapshot().members().forEach(member -> pastMemberIds.add(member.memberId()));
  }

  /** A refusal follows a read barrier. Names of the current epoch need none. */
  void checkNames(ApiRequest request) throws InterruptedException {
    String type = request.findText("type").orElse(null);
    String memberId = request.findText("member_id").orElse(null);
    Epoch epoch = monitor.getEpoch();
    if ((type == null || epoch.findType(type).isPresent())
        && (memberId == null || epoch.snapshot().findMember(memberId).isPresent())) {
      return;
    }
    gateway.awaitBarrier();
    epoch = gateway.readState(LedgerState::epoch);
    // No decision removes a type.
    if (type != null && epoch.findType(type).isEmpty()) {
      throw new ApiException(
          ErrorCode.UNKNOWN_TYPE,
          "type must be one of %s, got \"%s\""
              .formatted(Lists.transform(epoch.types(), ProposalType::name), type));
    }
    if (memberId != null && !hasHadMember(request, memberId, epoch.number())) {
      throw new ApiException(
          ErrorCode.UNKNOWN_MEMBER,
          "no current or former member has the member_id \"" + memberId + "\"");
    }
  }

  private boolean hasHadMember(ApiRequest request, String memberId, long epochNumber)
      throws InterruptedException {
    boolean isComplete = false;
    while (!isComplete) {
      isComplete = gateway.runQuery(request, () -> scanTransitions(epochNumber));
    }
    synchronized (this) {
      return pastMemberIds.contains(memberId);
    }
  }

  /**
   * Returns whether the scan has reached {@code epochNumber}. A process reads each transition once.
   */
  private synchronized boolean scanTransitions(long epochNumber) {
    long endEpoch = Math.min(epochNumber, scannedEpoch + TRANSITIONS_PER_QUERY);
    for (EpochTransition transition : archive.readTransitions(scannedEpoch, endEpoch)) {
      for (SnapshotChange change : transition.changes()) {
        if (change instanceof SnapshotChange.PutMember put) {
          pastMemberIds.add(put.member().memberId());
        }
      }
      scannedEpoch++;
    }
    return scannedEpoch >= epochNumber;
  }
}
