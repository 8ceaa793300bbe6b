package coop.cirrane.simulation.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.ledger.Rejection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Signs and submits proposals. It submits one again only if the node refused it, dropped it or
 * crashed, so that retries do not hide a replica that loses an accepted proposal.
 */
public final class SimulatedClient {
  private static final long RETRY_INTERVAL_MS = 500;

  private final SimulatedCluster cluster;
  private final List<SignedProposal> proposals = new ArrayList<>();
  private int settledCount;
  private int reservedMemberIndex = -1;

  public SimulatedClient(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  public List<SignedProposal> getProposals() {
    return Collections.unmodifiableList(proposals);
  }

  /** Signs a proposal without submitting it. */
  public SignedProposal createProposal(String type, String key, String value, Duration lifetime) {
    int memberIndex = cluster.getRandom().nextInt(SimulatedCluster.MEMBER_COUNT);
    return createProposal(
        memberIndex == reservedMemberIndex
            ? (memberIndex + 1) % SimulatedCluster.MEMBER_COUNT
            : memberIndex,
        List.of(new KeyChange(type, key, value)),
        "",
        lifetime);
  }

  public SignedProposal createProposal(
      int memberIndex, List<KeyChange> changes, String rationale, Duration lifetime) {
    Ed25519Signer memberKey = cluster.getMemberKey(memberIndex);
    return SignedProposal.sign(
        cluster.getGenesis().ledgerId(),
        new Proposal(
            SimulatedCluster.formatMemberId(memberIndex),
            memberKey.getPublicKey(),
            changes,
            rationale,
            OptionalLong.empty(),
            cluster.getWallTimeMs() + lifetime.toMillis(),
            cluster.getRandom().nextLong()),
        memberKey);
  }

  /** Keeps the member from being drawn as a proposer. */
  public void reserveMember(int memberIndex) {
    reservedMemberIndex = memberIndex;
  }

  public SignedProposal submit(String type, String key, String value, Duration lifetime) {
    return submit(createProposal(type, key, value, lifetime));
  }

  public SignedProposal submit(SignedProposal proposal) {
    proposals.add(proposal);
    submitToRandomNode(proposal);
    return proposal;
  }

  /** Submits a proposal that has no effect on the snapshot. */
  public SignedProposal submit(String type, Duration lifetime) {
    return submit(type, "key-" + cluster.getRandom().nextInt(16), "1", lifetime);
  }

  public SignedProposal submitWeightChange(SimulatedNode node, int weight, Duration lifetime) {
    return submit(ProposalType.WEIGHT_CHANGE, node.getId(), Integer.toString(weight), lifetime);
  }

  /** Proposes to add {@code node}, or to replace the node that has its ID. */
  public SignedProposal submitNode(SimulatedNode node, int weight, Duration lifetime) {
    NodeInfo info = cluster.describeNode(node, weight);
    ObjectNode fields = Json.MAPPER.valueToTree(info);
    boolean isNew = cluster.getInvariants().getEpoch().snapshot().indexOf(node.getId()) < 0;
    if (!isNew) {
      fields.remove(List.of("node_id", "member_id", "weight"));
    }
    String value =
        "{\"action\": \"%s\", \"node\": %s}".formatted(isNew ? "add_node" : "update_node", fields);
    return submit(ProposalType.MEMBERSHIP_CHANGE, node.getId(), value, lifetime);
  }

  public void withdraw(SignedProposal proposal, SimulatedNode node) {
    node.execute(replica -> replica.submitWithdrawal(signWithdrawal(proposal)));
  }

  public Withdrawal signWithdrawal(SignedProposal proposal) {
    Ed25519Signer memberKey =
        IntStream.range(0, SimulatedCluster.MEMBER_COUNT)
            .mapToObj(cluster::getMemberKey)
            .filter(key -> key.getPublicKey().equals(proposal.proposal().memberKey()))
            .findFirst()
            .orElseThrow();
    return Withdrawal.sign(cluster.getGenesis().ledgerId(), proposal.id(), memberKey);
  }

  public Optional<Outcome> findOutcome(SignedProposal proposal) {
    return cluster
        .getInvariants()
        .findDecision(proposal.id())
        .map(entry -> ((Entry.Decision) entry.content()).outcome());
  }

  public Outcome waitForOutcome(SignedProposal proposal, Duration timeout) {
    cluster.runUntil(
        proposal + " has an outcome", timeout, () -> findOutcome(proposal).isPresent());
    return findOutcome(proposal).orElseThrow();
  }

  /** Runs until each proposal has an outcome, or has passed its deadline without being opened. */
  public void waitUntilSettled(Duration timeout) {
    cluster.runUntil(
        "all proposals are settled",
        timeout,
        () -> {
          while (settledCount < proposals.size() && isSettled(proposals.get(settledCount))) {
            settledCount++;
          }
          return settledCount == proposals.size()
              && cluster.getInvariants().countOpenProposals() == 0;
        });
  }

  private boolean isSettled(SignedProposal proposal) {
    return cluster.getInvariants().isOpened(proposal.id())
        ? findOutcome(proposal).isPresent()
        : isPastDeadline(proposal);
  }

  private boolean isPastDeadline(SignedProposal proposal) {
    return cluster.getWallTimeMs() > proposal.proposal().deadlineMs();
  }

  private void submitToRandomNode(SignedProposal proposal) {
    List<SimulatedNode> nodes = cluster.getActiveNodes();
    if (nodes.isEmpty()) {
      scheduleRetry(proposal, () -> true);
      return;
    }
    SimulatedNode node = nodes.get(cluster.getRandom().nextInt(nodes.size()));
    SimulatedProcess process = node.getProcess();
    List<Rejection> rejections = new ArrayList<>();
    node.execute(
        replica -> {
          replica.submitProposal(proposal).ifPresent(rejections::add);
          cluster
              .getTrace()
              .log(
                  node,
                  () ->
                      "is offered "
                          + proposal
                          + " of types "
                          + proposal.proposal().types()
                          + " "
                          + rejections);
        });
    scheduleRetry(
        proposal,
        () ->
            !rejections.isEmpty()
                || !node.isStarted()
                || !node.getProcess().equals(process)
                || process.hasDropped(proposal.id()));
  }

  private void scheduleRetry(SignedProposal proposal, BooleanSupplier needsRetry) {
    cluster
        .getEvents()
        .schedule(
            RETRY_INTERVAL_MS,
            () -> {
              if (cluster.getInvariants().isOpened(proposal.id()) || isPastDeadline(proposal)) {
                return;
              }
              if (needsRetry.getAsBoolean()) {
                submitToRandomNode(proposal);
              } else {
                scheduleRetry(proposal, needsRetry);
              }
            });
  }
}
