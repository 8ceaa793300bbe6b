package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Holds unverified votes of windows that this node, which may be lagging, has not nearly reached.
 * Such a window may never come, so these votes are also compared and forwarded here.
 */
final class EarlyVotes {
  private static final int MAX_COUNT_PER_SENDER = 16;

  /** A vote of one signer, and the message that brought it. */
  static final class EarlyVote {
    final int senderIndex;
    final OfVote vote;
    final Message message;
    private final int signerIndex;
    private long retentionStartMs;
    private long forwardDueMs;

    EarlyVote(int senderIndex, OfVote vote, Message message) {
      this.senderIndex = senderIndex;
      this.vote = vote;
      this.message = message;
      signerIndex = vote.attestation().streamSigners().findFirst().orElseThrow();
    }

    boolean isForwarded() {
      return message instanceof Message.Claims;
    }
  }

  private final EpochContext context;
  private final RetentionClock clock;
  private final OffenseReporter reporter;
  private final EquivocationDetector detector;
  private final ClaimLimit limit;
  private final Map<Integer, Deque<EarlyVote>> votesBySender = new LinkedHashMap<>();

  EarlyVotes(
      EpochContext context,
      RetentionClock clock,
      OffenseReporter reporter,
      EquivocationDetector detector,
      ClaimLimit limit) {
    this.context = context;
    this.clock = clock;
    this.reporter = reporter;
    this.detector = detector;
    this.limit = limit;
  }

  ClaimLimit.Store asStore() {
    return new VoteQueueStore(votesBySender);
  }

  /** A lagging collector gets thousands of direct votes, so those meet only their sender's. */
  void addVote(EarlyVote early) {
    limit.reserveBytes(VoteQueueStore.VOTE_BYTES);
    Deque<EarlyVote> votes =
        votesBySender.computeIfAbsent(early.senderIndex, _ -> new ArrayDeque<>());
    List<EarlyVote> rivals =
        (early.isForwarded() ? streamVotes() : votes.stream())
            .filter(held -> held.signerIndex == early.signerIndex)
            .filter(held -> held.vote.statement().conflictsWith(early.vote.statement()))
            .toList();
    for (EarlyVote rival : rivals) {
      if (reporter.isNewOffense(rival.vote, early.vote)) {
        Optional<OfVote> verified = verifyVote(early);
        if (verified.isEmpty()) {
          return;
        }
        verifyVote(rival).ifPresent(other -> reporter.reportOffense(other, verified.get()));
      }
    }
    if (votes.size() == MAX_COUNT_PER_SENDER) {
      votes.removeFirst();
    }
    early.retentionStartMs = clock.getTimeMs();
    early.forwardDueMs = context.getNowMs() + Tuning.CLAIM_FORWARD_DELAY_MS;
    votes.add(early);
  }

  /** Returns the vote in its encodable form, or drops it and ignores its sender. */
  private Optional<OfVote> verifyVote(EarlyVote early) {
    Optional<OfVote> verified =
        early.isForwarded()
            ? Optional.of(early.vote)
                .filter(vote -> vote.verify(context.replica.scheme(), context.epoch))
            : detector.verifyHeldVote(early.vote);
    if (verified.isEmpty()) {
      context.ignoreNode(early.senderIndex, "invalid signature on an early vote");
      votesBySender.values().forEach(votes -> votes.remove(early));
    }
    return verified;
  }

  Stream<EarlyVote> streamVotes() {
    return votesBySender.values().stream().flatMap(Collection::stream);
  }

  List<EarlyVote> takeVotes(Predicate<EarlyVote> condition) {
    List<EarlyVote> taken = streamVotes().filter(condition).toList();
    votesBySender.values().forEach(votes -> votes.removeIf(condition));
    votesBySender.values().removeIf(Deque::isEmpty);
    return taken;
  }

  /** Returns the verified votes to forward now, the longest overdue first. */
  List<OfVote> takeDueVotes(int maxCount) {
    long nowMs = context.getNowMs();
    List<EarlyVote> due =
        streamVotes()
            .filter(early -> early.senderIndex == early.signerIndex && early.forwardDueMs <= nowMs)
            .filter(early -> !clock.hasExpired(early.retentionStartMs))
            .sorted(Comparator.comparingLong(early -> early.forwardDueMs))
            .limit(maxCount)
            .toList();
    List<OfVote> votes = new ArrayList<>();
    for (EarlyVote early : due) {
      early.forwardDueMs = nowMs + Tuning.CLAIM_FORWARD_INTERVAL_MS;
      verifyVote(early).ifPresent(votes::add);
    }
    return votes;
  }
}
