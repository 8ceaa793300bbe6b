package coop.cirrane.consensus;

import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import java.util.List;

/** What a replica is given, shared by all of its components. */
record Environment(
    NodeIdentity identity,
    ReplicaConfig config,
    SignatureScheme scheme,
    Ledger ledger,
    BallotPolicy policy,
    Host host,
    ReplicaListener listener) {
  /** A time that precedes every clock reading by more than any interval, without overflow. */
  static final long NEVER_MS = Long.MIN_VALUE / 2;

  long getNowMs() {
    return host.getMonotonicTimeMs();
  }

  LedgerState getFinalizedState() {
    return ledger.getFinalizedState();
  }

  /** Returns the time that a child of {@code parent} would get now. */
  long getBlockTimeMs(LedgerState parent) {
    return Math.max(parent.timestampMs(), host.getWallTimeMs());
  }

  void send(String peerId, Message message) {
    host.send(List.of(peerId), message);
  }
}
