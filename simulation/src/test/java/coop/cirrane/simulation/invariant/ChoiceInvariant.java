package coop.cirrane.simulation.invariant;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * An honest node signs the first choice that its process has accepted on a proposal, unless its
 * journal holds another, and the chain records each such choice. {@link PageInvariant} checks that
 * it counts once.
 */
final class ChoiceInvariant {
  /** One choice of a voter on the proposal at {@code number} of one branch. */
  record AcceptedChoice(
      int voterNumber, long number, Digest openingHash, SignedProposal proposal, Choice choice) {}

  private record Slot(int voterNumber, long number) {}

  private record SignedChoice(String nodeId, long number, Choice choice) {}

  private record CarriedKey(String nodeId, Digest openingHash, Digest proposalId) {}

  /** The choices of each running process, one per opening block that has the number. */
  private final Map<SimulatedNode, ListMultimap<Slot, AcceptedChoice>> choicesByNode =
      new HashMap<>();

  private final Set<SignedChoice> signedChoices = new HashSet<>();

  /** What the journals hold from before the upgrade. */
  private final Map<CarriedKey, Choice> carriedChoices = new HashMap<>();

  private ListMultimap<Slot, AcceptedChoice> getChoices(SimulatedNode node) {
    return choicesByNode.computeIfAbsent(node, _ -> LinkedListMultimap.create());
  }

  void addAcceptedChoice(SimulatedNode node, AcceptedChoice accepted) {
    List<AcceptedChoice> earlier =
        getChoices(node).get(new Slot(accepted.voterNumber, accepted.number));
    if (earlier.stream().noneMatch(each -> each.openingHash.equals(accepted.openingHash))) {
      earlier.add(accepted);
    }
  }

  void addCarriedChoice(String nodeId, Digest openingHash, Digest proposalId, Choice choice) {
    carriedChoices.put(new CarriedKey(nodeId, openingHash, proposalId), choice);
  }

  Optional<Choice> findCarriedChoice(String nodeId, Digest openingHash, Digest proposalId) {
    return Optional.ofNullable(carriedChoices.get(new CarriedKey(nodeId, openingHash, proposalId)));
  }

  void addSignedRecord(SimulatedNode node, RangeRecord record) {
    int voterNumber = ((VoterAttestation.Single) record.attestation()).voterNumber();
    record
        .choices()
        .toMap()
        .forEach(
            (number, choice) -> {
              List<AcceptedChoice> accepted = getChoices(node).get(new Slot(voterNumber, number));
              Violation.check(
                  !signedChoices.add(new SignedChoice(node.getId(), number, choice))
                      || accepted.isEmpty()
                      || accepted.stream()
                          .anyMatch(
                              each ->
                                  findCarriedChoice(
                                              node.getId(), each.openingHash, each.proposal.id())
                                          .orElse(each.choice)
                                      == choice),
                  Violation.Kind.CHANGED_CHOICE,
                  "%s signed %s on number %d, but had accepted %s",
                  node,
                  choice,
                  number,
                  accepted);
            });
  }

  /** A choice that is not journaled ends with its process, and the policy is asked again. */
  void onProcessEnded(SimulatedNode node) {
    choicesByNode.remove(node);
  }

  void onJournalLost(String nodeId) {
    carriedChoices.keySet().removeIf(key -> key.nodeId.equals(nodeId));
  }

  Collection<AcceptedChoice> listAcceptedChoices(SimulatedNode node) {
    return getChoices(node).values();
  }
}
