package coop.cirrane.consensus.host;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import java.util.List;

/** What a replica is given, shared by all of its components. */
public record ReplicaContext(
    NodeIdentity identity,
    ReplicaConfig config,
    SignatureScheme scheme,
    Ledger ledger,
    PagePolicy policy,
    Host host,
    ReplicaListener listener) {
  /** A time that precedes every clock reading by more than any interval, without overflow. */
  public static final long NEVER_MS = Long.MIN_VALUE / 2;

  public ReplicaContext withHost(Host newHost) {
    return new ReplicaContext(identity, config, scheme, ledger, policy, newHost, listener);
  }

  public long getNowMs() {
    return host.getMonotonicTimeMs();
  }

  public LedgerState getFinalizedState() {
    return ledger.getFinalizedState();
  }

  /** Returns the time that a child of {@code parent} would get now. */
  public long getBlockTimeMs(LedgerState parent) {
    return Math.max(parent.timestampMs(), host.getWallTimeMs());
  }

  public void send(String peerId, Message message) {
    host.send(List.of(peerId), message);
  }
}
