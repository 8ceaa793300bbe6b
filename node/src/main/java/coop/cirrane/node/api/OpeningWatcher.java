package coop.cirrane.node.api;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Lets requests wait until final blocks have opened their proposals. Thread-safe. */
final class OpeningWatcher implements ReplicaListener {
  private static final class Waiter {
    final Set<Digest> unopenedIds = ConcurrentHashMap.newKeySet();
    final CountDownLatch completion = new CountDownLatch(1);

    void markOpened(Digest proposalId) {
      if (unopenedIds.remove(proposalId) && unopenedIds.isEmpty()) {
        completion.countDown();
      }
    }
  }

  private final NodeAccess node;
  private final ReplicaGateway gateway;

  /** Guarded by {@code this}. */
  private final Multimap<Digest, Waiter> waitersById = HashMultimap.create();

  OpeningWatcher(NodeAccess node, ReplicaGateway gateway) {
    this.node = node;
    this.gateway = gateway;
  }

  /** Returns the IDs of those {@code proposals} that no final block holds after the timeout. */
  Set<Digest> awaitOpenings(
      List<SignedProposal> proposals, long timeoutMs, Cancellation cancellation)
      throws InterruptedException {
    if (proposals.isEmpty()) {
      return Set.of();
    }
    Waiter waiter = new Waiter();
    synchronized (this) {
      for (SignedProposal signed : proposals) {
        waiter.unopenedIds.add(signed.id());
        waitersById.put(signed.id(), waiter);
      }
    }
    try {
      gateway
          .call(
              _ -> {
                LedgerState state = node.ledger().getFinalizedState();
                return proposals.stream().filter(state::containsProposal).toList();
              })
          .join()
          .forEach(signed -> waiter.markOpened(signed.id()));
      // The state forgets a decided proposal after its deadline.
      List.copyOf(waiter.unopenedIds).stream()
          .filter(id -> node.archive().findDecisionIndex(id).isPresent())
          .forEach(waiter::markOpened);
      var _ = cancellation.await(() -> waiter.completion.await(timeoutMs, TimeUnit.MILLISECONDS));
      return Set.copyOf(waiter.unopenedIds);
    } finally {
      synchronized (this) {
        proposals.forEach(signed -> waitersById.remove(signed.id(), waiter));
      }
    }
  }

  @Override
  public synchronized void onCommitted(ExecutedBlock block, Optional<Head> head) {
    if (!waitersById.isEmpty()) {
      for (SignedProposal signed : block.block().listProposals()) {
        waitersById.get(signed.id()).forEach(waiter -> waiter.markOpened(signed.id()));
      }
    }
  }
}
