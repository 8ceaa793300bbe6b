package coop.cirrane.simulation.invariant;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.simulation.invariant.Violation.Kind;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Recounts the chain's ballots without the ledger's code: every proposal has one outcome, which the
 * ballots signed under that epoch's snapshot justify, in the first block that holds enough of them.
 */
final class TallyInvariant {
  /** {@code choices} is indexed by position and then by node index. */
  private record OpenBatch(List<SignedProposal> proposals, Choice[][] choices) {}

  private record Ballot(String nodeId, Digest proposalId, Choice choice) {}

  private final SignatureScheme scheme;
  private final Predicate<String> isFaulty;
  private final Set<Ballot> policyBallots = new HashSet<>();
  private final Map<Digest, OpenBatch> batches = new HashMap<>();
  private final Map<Digest, Entry> decisions = new HashMap<>();
  private final Set<Digest> openedIds = new HashSet<>();
  private final Set<Digest> openedIdsInEpoch = new HashSet<>();
  private final SetMultimap<Digest, String> voterIdsByProposal = HashMultimap.create();

  /** The signers of two conflicting sheets or leaves in the chain. */
  final Set<OffenseObserver.Offense> conflicts = new LinkedHashSet<>();

  TallyInvariant(SignatureScheme scheme, Predicate<String> isFaulty) {
    this.scheme = scheme;
    this.isFaulty = isFaulty;
  }

  void addPolicyChoice(String nodeId, Digest proposalId, Choice choice) {
    policyBallots.add(new Ballot(nodeId, proposalId, choice));
  }

  Optional<Entry> findDecision(Digest proposalId) {
    return Optional.ofNullable(decisions.get(proposalId));
  }

  boolean isBallotRecorded(String nodeId, Digest proposalId) {
    return voterIdsByProposal.containsEntry(proposalId, nodeId);
  }

  boolean verifyRecord(Epoch epoch, RangeRecord record) {
    return RangeRecord.verifyAll(scheme, epoch, List.of(record));
  }

  boolean isOpened(Digest proposalId) {
    return openedIds.contains(proposalId);
  }

  int countOpenProposals() {
    return openedIds.size() - decisions.size();
  }

  void addBlock(Epoch epoch, ExecutedBlock executed) {
    BlockBody body = executed.block().hasParts() ? BlockBody.EMPTY : executed.block().getBody();
    executed.openedBatch().ifPresent(batch -> openBatch(epoch, batch));
    body.ballots().forEach(ballots -> addBallots(epoch, ballots));
    body.ballotSets().forEach(set -> addSet(epoch, set));
    body.lateBallots().forEach(record -> addLateBallots(epoch, record));
    for (Entry entry : executed.entries()) {
      if (entry.content() instanceof Entry.Decision decision) {
        addDecision(epoch, entry, decision);
        checkDecision(epoch, executed.block(), decision);
      }
    }
    executed
        .addedBallots()
        .forEach(added -> checkUndecided(epoch, batches.get(added.openingHash())));
    if (executed.block().header().closesEpoch()) {
      closeEpoch(executed.state().epoch().snapshot());
    }
  }

  void addDecision(Epoch epoch, Entry entry, Entry.Decision decision) {
    check(
        entry.epoch() == epoch.number() && decisions.put(decision.proposalId(), entry) == null,
        "a second outcome or another epoch",
        entry);
  }

  private void openBatch(Epoch epoch, Batch batch) {
    if (epoch.isVersion1()) {
      batches.values().removeIf(old -> !Collections.disjoint(old.proposals(), batch.proposals()));
    }
    batch.proposals().forEach(proposal -> openProposal(epoch, proposal));
    batches.put(batch.openingHash(), createBatch(List.copyOf(batch.proposals()), epoch.snapshot()));
  }

  void openProposal(Epoch epoch, SignedProposal proposal) {
    check(
        openedIdsInEpoch.add(proposal.id()) && !decisions.containsKey(proposal.id()),
        "opened again",
        proposal);
    check(
        proposal.verify(scheme, epoch.genesis().ledgerId()),
        "opened without a valid signature",
        proposal);
    openedIds.add(proposal.id());
  }

  private void addBallots(Epoch epoch, BatchBallots ballots) {
    OpenBatch batch = batches.get(ballots.openingHash());
    check(batch != null, "ballots for a batch that is not open", ballots.openingHash());
    for (BallotRecord record : ballots.records()) {
      check(
          record.verify(scheme, epoch, ballots.openingHash()),
          "not signed under this epoch's snapshot",
          record);
      record
          .attestation()
          .streamSigners()
          .forEach(nodeIndex -> addChoices(epoch, batch, nodeIndex, record.choices()));
    }
  }

  /** Counts a leaf even if its batch has closed, which cannot change a decision any more. */
  private void addSet(Epoch epoch, BallotSet set) {
    check(set.verify(scheme, epoch), "not signed under this epoch's snapshot", set);
    for (BallotLeaf leaf : set.leaves()) {
      OpenBatch batch = batches.get(leaf.openingHash());
      if (batch != null && leaf.choices().getEndPosition() <= batch.choices().length) {
        addChoices(
            epoch, batch, set.signerIndex(), leaf.choices().toVector(batch.choices().length));
      }
    }
  }

  private void addChoices(Epoch epoch, OpenBatch batch, int nodeIndex, ChoiceVector choices) {
    for (int position = 0; position < batch.choices().length; position++) {
      if (batch.choices()[position][nodeIndex] == Choice.BLANK) {
        Ballot ballot =
            new Ballot(
                epoch.snapshot().getNode(nodeIndex).nodeId(),
                batch.proposals().get(position).id(),
                choices.get(position));
        addBallot(ballot);
        batch.choices()[position][nodeIndex] = ballot.choice();
      } else if (choices.get(position) != Choice.BLANK
          && choices.get(position) != batch.choices()[position][nodeIndex]) {
        conflicts.add(
            new OffenseObserver.Offense(
                epoch.snapshot().getNode(nodeIndex).nodeId(),
                epoch.number(),
                OffenseKind.CONFLICTING_BALLOTS));
      }
    }
  }

  private void addLateBallots(Epoch epoch, LateBallots record) {
    check(record.verify(scheme, epoch), "not signed under this epoch's snapshot", record);
    String nodeId = epoch.snapshot().getNode(record.signerIndex()).nodeId();
    record.items().forEach(item -> addBallot(new Ballot(nodeId, item.proposalId(), item.choice())));
  }

  void addBallot(String nodeId, Digest proposalId, Choice choice) {
    addBallot(new Ballot(nodeId, proposalId, choice));
  }

  private void addBallot(Ballot ballot) {
    if (ballot.choice() != Choice.BLANK) {
      check(
          policyBallots.contains(ballot) || isFaulty.test(ballot.nodeId()),
          "not a choice of the node's policy",
          ballot);
      voterIdsByProposal.put(ballot.proposalId(), ballot.nodeId());
    }
  }

  private void checkDecision(Epoch epoch, Block block, Entry.Decision decision) {
    OpenBatch batch = batches.get(decision.openingHash());
    check(batch != null, "decided in a batch that is not open", decision);
    SignedProposal signed = batch.proposals().get(decision.position());
    Choice[] column = batch.choices()[decision.position()];
    checkColumn(epoch, signed, column, decision);
    checkOutcome(epoch, block, signed, column, decision);
  }

  static void checkColumn(
      Epoch epoch, SignedProposal signed, Choice[] column, Entry.Decision decision) {
    check(
        signed.id().equals(decision.proposalId())
            && decision.yesWeight() == sumWeight(epoch, column, Choice.YES)
            && decision.noWeight() == sumWeight(epoch, column, Choice.NO)
            && decision.abstainWeight() == sumWeight(epoch, column, Choice.ABSTAIN)
            && decision
                .ballotsHash()
                .equals(
                    Entry.Decision.hashBallots(
                        ChoiceVector.create(column.length, index -> column[index]))),
        "differs from the recorded ballots",
        decision);
  }

  private void checkOutcome(
      Epoch epoch, Block block, SignedProposal signed, Choice[] column, Entry.Decision decision) {
    Proposal proposal = signed.proposal();
    boolean isJustified =
        switch (decision.outcome()) {
          case PASSED, SUPERSEDED -> isApproved(epoch, proposal, column);
          case REJECTED -> isRejected(epoch, proposal, column);
          case EXPIRED -> block.header().timestampMs() > proposal.deadlineMs();
          case WITHDRAWN ->
              block.getBody().withdrawals().stream()
                  .anyMatch(
                      withdrawal ->
                          withdrawal.proposalId().equals(signed.id())
                              && withdrawal
                                  .memberKey()
                                  .equals(
                                      epoch
                                          .snapshot()
                                          .findMember(proposal.memberId())
                                          .orElseThrow()
                                          .key())
                              && withdrawal.verify(scheme, epoch.genesis().ledgerId()));
        };
    check(isJustified, "not justified by the chain", decision);
  }

  private void checkUndecided(Epoch epoch, OpenBatch batch) {
    for (int position = 0; position < batch.choices().length; position++) {
      SignedProposal signed = batch.proposals().get(position);
      Choice[] column = batch.choices()[position];
      check(
          decisions.containsKey(signed.id())
              || !(isApproved(epoch, signed.proposal(), column)
                  || isRejected(epoch, signed.proposal(), column)),
          "has enough ballots but no outcome",
          signed);
    }
  }

  private void closeEpoch(Snapshot next) {

    if (next.rulesVersion() == RulesVersion.FIRST) {
      openedIdsInEpoch.clear();
    }
    // An upgrade also carries the batches that version 1 had yet to copy.

    batches.replaceAll((_, batch) -> createBatch(batch.proposals(), next));
  }

  private static OpenBatch createBatch(List<SignedProposal> proposals, Snapshot snapshot) {
    Choice[][] choices = new Choice[proposals.size()][snapshot.nodeCount()];
    Arrays.stream(choices).forEach(column -> Arrays.fill(column, Choice.BLANK));
    return new OpenBatch(proposals, choices);
  }

  static boolean isApproved(Epoch epoch, Proposal proposal, Choice[] column) {
    return reachesThreshold(epoch, proposal, sumWeight(epoch, column, Choice.YES));
  }

  static boolean isRejected(Epoch epoch, Proposal proposal, Choice[] column) {
    return !reachesThreshold(
        epoch,
        proposal,
        sumWeight(epoch, column, Choice.YES) + sumWeight(epoch, column, Choice.BLANK));
  }

  private static boolean reachesThreshold(Epoch epoch, Proposal proposal, long weight) {
    return 100 * weight
        >= proposal.changes().stream()
                .mapToInt(change -> epoch.findType(change.type()).orElseThrow().thresholdPercent())
                .max()
                .orElseThrow()
            * epoch.snapshot().totalWeight();
  }

  private static long sumWeight(Epoch epoch, Choice[] column, Choice choice) {
    long weight = 0;
    for (int index = 0; index < column.length; index++) {
      weight += column[index] == choice ? epoch.snapshot().getWeight(index) : 0;
    }
    return weight;
  }

  static void check(boolean condition, String description, Object subject) {
    Violation.check(condition, Kind.WRONG_OUTCOME, "%s: %s", description, subject);
  }
}
