package coop.cirrane.core.api;

import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.receipt.Bundle;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.values.ValueProof;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Bounds the transitions of a response, since the chain of epochs only grows. An abridged list is a
 * page of the first transitions, and the last one. The client fetches those in between.
 */
public final class TransitionPages {
  /** A client sends this header, with any value, if it accepts abridged lists. */
  public static final String REQUEST_HEADER = "Cirrane-Abridge-Transitions";

  /** A change takes at most about 1 KB and 22 tokens of JSON. */
  public static final int MAX_CHANGES_PER_PAGE = 2 * EpochTransition.MAX_CHANGE_COUNT;

  /** What a closing head takes, in changes. */
  private static final int CHANGES_PER_HEAD = 4;

  private TransitionPages() {}

  /** Returns a copy. It reads only the page, the next transition and the last, each once. */
  public static List<EpochTransition> abridgeList(List<EpochTransition> transitions) {
    List<EpochTransition> page = new ArrayList<>();
    int changeCount = 0;
    while (page.size() < transitions.size() - 1) {
      EpochTransition next = transitions.get(page.size());
      changeCount += CHANGES_PER_HEAD + next.changes().size();
      if (changeCount > MAX_CHANGES_PER_PAGE) {
        break;
      }
      page.add(next);
    }
    if (!transitions.isEmpty()) {
      page.add(transitions.getLast());
    }
    return page;
  }

  public static boolean isAbridged(List<EpochTransition> transitions) {
    return transitions.size() > 1
        && getClosedEpoch(transitions.getLast())
            > getClosedEpoch(transitions.get(transitions.size() - 2)) + 1;
  }

  public static long getClosedEpoch(EpochTransition transition) {
    return transition.closingHead().header().epoch();
  }

  /** Returns {@code response} with {@code edit} applied to its transitions, if it has any. */
  public static Object editTransitions(Object response, UnaryOperator<List<EpochTransition>> edit) {
    return switch (response) {
      case Receipt receipt -> receipt.withTransitions(edit.apply(receipt.transitions()));
      case Bundle bundle -> bundle.withTransitions(edit.apply(bundle.transitions()));
      case HeadResponse(var size, var root, var epoch, var head, var transitions) ->
          new HeadResponse(size, root, epoch, head, edit.apply(transitions));
      case EpochResponse(var quorum, var weight, var snapshot, var transitions) ->
          new EpochResponse(quorum, weight, snapshot, edit.apply(transitions));
      case EntryList(var entries, var nextIndex, HeadProof(var head, var transitions), _) ->
          new EntryList(entries, nextIndex, new HeadProof(head, edit.apply(transitions)));
      case ValueResponse(var value, var version, var index, var receipt) ->
          new ValueResponse(value, version, index, (Receipt) editTransitions(receipt, edit));
      case TallyResponse(var tally, var receipt, var open, var late, var heights, var height) ->
          new TallyResponse(
              tally,
              receipt == null ? null : (Receipt) editTransitions(receipt, edit),
              open == null ? null : open.withTransitions(edit.apply(open.transitions())),
              late,
              heights,
              height);
      case ValueProof proof -> proof.withTransitions(edit.apply(proof.transitions()));
      case ScheduleProofs(var proofs) ->
          new ScheduleProofs(
              proofs.stream()
                  .map(
                      proof ->
                          proof.transitions().isEmpty()
                              ? proof
                              : (ValueProof) editTransitions(proof, edit))
                  .toList());
      default -> response;
    };
  }
}
