package coop.cirrane.consensus.evidence;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Brings together conflicting votes that different nodes hold. A holder sends each vote that
 * disagrees with the chain to three drawn nodes, which send it to all nodes. Nobody forwards a vote
 * that agrees, so a peer that has missed messages gets the forwarded ones again. The drawn nodes
 * can be faulty, so a holder sends most repeats to all nodes itself.
 */
final class VoteForwarder {
  /** These three are per maintenance run. Each forwarded vote costs a pairing check. */
  private static final int MAX_FORWARDED_COUNT = 8;

  /** Nullify votes and early votes are most common under overload, to which their checks add. */
  private static final int MAX_COMMON_COUNT = 2;

  private static final int MAX_RESENT_MESSAGE_COUNT = 64;

  /** Some honest node times out alone in most windows, and a broadcast to 600 takes 30 ms. */
  private static final long NULLIFY_BROADCAST_INTERVAL_MS = 2_000;

  /** What stays of each signer for resends, of its nullify votes and of its other ones. */
  private static final int MAX_KEPT_COUNT = 4;

  private record Candidate(VoteWindow window, HeldVote held) {}

  private final RetentionClock clock;
  private final SignatureLog log;
  private final VoteTable table;
  private final Supplier<CurrentEpoch> getCurrent;
  private final List<LogEntry.ForwardedVote> dueBroadcasts = new ArrayList<>();
  private final Map<Integer, Queue<LogEntry.ForwardedVote>> keptVotes = new TreeMap<>();
  private final Set<String> duePeerIds = new LinkedHashSet<>();
  private final Map<String, Long> resendTimesMsByPeer = new HashMap<>();

  /** By node index. A run serves few signers, so their turns continue in the next one. */
  private final Map<Integer, Long> forwardTimesMs = new HashMap<>();

  private long lastBroadcastMs = ReplicaContext.NEVER_MS;

  VoteForwarder(
      RetentionClock clock, SignatureLog log, VoteTable table, Supplier<CurrentEpoch> getCurrent) {
    this.clock = clock;
    this.log = log;
    this.table = table;
    this.getCurrent = getCurrent;
  }

  void addBroadcast(long epochNumber, OfVote vote) {
    dueBroadcasts.add(new LogEntry.ForwardedVote(epochNumber, vote));
  }

  void scheduleResend(String peerId) {
    if (getCurrent.get().getNodeIndex(peerId) >= 0) {
      duePeerIds.add(peerId);
    }
  }

  /** Returns whether the vote is new among those for resends. */
  @CanIgnoreReturnValue
  boolean keepVote(LogEntry.ForwardedVote forwarded) {
    int key = 2 * EpochVerifier.getSignerIndex(forwarded.vote()) + (isNullify(forwarded) ? 1 : 0);
    Queue<LogEntry.ForwardedVote> kept =
        keptVotes.computeIfAbsent(key, _ -> EvictingQueue.create(MAX_KEPT_COUNT));
    return !kept.contains(forwarded) && kept.add(forwarded);
  }

  Stream<LogEntry.ForwardedVote> streamKeptVotes() {
    return keptVotes.values().stream()
        .flatMap(Collection::stream)
        .filter(
            each ->
                !table.isBelowFloor(new EpochView(each.epoch(), each.vote().statement().view())));
  }

  private static boolean isNullify(LogEntry.ForwardedVote forwarded) {
    return forwarded.vote().statement().kind() == VoteKind.NULLIFY;
  }

  void runMaintenance() {
    CurrentEpoch current = getCurrent.get();
    EpochContext context = current.context();
    List<LogEntry.ForwardedVote> repeats = new ArrayList<>();
    List<LogEntry.ForwardedVote> votes = takeDueVotes(repeats);
    sendVotes(current.streamAggregators(), votes);
    dueBroadcasts.addAll(0, current.isAggregator(context.selfIndex) ? votes : repeats);
    boolean isIntervalOver = context.getNowMs() - lastBroadcastMs >= NULLIFY_BROADCAST_INTERVAL_MS;
    if (dueBroadcasts.stream().anyMatch(vote -> isIntervalOver || !isNullify(vote))) {
      lastBroadcastMs = context.getNowMs();
      sendVotes(context.streamPeers(), dueBroadcasts);
      dueBroadcasts.clear();
    }
    resendVotes(current);
  }

  /** Returns whether no vote of the window needs another forward. */
  boolean isFinished(VoteWindow window) {
    return window.unconfirmedVotes.stream().noneMatch(held -> needsForwarding(window, held));
  }

  /** Returns true for a recent vote that the chain contradicts, or whose view does not end. */
  private boolean needsForwarding(VoteWindow window, HeldVote held) {
    CertificateStore certificates = getCurrent.get().certificates();
    long view = held.statement.view();
    boolean hasExpired = clock.hasExpired(Math.max(window.lastUsedMs, held.retentionStartMs));
    // The last two windows of an idle cluster can end a view at any time.
    if (hasExpired && (held.forwardedMs != ReplicaContext.NEVER_MS || !table.isActive(window))) {
      return false;
    }
    // An idle cluster commits nothing above the views that it skipped last.
    boolean hasEnded =
        window.start.epoch() < getCurrent.get().getNumber()
            || view <= certificates.getCommittedView()
            || (view > certificates.getNotarizedView() && view < certificates.getCurrentView());
    // An idle cluster stays in its view. What conflicts with a nullify vote there is forwarded.
    boolean isOverdue =
        view >= certificates.getCurrentView()
            && (held.statement.kind() != VoteKind.NULLIFY || table.isEarly(window))
            && clock.getTimeMs() - held.retentionStartMs >= RetentionClock.FORWARD_DELAY_MS
            && !clock.hasExpired(held.retentionStartMs);
    return (hasEnded || isOverdue) && (held.isLate || window.isDissenting(held.statement));
  }

  /**
   * Signers take turns, so that none can delay another's vote. A signer's votes for blocks that
   * nobody has proposed go last, since it can sign any number of them. {@code repeats} gets those
   * of the result that this node must send to all nodes.
   */
  private List<LogEntry.ForwardedVote> takeDueVotes(List<LogEntry.ForwardedVote> repeats) {
    CurrentEpoch current = getCurrent.get();
    long nowMs = current.context().getNowMs();
    EpochView currentWindow =
        new EpochView(current.getNumber(), Views.getFirstView(current.getWindow()));
    List<Candidate> due = new ArrayList<>();
    for (VoteWindow window : table.getWindows()) {
      window.unconfirmedVotes.removeIf(
          held -> !held.isLate && window.namesCommittedBlock(held.statement));
      listForwardedVotes(window).stream()
          .filter(held -> held.isForwardDue(nowMs, clock))
          .forEach(held -> due.add(new Candidate(window, held)));
    }
    due.sort(
        Comparator.<Candidate>comparingLong(each -> each.held.forwardedMs)
            .thenComparing(this::isCommon)
            .thenComparing(each -> clock.hasExpired(each.window.lastUsedMs))
            .thenComparing(each -> !each.window.namesProposedBlock(each.held.statement)));
    List<LogEntry.ForwardedVote> votes = new ArrayList<>();
    int checkCount = 0;
    int commonCount = 0;
    List<Collection<Candidate>> queues =
        Multimaps.index(due, each -> each.held.signerIndex).asMap().entrySet().stream()
            .sorted(
                Comparator.comparing(
                    entry -> forwardTimesMs.getOrDefault(entry.getKey(), ReplicaContext.NEVER_MS)))
            .map(Map.Entry::getValue)
            .toList();
    for (Candidate next : RoundRobin.interleave(queues)) {
      if ((!isCommon(next) || commonCount++ < MAX_COMMON_COUNT)
          && checkCount++ < MAX_FORWARDED_COUNT) {
        // Overload causes the other repeats, and a new window draws other receivers for them.
        boolean isBroadcast =
            next.held.isRepeat(clock)
                && (next.held.wasForwardedIn(currentWindow)
                    || (!isCommon(next) && next.window.isDissenting(next.held.statement)));
        next.held.markForwarded(nowMs, clock, currentWindow);
        forwardTimesMs.put(next.held.signerIndex, nowMs);
        next.window
            .findVote(next.held.signerIndex, next.held.statement)
            .flatMap(next.window::verifyVote)
            .map(vote -> new LogEntry.ForwardedVote(next.window.start.epoch(), vote))
            .ifPresent(
                vote -> {
                  votes.add(vote);
                  if (isBroadcast) {
                    repeats.add(vote);
                  }
                });
      }
    }
    votes.stream().filter(this::keepVote).forEach(vote -> log.addEntry(vote, false));
    return votes;
  }

  /**
   * A node that has timed out alone can nullify every later view of the window. Its lowest such
   * vote conflicts with whatever the others do, and stands for them.
   */
  private List<HeldVote> listForwardedVotes(VoteWindow window) {
    List<HeldVote> votes = new ArrayList<>();
    Map<Integer, HeldVote> nullifyVotesBySigner = new LinkedHashMap<>();
    for (HeldVote held : window.unconfirmedVotes) {
      if (!needsForwarding(window, held)) {
        continue;
      }
      if (held.statement.kind() == VoteKind.NULLIFY) {
        nullifyVotesBySigner.merge(
            held.signerIndex,
            held,
            BinaryOperator.minBy(Comparator.comparingLong(each -> each.statement.view())));
      } else {
        votes.add(held);
      }
    }
    votes.addAll(nullifyVotesBySigner.values());
    return votes;
  }

  private boolean isCommon(Candidate candidate) {
    return candidate.held.statement.kind() == VoteKind.NULLIFY || table.isEarly(candidate.window);
  }

  private void resendVotes(CurrentEpoch current) {
    EpochContext context = current.context();
    long nowMs = context.getNowMs();
    resendTimesMsByPeer
        .values()
        .removeIf(timeMs -> nowMs - timeMs >= RetentionClock.FORWARD_INTERVAL_MS);
    context
        .streamPeers()
        .filter(nodeIndex -> !context.isConnected(nodeIndex))
        .forEach(nodeIndex -> duePeerIds.add(context.getNodeId(nodeIndex)));
    duePeerIds.removeIf(peerId -> current.getNodeIndex(peerId) < 0);
    int messageCount = 0;
    for (String peerId : List.copyOf(duePeerIds)) {
      int nodeIndex = current.getNodeIndex(peerId);
      if (messageCount < MAX_RESENT_MESSAGE_COUNT
          && context.isConnected(nodeIndex)
          && resendTimesMsByPeer.putIfAbsent(peerId, nowMs) == null) {
        duePeerIds.remove(peerId);
        // The receiver's queue can overflow, so the kinds that honest nodes cause go last.
        List<LogEntry.ForwardedVote> votes =
            streamKeptVotes()
                .sorted(
                    Comparator.comparing(VoteForwarder::isNullify)
                        .thenComparing(each -> each.vote().statement().kind() == VoteKind.PROPOSE))
                .toList();
        messageCount += Math.max(1, sendVotes(IntStream.of(nodeIndex), votes));
      }
    }
  }

  /** Returns the number of messages to each receiver. */
  @CanIgnoreReturnValue
  private int sendVotes(IntStream nodeIndexes, List<LogEntry.ForwardedVote> votes) {
    EpochContext context = getCurrent.get().context();
    int[] receivers = nodeIndexes.filter(nodeIndex -> nodeIndex != context.selfIndex).toArray();
    int messageCount = 0;
    var votesByEpoch = Multimaps.index(votes, LogEntry.ForwardedVote::epoch);
    for (long epochNumber : votesByEpoch.keySet()) {
      List<OfVote> ofEpoch =
          Lists.transform(votesByEpoch.get(epochNumber), LogEntry.ForwardedVote::vote);
      for (List<OfVote> part : Lists.partition(ofEpoch, Message.ForwardedVotes.MAX_VOTE_COUNT)) {
        context.send(
            Arrays.stream(receivers), new Message.ForwardedVotes(epochNumber, List.copyOf(part)));
        messageCount++;
      }
    }
    return messageCount;
  }
}
