package coop.cirrane.node.api;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.consensus.Replica;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Admits proposals, checks their signatures on its own thread and hands them to the replica. The
 * proposals of one member from one address form a flow with a fair share of the queue and of the
 * thread. A member's connections with a low rate form separate flows, so that the backlog of
 * another client does not get them refused. Thread-safe.
 */
final class ProposalIntake implements AutoCloseable {
  private static final long MAX_QUEUED_BYTES = 16 << 20;
  private static final int PROPOSAL_OVERHEAD_BYTES = 1_024;
  private static final int TURN_SIZE = 32;
  private static final int PROPOSALS_PER_REPLICA_TASK = 256;
  private static final long MAX_QUEUE_DELAY_NS = 1_000_000_000L;

  /** How long the replica's overload refusal stands for a member's further proposals. */
  private static final long OVERLOAD_INTERVAL_NS = 100_000_000L;

  /** A proposal whose answer needs a later head is checked again this often. */
  private static final long POLL_INTERVAL_MS = 100;

  /** For 2 s, which covers a block in flight. */
  private static final int MAX_POLL_COUNT = 20;

  /** For 7 s, since an idle cluster writes an empty block only every 5 s. */
  private static final int MAX_BLOCK_POLL_COUNT = 70;

  /** Receives the result on any thread, the replica thread included. Empty means received. */
  @FunctionalInterface
  interface ResultListener {
    void onResult(Digest proposalId, Optional<ApiError> error);
  }

  /** Before the signature check a member ID is only a claim, so the address is part of the key. */
  private record Flow(InetAddress clientAddress, QueueKey queueKey) {}

  private record QueueKey(String memberId, boolean isLowRate) {}

  private record Submission(
      Flow flow,
      SignedProposal proposal,
      ResultListener listener,
      long arrivalTimeNs,
      boolean isAfterBarrier,
      int pollCount) {
    Submission createRepeat(boolean followsBarrier) {
      return new Submission(
          flow,
          proposal,
          listener,
          System.nanoTime(),
          isAfterBarrier || followsBarrier,
          pollCount + 1);
    }

    int computeCost() {
      return PROPOSAL_OVERHEAD_BYTES + proposal.proposal().valueByteCount();
    }
  }

  private record Overload(ApiError error, long endTimeNs) {}

  private final NodeAccess node;
  private final ReplicaGateway gateway;
  private final NodeMonitor monitor;
  private final Subscriptions subscriptions;
  private final OutcomeLookup outcomes;
  private final ApiMetrics metrics;
  private final FairLimiter<Flow> queuedBytes = new FairLimiter<>(MAX_QUEUED_BYTES);
  private final BlockingFairQueue<Flow, Submission> queue = new BlockingFairQueue<>(TURN_SIZE);
  private final Map<QueueKey, Overload> overloadsByQueue = new ConcurrentHashMap<>();
  private final SubmissionRates rates = new SubmissionRates(System.nanoTime());
  private final Thread thread =
      Thread.ofPlatform().name("api-intake").daemon().unstarted(this::processQueue);

  /** Whether the replica was not ready at its last answer. Only {@link #thread} uses it. */
  private boolean mayBeUnavailable = true;

  ProposalIntake(
      NodeAccess node,
      ReplicaGateway gateway,
      NodeMonitor monitor,
      Subscriptions subscriptions,
      ApiMetrics metrics) {
    this.node = node;
    this.gateway = gateway;
    this.monitor = monitor;
    this.subscriptions = subscriptions;
    this.metrics = metrics;
    outcomes = new OutcomeLookup(node, gateway, subscriptions);
  }

  OutcomeLookup getOutcomeLookup() {
    return outcomes;
  }

  void start() {
    thread.start();
  }

  /** Never blocks. An overload is reported before it returns. */
  void submit(
      InetAddress clientAddress,
      Object connectionKey,
      SignedProposal signed,
      ResultListener listener) {
    Proposal proposal = signed.proposal();
    boolean isMember =
        monitor
            .getEpoch()
            .snapshot()
            .findMember(proposal.memberId())
            .filter(member -> member.key().equals(proposal.memberKey()))
            .isPresent();
    String memberId = isMember ? proposal.memberId() : "";
    boolean isLowRate = rates.recordSubmission(memberId, connectionKey, System.nanoTime());
    Submission submission =
        new Submission(
            new Flow(clientAddress, new QueueKey(memberId, isLowRate)),
            signed,
            listener,
            System.nanoTime(),
            false,
            0);
    Optional<ApiError> refusal = findOverload(submission.flow());
    if (refusal.isPresent()) {
      report(submission, refusal);
    } else if (!isDelayed(submission)
        && queuedBytes.tryAcquire(submission.flow(), submission.computeCost())) {
      enqueue(submission);
    } else {
      report(
          submission,
          Optional.of(
              new ApiError(
                  ErrorCode.OVERLOADED,
                  "too many proposals of member "
                      + proposal.memberId()
                      + " wait for a signature check")));
    }
  }

  private void enqueue(Submission submission) {
    if (!queue.add(submission.flow(), submission)) {
      finishAll(List.of(submission), new RejectedExecutionException());
    }
  }

  private Optional<ApiError> findOverload(Flow flow) {
    return Optional.ofNullable(overloadsByQueue.get(flow.queueKey()))
        .filter(overload -> System.nanoTime() - overload.endTimeNs() < 0)
        .map(Overload::error);
  }

  private boolean isDelayed(Submission submission) {
    return queue
        .findOldest(submission.flow())
        .filter(oldest -> submission.arrivalTimeNs() - oldest.arrivalTimeNs() > MAX_QUEUE_DELAY_NS)
        .isPresent();
  }

  private void processQueue() {
    try {
      while (true) {
        List<List<Submission>> turns = queue.takeTurns(PROPOSALS_PER_REPLICA_TASK);
        if (!mayBeUnavailable || !refuseIfUnavailable(turns)) {
          processTurns(turns);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** A node that recovers or catches up needs its core, so it checks no signature to refuse. */
  private boolean refuseIfUnavailable(List<List<Submission>> turns) throws InterruptedException {
    List<Submission> submissions = turns.stream().flatMap(List::stream).toList();
    try {
      Optional<ApiError> error =
          gateway.call(Replica::checkAvailability).get().map(ApiErrors::fromRejection);
      mayBeUnavailable = error.isPresent();
      if (mayBeUnavailable) {
        for (Submission submission : submissions) {
          if (!finishIfDecided(submission)) {
            finish(submission, error);
          }
        }
      }
    } catch (ExecutionException | RejectedExecutionException e) {
      finishAll(submissions, Objects.requireNonNullElse(e.getCause(), e));
    } catch (InterruptedException e) {
      finishAll(submissions, e);
      throw e;
    }
    return mayBeUnavailable;
  }

  /** Waits for the replica, so that a backlog stays in the fair queue and out of the replica's. */
  private void processTurns(List<List<Submission>> turns) throws InterruptedException {
    List<Submission> verified = new ArrayList<>();
    for (List<Submission> turn : turns) {
      Optional<ApiError> overload = findOverload(turn.getFirst().flow());
      if (overload.isPresent()) {
        turn.forEach(submission -> finish(submission, overload));
        continue;
      }
      boolean areAllValid =
          turn.size() > 1
              && SignedProposal.verifyAll(
                  node.scheme(),
                  node.genesis().ledgerId(),
                  Lists.transform(turn, Submission::proposal));
      for (Submission submission : turn) {
        try {
          checkSignature(submission.proposal(), areAllValid || submission.pollCount() > 0);
          verified.add(submission);
        } catch (RuntimeException e) {
          finishAll(List.of(submission), e);
        }
      }
    }
    if (verified.isEmpty()) {
      return;
    }
    try {
      applyAdmissions(
          verified,
          gateway
              .call(
                  replica ->
                      verified.stream()
                          .map(
                              submission ->
                                  Admission.submitProposal(
                                      replica,
                                      node.ledger().getFinalizedState(),
                                      submission.proposal(),
                                      submission.flow().queueKey().isLowRate()))
                          .toList())
              .get());
    } catch (ExecutionException | RejectedExecutionException e) {
      finishAll(verified, Objects.requireNonNullElse(e.getCause(), e));
    } catch (InterruptedException e) {
      finishAll(verified, e);
      throw e;
    }
  }

  private void checkSignature(SignedProposal signed, boolean isKnownValid) {
    if (!isKnownValid && !signed.verify(node.scheme(), node.genesis().ledgerId())) {
      throw new ApiException(
          ErrorCode.INVALID_SIGNATURE,
          "the signature of proposal "
              + signed.id()
              + " does not match its member_key and the ledger ID "
              + node.genesis().ledgerId());
    }
  }

  private void applyAdmissions(List<Submission> submissions, List<Admission> admissions) {
    List<Submission> awaitingBarrier = new ArrayList<>();
    List<Submission> awaitingHead = new ArrayList<>();
    for (int index = 0; index < submissions.size(); index++) {
      Submission submission = submissions.get(index);
      Admission admission = admissions.get(index);
      mayBeUnavailable =
          admission.error().filter(error -> error.code() == ErrorCode.UNAVAILABLE).isPresent();
      if (admission.isOpened() && admission.error().isEmpty()) {
        finishOpened(submission);
        continue;
      }
      if (admission.mayBeDecided() && finishIfDecided(submission)) {
        continue;
      }
      if (admission.needsBarrier() && !submission.isAfterBarrier()) {
        awaitingBarrier.add(submission);
      } else if (!admission.needsLaterHead(node.archive())) {
        recordOverload(submission.flow(), admission);
        finish(
            submission,
            admission.isPastDeadline()
                ? confirmNoOutcome(submission, admission)
                : admission.error());
      } else if (submission.pollCount()
          < (admission.awaitsBlock() ? MAX_BLOCK_POLL_COUNT : MAX_POLL_COUNT)) {
        awaitingHead.add(submission);
      } else {
        finish(
            submission,
            Optional.of(admission.createUnconfirmedError("it has no head with a later time")));
      }
    }
    if (!awaitingHead.isEmpty()) {
      CompletableFuture.delayedExecutor(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(() -> repeatAll(awaitingHead, false));
    }
    if (!awaitingBarrier.isEmpty()) {
      repeatAfterBarrier(awaitingBarrier);
    }
  }

  private void finishOpened(Submission submission) {
    CompletableFuture.completedFuture(List.of(submission.proposal().id()))
        .thenCompose(outcomes::resolveSubscriptions)
        .whenComplete(
            (unavailableIds, failure) -> {
              if (failure == null) {
                finish(
                    submission,
                    unavailableIds.stream().findAny().map(_ -> OutcomeLookup.MISSING_HISTORY));
              } else {
                finishAll(List.of(submission), failure);
              }
            });
  }

  /** Returns whether the submission is finished, which a failed lookup does too. */
  private boolean finishIfDecided(Submission submission) {
    try {
      if (!subscriptions.notifyIfDecided(submission.proposal().id())) {
        return false;
      }
      finish(submission, Optional.empty());
    } catch (RuntimeException e) {
      finishAll(List.of(submission), e);
    }
    return true;
  }

  private void recordOverload(Flow flow, Admission admission) {
    if (admission.isQueueFull()) {
      overloadsByQueue.put(
          flow.queueKey(),
          new Overload(admission.error().orElseThrow(), System.nanoTime() + OVERLOAD_INTERVAL_NS));
    }
  }

  /** The history is checked on both sides of the lookup, since backfill and pruning change it. */
  private Optional<ApiError> confirmNoOutcome(Submission submission, Admission admission) {
    try {
      boolean lackedHistory = admission.lacksHistory(node.archive());
      if (subscriptions.notifyIfDecided(submission.proposal().id())) {
        return Optional.empty();
      }
      return lackedHistory || admission.lacksHistory(node.archive())
          ? Optional.of(admission.createUnconfirmedError("it lacks older ledger entries"))
          : admission.error();
    } catch (RuntimeException e) {
      return Optional.of(ApiErrors.fromNodeFailure(e));
    }
  }

  private void repeatAfterBarrier(List<Submission> submissions) {
    gateway
        .startBarrier()
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                repeatAll(submissions, true);
              } else {
                finishAll(submissions, failure);
              }
            });
  }

  private void repeatAll(List<Submission> submissions, boolean followsBarrier) {
    submissions.forEach(each -> enqueue(each.createRepeat(followsBarrier)));
  }

  private void finishAll(List<Submission> submissions, Throwable failure) {
    Optional<ApiError> error = Optional.of(ApiErrors.fromNodeFailure(failure));
    submissions.forEach(submission -> finish(submission, error));
  }

  private void finish(Submission submission, Optional<ApiError> error) {
    queuedBytes.release(submission.flow(), submission.computeCost());
    report(submission, error);
  }

  private void report(Submission submission, Optional<ApiError> error) {
    metrics.countSubmission(error, submission.arrivalTimeNs());
    submission.listener().onResult(submission.proposal().id(), error);
  }

  /** Answers every queued or later submission, since a request thread waits for each. */
  @Override
  public void close() {
    finishAll(queue.close(), new RejectedExecutionException());
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
