package coop.cirrane.consensus.evidence;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import coop.cirrane.consensus.collect.PeerByteQuota;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The records of other voters that no final block is known to hold, in memory and in the log. Each
 * copy counts against its sender, so no node can displace what another has delivered.
 */
final class HeldRecords {
  /** What a sender may have relayed of one signer. */
  private static final int MAX_RELAYED_BYTES = 32 << 10;

  /** What stays of a sender's records that are compared and forwarded. The oldest are dropped. */
  private static final int MAX_FINISHED_BYTES = 8 << 10;

  private final SignatureLog log;
  private final ListMultimap<Integer, HeldRecord> recordsByVoter =
      MultimapBuilder.treeKeys().arrayListValues().build();
  private final Map<String, Deque<HeldRecord>> finishedBySender = new HashMap<>();
  private final PeerByteQuota ownQuota =
      new PeerByteQuota(32 << 10, SubmittedRecord.MAX_BYTES_PER_SIGNER, 16 << 20);
  private final PeerByteQuota relayQuota = new PeerByteQuota(32 << 10, 512 << 10, 16 << 20);

  HeldRecords(SignatureLog log) {
    this.log = log;
  }

  Collection<HeldRecord> getRecords() {
    return recordsByVoter.values();
  }

  List<HeldRecord> getRecords(int voterNumber) {
    return recordsByVoter.get(voterNumber);
  }

  boolean hasVoter(int voterNumber) {
    return recordsByVoter.containsKey(voterNumber);
  }

  boolean containsCopy(HeldRecord added) {
    for (HeldRecord held : getRecords(added.voterNumber)) {
      if (held.record.attestation().equals(added.record.attestation())
          && held.senderId.equals(added.senderId)
          && held.record.equals(added.record)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the unfinished records with the signer and the sender of {@code added}, oldest first.
   */
  Stream<HeldRecord> streamRoute(HeldRecord added) {
    return getRecords(added.voterNumber).stream()
        .filter(held -> !held.isFinished && held.senderId.equals(added.senderId));
  }

  /** Returns false, and changes nothing, if the record exceeds a quota. */
  boolean tryAddRecord(HeldRecord added) {
    int byteCount = added.estimateByteCount();
    if ((!added.isOwn && isRelayedRouteFull(added))
        || !getQuota(added).tryAcquire(added.senderId, byteCount)) {
      return false;
    }
    recordsByVoter.put(added.voterNumber, added);
    if (!added.isLogged) {
      log.addRecord(added);
    }
    return true;
  }

  boolean isRelayedRouteFull(HeldRecord added) {
    return streamRoute(added).mapToInt(HeldRecord::estimateByteCount).sum() >= MAX_RELAYED_BYTES;
  }

  private PeerByteQuota getQuota(HeldRecord held) {
    return held.isOwn ? ownQuota : relayQuota;
  }

  /** Takes a record that needs no further work until a conflicting one appears. */
  void markFinished(HeldRecord held) {
    if (held.isFinished) {
      return;
    }
    getQuota(held).releaseBytes(held.senderId, held.estimateByteCount());
    held.isFinished = true;
    Deque<HeldRecord> finished =
        finishedBySender.computeIfAbsent(held.senderId, _ -> new ArrayDeque<>());
    finished.add(held);
    if (held.nextNumber < 0) {
      log.addRecord(held);
    }
    while (finished.stream().mapToInt(HeldRecord::estimateByteCount).sum() > MAX_FINISHED_BYTES) {
      releaseRecord(finished.getFirst());
    }
  }

  void releaseRecord(HeldRecord held) {
    if (held.isReleased) {
      return;
    }
    held.isReleased = true;
    recordsByVoter.remove(held.voterNumber, held);
    if (held.isFinished) {
      requireNonNull(finishedBySender.get(held.senderId)).remove(held);
    } else {
      getQuota(held).releaseBytes(held.senderId, held.estimateByteCount());
    }
    log.removeRecord(held);
  }
}
