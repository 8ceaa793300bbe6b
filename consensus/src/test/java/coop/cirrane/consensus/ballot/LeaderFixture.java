package coop.cirrane.consensus.ballot;

import com.google.common.reflect.Reflection;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Host;
import coop.cirrane.consensus.host.NodeIdentity;
import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.consensus.host.StepDelays;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.TestChain;
import java.util.ArrayList;
import java.util.List;

/** The pool of the first window's leader over a test chain, whose time is also its clock. */
final class LeaderFixture {
  final TestChain chain;
  final EpochContext context;
  final BallotPool pool;

  final List<BallotSet> verifiedSets = new ArrayList<>();

  LeaderFixture(TestChain chain, SignatureScheme scheme) {
    this.chain = chain;
    Epoch epoch = chain.getState().epoch();
    NodeInfo leader = epoch.snapshot().getNode(new Schedule(epoch).getLeader(0));
    Host host =
        Reflection.newProxy(
            Host.class,
            (_, method, _) ->
                switch (method.getName()) {
                  case "getMonotonicTimeMs", "getWallTimeMs" -> chain.getTimeMs();
                  case "takeStoredClaims" -> List.of();
                  default -> null;
                });
    ReplicaContext replica =
        new ReplicaContext(
            new NodeIdentity(
                leader.nodeId(), leader.ed25519Key(), leader.blsKey(), leader.tlsKeyHash()),
            ReplicaConfig.DEFAULT,
            scheme,
            chain.ledger(),
            (_, choices, _) -> choices,
            host,
            new ReplicaListener() {});
    context = new EpochContext(replica, epoch, new StepDelays(host, 400), _ -> {});
    pool = new BallotPool(context, chain::getState, verifiedSets::addAll);
  }

  /** Returns whether the pool's ballots need the block. */
  boolean takeBallots(BlockBuilder builder) {
    boolean needsBlock = pool.takeAggregates(builder, chain.getState(), chain.getTimeMs());
    needsBlock |= pool.takeSets(builder, chain.getState());
    needsBlock |= pool.takeLateBallots(builder, chain.getState());
    return needsBlock;
  }

  ExecutedBlock commitBlock() {
    ExecutedBlock executed = chain.commitBlock(this::takeBallots);
    pool.onCommitted(executed);
    return executed;
  }
}
