package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.NumberedWithdrawal;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedKeys;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node holds withdrawals or evidence that have reached no leader. */
class OutboxTest extends ClusterTest {
  private static final String UNDECIDED_KEY = "undecided";

  private SimulatedNode holder;

  @BeforeEach
  void startCluster() {
    start(
        createOptions(1, 7)
            .setBehavior(0, SCRIPTED)
            .setVotePattern(
                (_, proposal) ->
                    proposal.proposal().key().equals(UNDECIDED_KEY) ? Choice.BLANK : Choice.YES));
    rotateLeaderUntil(SimulatedNode::isHonest);
    holder = getFollowers().getLast();
  }

  @Test
  void aWithdrawalUnderANewMemberKeyReplacesOneUnderTheOldKey() {
    List<SignedProposal> proposals = openProposals(0, 1_500);
    dropSubmissionsOfHolder();
    proposals.forEach(proposal -> client.withdraw(proposal, holder));
    Ed25519Signer newKey = SimulatedKeys.derive(cluster.getScheme(), "new key").ed25519();
    submitToLeader(
        client.createProposal(
            ProposalType.MEMBERSHIP_CHANGE,
            SimulatedCluster.formatMemberId(0),
            "{\"action\":\"update_member\",\"key\":\"" + newKey.getPublicKey() + "\"}",
            LIFETIME));
    runUntilEpoch(1);
    cluster.advanceTime(Duration.ofMillis(300));
    cluster.getNetwork().heal();
    Withdrawal withdrawal =
        Withdrawal.sign(cluster.getGenesis().ledgerId(), proposals.getLast().id(), newKey);
    holder.execute(replica -> assertEquals(Optional.empty(), replica.submitWithdrawal(withdrawal)));
    assertOutcome(Outcome.WITHDRAWN, proposals.getLast());
  }

  @Test
  void withdrawalsAndEvidenceOutlastARotationOfTheirHoldersKeys() {
    SignedProposal proposal = openProposals(0, 1).getFirst();
    dropSubmissionsOfHolder();
    client.withdraw(proposal, holder);
    Adversary adversary = new Adversary(cluster.getNode(0).getProcess());
    long view = holder.getStatus().view();
    for (int count = 0; count < 2; count++) {
      adversary
          .process()
          .transmit(
              List.of(holder.getId()),
              adversary.signVote(new Statement(VoteKind.NOTARIZE, view, adversary.drawDigest())));
    }
    advanceSeconds(1);
    client.submitNode(
        cluster.addNode(
            holder.getId(),
            SimulatedKeys.derive(cluster.getScheme(), "successor"),
            Behavior.HONEST),
        10,
        LIFETIME);
    cluster.runUntil(
        "the old key has no vote",
        TIMEOUT,
        () -> holder.getStatus().phase() == ReplicaStatus.Phase.OBSERVING);
    cluster.getNetwork().heal();
    advanceSeconds(10);
    assertEquals(
        List.of(Optional.of(Outcome.WITHDRAWN), 1),
        List.of(client.findOutcome(proposal), cluster.getInvariants().getOffenses().size()));
  }

  @Test
  void membersTakeTurnsInAResendOfWithdrawals() {
    List<SignedProposal> backlog = openProposals(0, 1_000);
    SignedProposal proposal = openProposals(1, 1).getFirst();
    dropSubmissionsOfHolder();
    backlog.forEach(each -> client.withdraw(each, holder));
    client.withdraw(proposal, holder);
    cluster.advanceTime(Duration.ofMillis(300));
    cluster.getNetwork().heal();

    assertOutcome(Outcome.WITHDRAWN, proposal);
    backlog.forEach(each -> assertOutcome(Outcome.WITHDRAWN, each));
    // A block with one escalated withdrawal can precede the resend.
    List<NumberedWithdrawal> firstResend =
        cluster.getInvariants().getBlocks().stream()
            .flatMap(block -> block.getParts().stream())
            .flatMap(
                part ->
                    part instanceof BodyPart.Withdrawals withdrawals
                        ? Stream.of(withdrawals.inputs())
                        : Stream.empty())
            .filter(withdrawals -> withdrawals.size() > 1)
            .findFirst()
            .orElseThrow();
    assertTrue(
        firstResend.stream()
            .anyMatch(each -> each.withdrawal().proposalId().equals(proposal.id())));
  }

  @Test
  void oneMembersWithdrawalsLeaveCapacityForAnother() {
    List<SignedProposal> backlog = new ArrayList<>();
    for (int count = 0; count < 5; count++) {
      backlog.addAll(openProposals(0, 819));
    }
    List<SignedProposal> others = openProposals(1, 2);
    List<Optional<Rejection.Code>> codes = new ArrayList<>();
    holder.execute(
        replica -> {
          backlog.forEach(each -> replica.submitWithdrawal(client.signWithdrawal(each)));
          for (SignedProposal repeated : List.of(backlog.get(2_047), backlog.get(2_048))) {
            codes.add(
                replica.submitWithdrawal(client.signWithdrawal(repeated)).map(Rejection::code));
          }
          for (SignedProposal other : others) {
            codes.add(replica.submitWithdrawal(client.signWithdrawal(other)).map(Rejection::code));
          }
        });
    cluster.runUntil("the node has answered", TIMEOUT, () -> !codes.isEmpty());

    assertEquals(
        List.of(
            Optional.empty(),
            Optional.of(Rejection.Code.OVERLOADED),
            Optional.empty(),
            Optional.empty()),
        codes);
  }

  private List<SignedProposal> openProposals(int memberIndex, int count) {
    List<SignedProposal> proposals =
        Stream.generate(
                () ->
                    client.createProposal(
                        memberIndex,
                        List.of(new KeyChange(ProposalType.DISPATCH_RULE, UNDECIDED_KEY, "1")),
                        "",
                        LIFETIME))
            .limit(count)
            .toList();
    proposals.forEach(this::submitToLeader);
    cluster.runUntil(
        "the proposals are open",
        TIMEOUT,
        () -> proposals.stream().allMatch(item -> cluster.getInvariants().isOpened(item.id())));
    advanceSeconds(1);
    return proposals;
  }

  private void submitToLeader(SignedProposal proposal) {
    cluster.getLeader().execute(replica -> replica.submitProposal(proposal));
  }

  private void dropSubmissionsOfHolder() {
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) ->
                !sender.equals(holder)
                    || !(message instanceof Message.InputSubmission
                        || message instanceof Message.InputEscalation
                        || message instanceof Message.ForwardedVotes));
  }
}
