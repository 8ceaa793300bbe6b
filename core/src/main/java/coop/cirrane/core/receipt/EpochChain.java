package coop.cirrane.core.receipt;

import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import java.util.List;

/** A head with the transitions to its epoch, so that it verifies from the genesis. */
public record EpochChain(Head head, List<EpochTransition> transitions) {
  public EpochChain {
    transitions = List.copyOf(transitions);
  }
}
