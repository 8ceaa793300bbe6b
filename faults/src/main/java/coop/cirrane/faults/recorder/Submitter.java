package coop.cirrane.faults.recorder;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.faults.history.Answer;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.HistoryWriter;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.testbed.devnet.Devnet;
import coop.cirrane.testbed.devnet.DevnetNode;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Submits proposals through the product's client, and records their receipts. Thread-safe. */
public final class Submitter implements AutoCloseable {
  /** Longer than any run, so that each proposal must be decided by its ballots. */
  static final Duration DEADLINE = Duration.ofHours(6);

  /** Marks the proposals that a node also gets directly, unknown to their client. */
  static final String RACE_KEY = "race";

  /** A refusal for a deadline rests on block time, which may be this far ahead. */
  private static final long MAX_BLOCK_TIME_LEAD_MS = 5_000;

  private static final int FAILOVER_NODE_COUNT = 8;

  private final HistoryWriter history;
  private final Digest ledgerId;
  private final List<MemberKey> keys = new ArrayList<>();
  private final Map<String, CirraneClient> clientsByMemberId = new HashMap<>();
  private final List<BiConsumer<Long, VerifiedReceipt>> listeners = new CopyOnWriteArrayList<>();
  private final Set<Digest> pendingIds = ConcurrentHashMap.newKeySet();

  /** Each member prefers its own nodes, and fails over to a few others. */
  Submitter(
      Devnet devnet,
      List<DevnetNode> nodes,
      ClientContext context,
      HistoryWriter history,
      RandomGenerator random)
      throws IOException {
    this.history = history;
    Genesis genesis = context.getVerifier().genesis();
    ledgerId = genesis.ledgerId();
    Map<URI, String> nodeIdsByUrl =
        nodes.stream().collect(Collectors.toMap(DevnetNode::apiUrl, DevnetNode::nodeId));
    context.setDeliveryListener(
        (proposalId, url) ->
            history.append(
                new Event.Delivery(
                    history.getTimeNs(), proposalId, requireNonNull(nodeIdsByUrl.get(url)))));
    for (MemberInfo member : genesis.snapshot().members()) {
      keys.add(MemberKey.read(devnet.getMemberKeyFile(member.memberId())));
      List<DevnetNode> preferred = new ArrayList<>(nodes);
      Collections.shuffle(preferred, random);
      preferred.sort(Comparator.comparing(node -> !node.memberId().equals(member.memberId())));
      clientsByMemberId.put(
          member.memberId(),
          new CirraneClient(
              context,
              preferred.stream().limit(FAILOVER_NODE_COUNT).map(DevnetNode::apiUrl).toList()));
    }
  }

  /** The listener gets each receipt with the time of its submission, and must not block. */
  public void addListener(BiConsumer<Long, VerifiedReceipt> listener) {
    listeners.add(listener);
  }

  /** Returns a proposal whose deadline lies beyond the run. */
  public SignedProposal signProposal(
      String type, String key, String value, RandomGenerator random) {
    return signProposal(type, key, value, DEADLINE, random);
  }

  /** Returns a proposal of a random member. A few members are far busier than the rest. */
  SignedProposal signProposal(
      String type, String key, String value, Duration deadline, RandomGenerator random) {
    return signProposal(List.of(new KeyChange(type, key, value)), deadline, random);
  }

  SignedProposal signProposal(List<KeyChange> changes, Duration deadline, RandomGenerator random) {
    MemberKey member = keys.get(drawSkewed(keys.size(), random));
    return SignedProposal.sign(
        ledgerId,
        new Proposal(
            member.memberId(),
            member.toMemberInfo().key(),
            changes,
            changes.size() == 1 ? "" : "These changes belong together.",
            OptionalLong.empty(),
            System.currentTimeMillis() + deadline.toMillis(),
            random.nextLong(Limits.MAX_JSON_INTEGER)),
        member.toPrivateKey());
  }

  /** Returns an index below {@code bound}, with a probability near 1 / (index + 1). */
  static int drawSkewed(int bound, RandomGenerator random) {
    return (int) Math.pow(bound + 1, random.nextDouble()) - 1;
  }

  @CanIgnoreReturnValue
  public CompletableFuture<VerifiedReceipt> submitProposal(SignedProposal signed) {
    Proposal proposal = signed.proposal();
    long startNs = history.getTimeNs();
    history.append(
        new Event.Submission(
            startNs, signed.id(), proposal.firstType(), proposal.changes().getFirst().key()));
    pendingIds.add(signed.id());
    CirraneClient client = requireNonNull(clientsByMemberId.get(proposal.memberId()));
    return client
        .propose(signed, DEADLINE)
        .exceptionallyCompose(failure -> settleOverload(client, signed, startNs, failure))
        .whenComplete(
            (receipt, failure) -> {
              history.append(
                  new Event.Reply(
                      startNs,
                      history.getTimeNs(),
                      "",
                      failure == null
                          ? NodeReader.describeReceipt(receipt, history)
                          : describeFailure(signed, Throwables.getRootCause(failure))));
              pendingIds.remove(signed.id());
              if (failure == null) {
                listeners.forEach(listener -> listener.accept(startNs, receipt));
              }
            });
  }

  /**
   * Records a refusal for overload, and submits again at the deadline. Only a receipt or a refusal
   * for the deadline shows that the cluster has not lost the proposal.
   */
  private CompletableFuture<VerifiedReceipt> settleOverload(
      CirraneClient client, SignedProposal signed, long startNs, Throwable failure) {
    long remainingMs = signed.proposal().deadlineMs() - System.currentTimeMillis();
    long endNs = history.getTimeNs();
    if (!hasCode(failure, ErrorCode.OVERLOADED)
        || remainingMs > TimeUnit.NANOSECONDS.toMillis(endNs - startNs)) {
      return CompletableFuture.failedFuture(failure);
    }
    boolean isFinal = !signed.proposal().changes().getFirst().key().equals(RACE_KEY);
    history.append(
        new Event.Reply(startNs, endNs, "", new Answer.Overloaded(signed.id(), isFinal)));
    // A leader whose clock is behind could open the proposal shortly after its deadline.
    Executor afterDeadline =
        CompletableFuture.delayedExecutor(
            remainingMs + MAX_BLOCK_TIME_LEAD_MS, TimeUnit.MILLISECONDS);
    return CompletableFuture.completedFuture(signed)
        .thenComposeAsync(late -> client.propose(late, DEADLINE), afterDeadline);
  }

  private static boolean hasCode(Throwable failure, ErrorCode code) {
    return failure instanceof ApiException refusal && refusal.getError().code() == code;
  }

  private static Answer describeFailure(SignedProposal signed, Throwable failure) {
    long remainingMs = signed.proposal().deadlineMs() - System.currentTimeMillis();
    return hasCode(failure, ErrorCode.DEADLINE_PASSED) && remainingMs < MAX_BLOCK_TIME_LEAD_MS
        ? new Answer.DeadlinePassed(signed.id())
        : new Answer.Unavailable("propose " + signed.id(), failure.toString());
  }

  public long getPendingCount() {
    return pendingIds.size();
  }

  @Override
  public void close() {
    clientsByMemberId.values().forEach(CirraneClient::close);
  }
}
