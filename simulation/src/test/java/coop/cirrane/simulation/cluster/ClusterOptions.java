package coop.cirrane.simulation.cluster;

import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** The mutable description of a cluster. Node indexes follow the order of the weights. */
public final class ClusterOptions {
  final long seed;
  final List<Integer> weights;
  final Map<Integer, Behavior> behaviors = new TreeMap<>();
  IntFunction<Integer> regionIndexes = index -> index % 3;
  ReplicaConfig config = ReplicaConfig.DEFAULT;
  SignatureScheme scheme = ModelledSignatureScheme.INSTANCE;
  CostModel costs = CostModel.FREE;
  VotePattern votePattern = VotePattern.UNANIMOUS;

  /**
   * It enters the ledger ID, so it is part of the seed from which a scripted test has its leaders.
   * {@code -Dcirrane.rulesVersion=5} changes the default.
   */
  int rulesVersion = Integer.getInteger("cirrane.rulesVersion", RulesVersion.FOURTH);

  boolean hasCancellingKeys;
  Optional<Consumer<String>> traceSink = Optional.empty();

  public ClusterOptions(long seed, List<Integer> weights) {
    this.seed = seed;
    this.weights = List.copyOf(weights);
  }

  /** Makes a node faulty, which exempts it from the invariants. */
  public ClusterOptions setBehavior(int nodeIndex, Behavior behavior) {
    behaviors.put(nodeIndex, behavior);
    return this;
  }

  public ClusterOptions setRegionIndexes(IntFunction<Integer> regionIndexes) {
    this.regionIndexes = regionIndexes;
    return this;
  }

  public ClusterOptions setConfig(ReplicaConfig config) {
    this.config = config;
    return this;
  }

  /**
   * Gives the genesis an earlier {@code version}, whose blocks a {@link ReleasedHistory} builds.
   */
  public ClusterOptions setRulesVersion(int version) {
    rulesVersion = version;
    return this;
  }

  /** Makes the BLS keys of two or more faulty nodes sum to zero. Requires modelled signatures. */
  public ClusterOptions useCancellingKeys() {
    hasCancellingKeys = true;
    return this;
  }

  public ClusterOptions useRealSignatures() {
    scheme = NativeSignatureScheme.INSTANCE;
    return this;
  }

  public ClusterOptions setCosts(CostModel costs) {
    this.costs = costs;
    return this;
  }

  public ClusterOptions setVotePattern(VotePattern votePattern) {
    this.votePattern = votePattern;
    return this;
  }

  public ClusterOptions setTraceSink(Consumer<String> traceSink) {
    this.traceSink = Optional.of(traceSink);
    return this;
  }

  /** Returns a cluster whose nodes are stopped. */
  public SimulatedCluster create() {
    return new SimulatedCluster(this);
  }

  public SimulatedCluster start() {
    SimulatedCluster cluster = create();
    List.copyOf(cluster.getNodes()).forEach(SimulatedNode::start);
    return cluster;
  }
}
