package coop.cirrane.simulation.invariant;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.simulation.invariant.Violation.Kind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The opened proposals, their outcomes, and the rules of a count, restated without the ledger's
 * code.
 */
final class TallyInvariant {

  private record Ballot(String nodeId, Digest proposalId, Choice choice) {}

  private final SignatureScheme scheme;
  private final Predicate<String> isFaulty;
  private final Set<Ballot> policyBallots = new HashSet<>();

  private final Map<Digest, Entry> decisions = new HashMap<>();
  private final Set<Digest> openedIds = new HashSet<>();

  private final SetMultimap<Digest, String> voterIdsByProposal = HashMultimap.create();

  /** The signers of two conflicting records in the chain. */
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

  /** Takes a block of rules versions 1 to 3, whose ballots no running node has cast. */
  void addReleasedBlock(Epoch epoch, ExecutedBlock executed) {
    executed.block().listProposals().forEach(proposal -> openProposal(epoch, proposal));
    for (Entry entry : executed.entries()) {
      if (entry.content() instanceof Entry.Decision decision) {
        addDecision(epoch, entry, decision);
      }
    }
  }

  void addDecision(Epoch epoch, Entry entry, Entry.Decision decision) {
    check(
        entry.epoch() == epoch.number() && decisions.put(decision.proposalId(), entry) == null,
        "a second outcome or another epoch",
        entry);
  }

  void openProposal(Epoch epoch, SignedProposal proposal) {
    check(openedIds.add(proposal.id()), "opened again", proposal);
    check(
        proposal.verify(scheme, epoch.genesis().ledgerId()),
        "opened without a valid signature",
        proposal);
  }

  void addBallot(String nodeId, Digest proposalId, Choice choice) {
    Ballot ballot = new Ballot(nodeId, proposalId, choice);
    check(
        policyBallots.contains(ballot) || isFaulty.test(nodeId),
        "not a choice of the node's policy",
        ballot);
    voterIdsByProposal.put(proposalId, nodeId);
  }

  boolean verifyWithdrawal(Epoch epoch, Withdrawal withdrawal) {
    return withdrawal.verify(scheme, epoch.genesis().ledgerId());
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
