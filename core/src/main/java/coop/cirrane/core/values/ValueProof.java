package coop.cirrane.core.values;

import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.TransitionRange;
import coop.cirrane.core.receipt.ReceiptVerifier;
import java.util.List;

/** A proved read, as it is sent and saved. */
public record ValueProof(
    ValueQuery query, ValueWitness witness, Head head, List<EpochTransition> transitions) {
  public ValueProof {
    transitions = TransitionRange.copyList(transitions);
  }

  public ValueProof withTransitions(List<EpochTransition> newTransitions) {
    return new ValueProof(query, witness, head, newTransitions);
  }

  /**
   * Returns the answer to {@code expectedQuery} at the head, whose age the caller must judge.
   * Throws like {@link ReceiptVerifier#verifyHead}.
   */
  public ValueAnswer verify(ReceiptVerifier verifier, ValueQuery expectedQuery) {
    check(query.equals(expectedQuery), "the proof answers another query");
    verifier.verifyHead(head, transitions);
    return ValueVerifier.verifyAnswer(head.header(), query, witness);
  }
}
