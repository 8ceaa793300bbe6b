package coop.cirrane.faults.checker;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.faults.history.Answer;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.ExpectedChoices;
import coop.cirrane.faults.history.History;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Replays the weights from the genesis and the passed decisions, and recounts every outcome. It
 * requires that honest nodes follow the devnet policy.
 */
record WeightCheck(History history, FinalLedger ledger, Violations violations) {
  void checkAll(Map<Digest, Head> heads) {
    checkEpochs();
    Map<Digest, Event.RecordedBallots> ballotsByProposal = new HashMap<>();
    history
        .listEvents(Event.RecordedBallots.class)
        .forEach(ballots -> ballotsByProposal.put(ballots.proposalId(), ballots));
    ledger.items.forEach(item -> checkThreshold(item, ballotsByProposal));
    Set<String> faultyIds = history.computeFaultyIds();
    Map<Digest, Long> submitTimesNs = history.computeSubmitTimesNs();
    List<Event.Outage> outages = history.listEvents(Event.Outage.class);
    var expectedChoices = new ExpectedChoices(ledger.genesis);
    history.forEachAnswer(
        Answer.Decided.class,
        (reply, decided) -> {
          if (!ledger.hasEntry(decided.ledgerIndex(), decided.entryHash())) {
            return; // ChainCheck reports it.
          }
          checkBallots(
              decided, faultyIds, expectedChoices, ballotsByProposal.get(decided.proposalId()));
          long submitTimeNs = submitTimesNs.getOrDefault(decided.proposalId(), Long.MIN_VALUE);
          for (Event.Outage outage : outages) {
            if (outage.startNs() < submitTimeNs && reply.endNs() < outage.endNs()) {
              checkAbsence(outage, decided, requireNonNull(heads.get(decided.headId())));
            }
          }
        });
  }

  private void checkEpochs() {
    long epochNumber = 0;
    Map<String, Integer> weights = getWeights(ledger.genesis.snapshot());
    Map<String, Integer> thresholds = getThresholds(ledger.epochs.getFirst());
    for (Event.FinalEntry item : ledger.items) {
      Entry entry = item.entry();
      violations.check(
          entry.epoch() == epochNumber,
          Promise.WEIGHTS_BY_DECISION,
          "entry %s names epoch %s, expected %s",
          entry.index(),
          entry.epoch(),
          epochNumber);
      if (entry.content() instanceof Entry.Decision decision
          && decision.outcome() == Outcome.PASSED
          && item.proposal() != null) {
        item.proposal().changes().forEach(change -> applyChange(change, weights, thresholds));
      } else if (entry.content() instanceof Entry.EpochChange(Digest nextHash)) {
        epochNumber++;
        checkThresholds(epochNumber, thresholds);
        violations.check(
            ledger
                .findEpoch(epochNumber)
                .map(Epoch::snapshot)
                .filter(next -> next.hash().equals(nextHash) && getWeights(next).equals(weights))
                .isPresent(),
            Promise.WEIGHTS_BY_DECISION,
            "the weights of epoch %s are not those that the decisions give",
            epochNumber);
      }
    }
    violations.check(
        ledger.epochs.size() == epochNumber + 1
            && getWeights(ledger.epochs.getLast().snapshot()).equals(weights),
        Promise.WEIGHTS_BY_DECISION,
        "the last epoch's weights are not those that the decisions give");
  }

  private void checkThresholds(long epochNumber, Map<String, Integer> thresholds) {
    ledger
        .findEpoch(epochNumber)
        .ifPresent(
            epoch -> {
              if (!epoch.isVersion1()) {
                // The upgrade to rules version 2 adds this type.
                thresholds.putIfAbsent(
                    ProposalType.CHARTER_CHANGE, Collections.max(thresholds.values()));
              }
              violations.check(
                  getThresholds(epoch).equals(thresholds),
                  Promise.WEIGHTS_BY_DECISION,
                  "the thresholds of epoch %s are not those that the decisions give",
                  epochNumber);
            });
  }

  private static Map<String, Integer> getThresholds(Epoch epoch) {
    return new HashMap<>(
        epoch.types().stream()
            .collect(Collectors.toMap(ProposalType::name, ProposalType::thresholdPercent)));
  }

  private static Map<String, Integer> getWeights(Snapshot snapshot) {
    return new HashMap<>(
        snapshot.nodes().stream().collect(Collectors.toMap(NodeInfo::nodeId, NodeInfo::weight)));
  }

  private static void applyChange(
      KeyChange change, Map<String, Integer> weights, Map<String, Integer> thresholds) {
    switch (change.type()) {
      case ProposalType.WEIGHT_CHANGE ->
          weights.put(change.key(), Json.parse(change.value(), Integer.class));
      case ProposalType.CHARTER_CHANGE -> {
        JsonNode percent = Json.parse(change.value(), JsonNode.class).path("threshold_percent");
        if (percent.isInt()) {
          thresholds.put(change.key(), percent.intValue());
          thresholds.put(ProposalType.CHARTER_CHANGE, Collections.max(thresholds.values()));
        }
      }
      case ProposalType.NODE_BAN -> weights.remove(change.key());
      case ProposalType.MEMBERSHIP_CHANGE -> {
        JsonNode value = Json.parse(change.value(), JsonNode.class);
        switch (value.path("action").asText()) {
          case "add_node" -> weights.put(change.key(), value.at("/node/weight").intValue());
          case "remove_node" -> weights.remove(change.key());
          default -> {}
        }
      }
      default -> {}
    }
  }

  private void checkThreshold(
      Event.FinalEntry item, Map<Digest, Event.RecordedBallots> ballotsByProposal) {
    Optional<Epoch> epoch = ledger.findEpoch(ledger.getWeightEpoch(item));
    Proposal proposal = item.proposal();
    if (!(item.entry().content() instanceof Entry.Decision decision)
        || proposal == null
        || epoch.isEmpty()) {
      return;
    }
    long totalWeight = epoch.get().snapshot().totalWeight();
    long scaledThreshold =
        totalWeight
            * proposal.changes().stream()
                .mapToInt(
                    change -> epoch.get().findType(change.type()).orElseThrow().thresholdPercent())
                .max()
                .orElseThrow();
    boolean isApproved = 100 * decision.yesWeight() >= scaledThreshold;
    boolean isRejected =
        100 * (totalWeight - decision.noWeight() - decision.abstainWeight()) < scaledThreshold;
    boolean isJustified =
        switch (decision.outcome()) {
          case PASSED, SUPERSEDED -> isApproved;
          case REJECTED -> isRejected;
          case EXPIRED ->
              item.entry().timestampMs() > proposal.deadlineMs() && !isApproved && !isRejected;
          case WITHDRAWN -> false; // The recorder withdraws nothing.
        };
    if (isAfterDeadline(item)) {
      Snapshot snapshot = epoch.get().snapshot();
      String choices = listTimelyChoices(snapshot, ballotsByProposal.get(decision.proposalId()));
      isJustified &=
          sumWeights(snapshot, choices, 'y') == decision.yesWeight()
              && sumWeights(snapshot, choices, 'n') == decision.noWeight()
              && sumWeights(snapshot, choices, 'a') == decision.abstainWeight();
    }
    violations.check(
        isJustified,
        Promise.THRESHOLDS_MET,
        "the outcome is not justified at total weight %s: %s",
        totalWeight,
        item);
  }

  /** Such an entry must count exactly the ballots that were valid at the deadline. */
  private static boolean isAfterDeadline(Event.FinalEntry item) {
    return item.entry().content() instanceof Entry.Decision decision
        && decision.count().isPresent()
        && item.proposal() != null
        && item.entry().timestampMs() > item.proposal().deadlineMs();
  }

  /** Returns one character per node index. */
  private static String listTimelyChoices(
      Snapshot snapshot, Event.@Nullable RecordedBallots ballots) {
    StringBuilder choices = new StringBuilder();
    for (int index = 0; index < snapshot.nodeCount(); index++) {
      choices.append(ballots == null ? '-' : ballots.getSymbol(snapshot.getVoterNumber(index)));
    }
    return choices.toString();
  }

  private static long sumWeights(Snapshot snapshot, String choices, char symbol) {
    return IntStream.range(0, snapshot.nodeCount())
        .filter(index -> choices.charAt(index) == symbol)
        .mapToLong(snapshot::getWeight)
        .sum();
  }

  private void checkBallots(
      Answer.Decided decided,
      Set<String> faultyIds,
      ExpectedChoices expectedChoices,
      Event.@Nullable RecordedBallots ballots) {
    Event.FinalEntry item = ledger.getItem(decided.ledgerIndex());
    Snapshot snapshot =
        ledger.findEpoch(ledger.getWeightEpoch(item)).map(Epoch::snapshot).orElse(null);
    if (!(item.entry().content() instanceof Entry.Decision decision)
        || item.proposal() == null
        || snapshot == null) {
      return;
    }
    long yesWeight = 0;
    long noWeight = 0;
    for (int index = 0;
        index < Math.min(snapshot.nodeCount(), decided.choices().length());
        index++) {
      NodeInfo node = snapshot.getNode(index);
      char choice = decided.choices().charAt(index);
      yesWeight += choice == 'y' ? node.weight() : 0;
      noWeight += choice == 'n' ? node.weight() : 0;
      violations.check(
          expectedChoices.isPossible(choice, node, decided.proposalId(), item.proposal())
              || faultyIds.contains(node.nodeId()),
          Promise.THRESHOLDS_MET,
          "%s counts a ballot that %s did not cast",
          decided,
          node.nodeId());
    }
    violations.check(
        !isAfterDeadline(item) || decided.choices().equals(listTimelyChoices(snapshot, ballots)),
        Promise.THRESHOLDS_MET,
        "%s does not count the ballots that were valid at the deadline: %s",
        decided,
        String.valueOf(ballots));
    violations.check(
        decided.choices().length() == snapshot.nodeCount()
            && yesWeight == decision.yesWeight()
            && noWeight == decision.noWeight(),
        Promise.THRESHOLDS_MET,
        "under the weights of epoch %s, the ballots of %s do not give %s",
        snapshot.epoch(),
        decided,
        decision);
  }

  /** A node that was down from the submission to the receipt can have added no weight. */
  private void checkAbsence(Event.Outage outage, Answer.Decided decided, Head head) {
    int voterIndex =
        getNodeIndex(ledger.getWeightEpoch(ledger.getItem(decided.ledgerIndex())), outage.nodeId());
    int signerIndex = getNodeIndex(head.header().epoch(), outage.nodeId());
    violations.check(
        (voterIndex < 0 || decided.choices().startsWith("-", voterIndex))
            && (signerIndex < 0 || !head.signers().contains(signerIndex)),
        Promise.THRESHOLDS_MET,
        "%s counts the weight of a node during %s",
        decided,
        outage);
  }

  private int getNodeIndex(long epochNumber, String nodeId) {
    return ledger.findEpoch(epochNumber).map(epoch -> epoch.snapshot().indexOf(nodeId)).orElse(-1);
  }
}
