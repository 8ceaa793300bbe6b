package coop.cirrane.core.receipt;

import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.evidence.Evidence;
import java.util.List;

/** Evidence with the transitions to its epoch, so that it verifies from the genesis. */
public record EvidenceProof(Evidence evidence, List<EpochTransition> transitions) {
  public EvidenceProof {
    transitions = List.copyOf(transitions);
  }
}
