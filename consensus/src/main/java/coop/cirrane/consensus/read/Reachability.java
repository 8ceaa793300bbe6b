package coop.cirrane.consensus.read;

import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeSet;

/** The nodes of {@code epoch} that answered a query in time. */
public record Reachability(Epoch epoch, NodeSet nodes) {
  public long getWeight() {
    return epoch.snapshot().sumWeight(nodes);
  }
}
