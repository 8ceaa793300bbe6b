package coop.cirrane.node.api;

import coop.cirrane.consensus.Replica;
import java.util.function.Consumer;

/** Runs a task on the replica thread. */
@FunctionalInterface
public interface ReplicaCaller {
  void execute(Consumer<Replica> task);
}
