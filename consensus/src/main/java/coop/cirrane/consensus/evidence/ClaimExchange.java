package coop.cirrane.consensus.evidence;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.evidence.EarlyVotes.EarlyVote;
import coop.cirrane.consensus.evidence.EquivocationDetector.HeldVote;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.ExecutedBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Holds one epoch's signed claims, and brings together conflicting ones that different nodes hold.
 * A holder passes votes that disagree with the chain to three later leaders, which send them to all
 * nodes. Unrecorded ballots are too many to broadcast. They go to the leaders of the epoch's first
 * windows, on which all holders agree whenever they send.
 *
 * <p>It outlives its epoch, with the leaders of later epochs as its aggregators.
 */
public final class ClaimExchange {

  /** Each of these costs a pairing check, so all are per maintenance run. */
  private static final int MAX_FORWARDED_VOTE_COUNT = 8;

  private static final int MAX_FORWARDED_NULLIFY_COUNT = 2;
  private static final int MAX_FORWARDED_EARLY_VOTE_COUNT = 2;
  private static final int MAX_CHECKED_CLAIM_COUNT = Message.MAX_CLAIM_COUNT;

  /** Honest nodes time out alone when leaders are slow, and the aggregators are those leaders. */
  private static final int MAX_CHECKED_NULLIFY_COUNT = 8;

  /** Some honest node times out alone in most windows, and a broadcast to 600 takes 30 ms. */
  private static final long NULLIFY_BROADCAST_INTERVAL_MS = 2_000;

  private static final int MAX_FORWARDED_BYTES_IF_LATE = 4 << 10;

  private static final int MAX_UNCHECKED_VOTES_PER_SENDER = 64;
  private static final String INVALID_CLAIM_CAUSE = "invalid signature on a forwarded claim";

  /** Each is drawn by weight, so all are faulty in fewer than one of 3^12 epochs. */
  private static final int FIXED_AGGREGATOR_COUNT = 12;

  /**
   * What the exchanges of all epochs share.
   *
   * @param getAggregatorIds returns the upcoming leaders of the newest epoch
   */
  public record Services(
      RetentionClock clock,
      ClaimLog log,
      ClaimLimit limit,
      Consumer<Evidence> onEvidence,
      Supplier<List<String>> getAggregatorIds) {}

  public final EpochContext context;
  public final EquivocationDetector detector;
  private final CertificateStore certificates;
  private final Services services;

  private final List<OfVote> claimsToBroadcast = new ArrayList<>();
  private final EarlyVotes earlyVotes;

  /** Forwarded votes that this node received as an aggregator, beyond its limits on checks. */
  private final SequencedMap<Integer, Deque<OfVote>> uncheckedVotesBySender = new LinkedHashMap<>();

  private final int[] checkedCountsBySender;
  private final int[] lateCountsBySender;

  private int checkedClaimCount;
  private int checkedNullifyCount;
  private long lastBroadcastMs = ReplicaContext.NEVER_MS;

  /**
   * Whether this node had dropped the epoch. It then takes any vote for new, so it must not forward
   * those of other holders: two nodes would reopen the epoch for each other without end.
   */
  boolean wasDropped;

  public ClaimExchange(EpochContext context, CertificateStore certificates, Services services) {

    this.context = context;
    this.certificates = certificates;
    this.services = services;

    OffenseReporter reporter = new OffenseReporter(context.getEpochNumber(), services.onEvidence);

    detector =
        new EquivocationDetector(context, services.clock, reporter, services.log, services.limit);

    earlyVotes = new EarlyVotes(context, services.clock, reporter, detector, services.limit);

    lateCountsBySender = new int[context.getNodeCount()];
    checkedCountsBySender = new int[context.getNodeCount()];

    Snapshot snapshot = context.epoch.snapshot();
    services.limit.addStore(snapshot, new VoteQueueStore(uncheckedVotesBySender));
    services.limit.addStore(snapshot, earlyVotes.asStore());
    services.limit.addStore(snapshot, detector.asStore());
  }

  void close() {
    services.limit.removeEpoch(context.getEpochNumber());
  }

  /** Takes back the claims that earlier processes of this node held in this epoch. */
  void restoreClaims() {
    for (ClaimRecord stored : services.log.takeStoredRecords(context.getEpochNumber())) {
      switch (stored) {
        case ClaimRecord.UnverifiedVote vote ->
            detector.holdVote(
                vote.signerIndex(),
                new OfVote(
                    vote.statement(), context.toAttestation(vote.signerIndex(), vote.signature())));
        case ClaimRecord.VerifiedVote(long _, OfVote vote) -> {
          int[] signers = vote.attestation().streamSigners().limit(2).toArray();
          if (signers.length == 1) {
            detector.holdVote(signers[0], vote);
          } else {
            detector.holdCertificate(vote);
          }
        }
        case ClaimRecord.Commit commit -> detector.onCommitted(commit);

        case ClaimRecord.Offense _, ClaimRecord.Arrival _ ->
            throw new IllegalStateException("not a record of one exchange: " + stored);
      }
    }
  }

  /** Keeps a vote for evidence, and returns whether it is near enough to count. */
  public boolean holdVote(int senderIndex, Message.Vote message) {
    Statement statement = message.statement();
    if (statement.kind() == VoteKind.PROPOSE) {
      return false;
    }
    OfVote vote = new OfVote(statement, context.toAttestation(senderIndex, message.signature()));
    if (statement.window() < certificates.getCurrentWindow() - 1
        && !detector.isRecent(statement.window())) {
      if (lateCountsBySender[senderIndex]++ < MAX_FORWARDED_VOTE_COUNT
          || detector.provesNewOffense(senderIndex, vote)) {
        detector.addVote(senderIndex, vote);
      }
      return false;
    }
    if (isEarly(vote)) {
      deferVote(new EarlyVote(senderIndex, vote, message));
      return false;
    }
    detector.addVote(senderIndex, vote);
    return true;
  }

  private void deferVote(EarlyVote early) {
    logArrival(early.senderIndex, early.message);
    earlyVotes.addVote(early);
  }

  private boolean isEarly(OfVote vote) {
    return vote.statement().window() > certificates.getCurrentWindow() + 1;
  }

  private void releaseEarlyVotes() {
    for (EarlyVote early : earlyVotes.takeVotes(held -> !isEarly(held.vote))) {
      if (early.isForwarded()) {
        onForwardedVotes(early.senderIndex, List.of(early.vote));
      } else {
        detector.addVote(early.senderIndex, early.vote);
      }
    }
  }

  /** What this node sends to itself is its own, or was written when it arrived. */
  private void logArrival(int senderIndex, Message message) {
    if (senderIndex != context.selfIndex) {
      services.log.addArrival(createArrival(senderIndex, message));
    }
  }

  private ClaimRecord.Arrival createArrival(int senderIndex, Message message) {
    return new ClaimRecord.Arrival(context.getNodeId(senderIndex), message);
  }

  Stream<ClaimRecord.Arrival> streamPendingClaims() {
    return earlyVotes.streamVotes().map(early -> createArrival(early.senderIndex, early.message));
  }

  Stream<ClaimRecord> streamOldRecords() {
    return detector.streamOldRecords();
  }

  /** Follows the ledger's commit, but precedes that of a boundary block. */
  public void onCommitted(ExecutedBlock executed) {
    Block block = executed.block();
    ClaimRecord.Commit commit =
        new ClaimRecord.Commit(
            context.getEpochNumber(), block.view(), block.hash(), block.header().closesEpoch());
    services.log.addRecord(commit);
    detector.onCommitted(commit);
  }

  static boolean hasClaims(Message message) {
    return message instanceof Message.Vote || message instanceof Message.Claims;
  }

  /** Takes the claims of a message. A sender that is ignored can still incriminate itself. */
  void holdClaims(String peerId, Message message) {
    int senderIndex = context.epoch.snapshot().indexOf(peerId);
    if (senderIndex < 0) {
      return;
    }
    IntPredicate isAccepted =
        signerIndex -> signerIndex == senderIndex || !context.isIgnored(senderIndex);
    switch (message) {
      case Message.Vote vote -> holdVote(senderIndex, vote);

      case Message.Claims claims ->
          onClaims(
              senderIndex,
              new Message.Claims(
                  claims.epoch(),
                  claims.claims().stream()
                      .filter(claim -> claim.attestation().streamSigners().allMatch(isAccepted))
                      .toList()));
      default -> {}
    }
  }

  public void onClaims(int senderIndex, Message.Claims claims) {

    onForwardedVotes(senderIndex, claims.claims());
  }

  private void onForwardedVotes(int senderIndex, List<SignedClaim> claims) {
    for (SignedClaim claim : claims) {
      int[] signers = claim.attestation().streamSigners().limit(2).toArray();
      if (signers.length != 1 || !claim.attestation().fitsNodeCount(context.getNodeCount())) {
        context.ignoreNode(senderIndex, "a forwarded claim does not have one signer");
        return;
      }
      if (claim instanceof OfVote vote && !onForwardedVote(senderIndex, signers[0], vote)) {
        context.ignoreNode(senderIndex, INVALID_CLAIM_CAUSE);
        return;
      }
    }
  }

  /** Returns false if the vote was checked and is invalid. */
  private boolean onForwardedVote(int senderIndex, int signerIndex, OfVote vote) {
    if (!detector.isNew(signerIndex, vote.statement())) {
      return true;
    }
    if (isEarly(vote)) {
      deferVote(
          new EarlyVote(
              senderIndex, vote, new Message.Claims(context.getEpochNumber(), List.of(vote))));
      return true;
    }
    boolean isAggregator = isAggregator();
    boolean isProposal =
        vote.statement().kind() == VoteKind.PROPOSE
            && vote.attestation() instanceof Attestation.Single;
    boolean isRelevant = isAggregator || isProposal || senderIndex == signerIndex;
    boolean isNullify = vote.statement().kind() == VoteKind.NULLIFY;
    if (isRelevant
        && hasCheckBudget(senderIndex)
        && (!isNullify || checkedNullifyCount++ < MAX_CHECKED_NULLIFY_COUNT)) {
      return checkForwardedVote(senderIndex, vote, isAggregator);
    }
    if (detector.provesNewOffense(signerIndex, vote)) {
      return checkForwardedVote(senderIndex, vote, false);
    }
    if (isAggregator && !isNullify) {
      services.limit.reserveBytes(VoteQueueStore.VOTE_BYTES);
      Deque<OfVote> votes =
          uncheckedVotesBySender.computeIfAbsent(senderIndex, _ -> new ArrayDeque<>());
      if (votes.size() < MAX_UNCHECKED_VOTES_PER_SENDER) {
        votes.add(vote);
      }
    }
    return true;
  }

  private boolean hasCheckBudget(int senderIndex) {
    return checkedCountsBySender[senderIndex] < MAX_FORWARDED_VOTE_COUNT
        && checkedClaimCount < MAX_CHECKED_CLAIM_COUNT;
  }

  /** Holds the vote if it is valid, and returns whether it is. */
  private boolean checkForwardedVote(int senderIndex, OfVote vote, boolean isBroadcast) {
    checkedCountsBySender[senderIndex]++;
    checkedClaimCount++;
    if (!vote.verify(context.replica.scheme(), context.epoch)) {
      return false;
    }
    if (detector.addVote(getSignerIndex(vote), vote)) {
      if (wasDropped) {
        detector.cancelForwarding(vote.statement());
      }
      if (isBroadcast) {
        claimsToBroadcast.add(vote);
      }
    }
    return true;
  }

  private static int getSignerIndex(OfVote vote) {
    return vote.attestation().streamSigners().findFirst().orElseThrow();
  }

  /** Senders take turns. This node may have ceased to be an aggregator meanwhile. */
  private void checkQueuedVotes() {
    while (!uncheckedVotesBySender.isEmpty()
        && hasCheckBudget(uncheckedVotesBySender.firstEntry().getKey())) {
      Map.Entry<Integer, Deque<OfVote>> queue = uncheckedVotesBySender.pollFirstEntry();
      int senderIndex = queue.getKey();
      OfVote vote = queue.getValue().removeFirst();
      if (detector.isNew(getSignerIndex(vote), vote.statement())
          && !checkForwardedVote(senderIndex, vote, true)) {
        context.ignoreNode(senderIndex, INVALID_CLAIM_CAUSE);
      } else if (!queue.getValue().isEmpty()) {
        uncheckedVotesBySender.put(senderIndex, queue.getValue());
      }
    }
  }

  /** Returns the number of messages. Proposals go last, since each new one costs a check. */
  int resendVotes(String peerId) {
    int peerIndex = context.epoch.snapshot().indexOf(peerId);
    if (peerIndex < 0) {
      return 0;
    }
    List<OfVote> votes =
        detector
            .streamForwardedVotes()
            .sorted(Comparator.comparing(vote -> vote.statement().kind() == VoteKind.PROPOSE))
            .toList();
    List<List<OfVote>> parts = Lists.partition(votes, Message.MAX_CLAIM_COUNT);
    parts.forEach(part -> send(IntStream.of(peerIndex), part));
    return parts.size();
  }

  /** Returns verified votes of one node, for its recovery. They fit into one message. */
  public List<SignedClaim> findVotes(int signerIndex) {
    return detector.findHighestVotes(signerIndex).stream()
        .limit(Message.MAX_CLAIM_COUNT)
        .map(SignedClaim.class::cast)
        .toList();
  }

  public void runMaintenance() {
    Arrays.fill(checkedCountsBySender, 0);
    Arrays.fill(lateCountsBySender, 0);
    checkedClaimCount = 0;
    checkedNullifyCount = 0;
    releaseEarlyVotes();
    detector.prune(certificates.getCurrentWindow());

    if (context.isOpen() && context.isReplaying()) {
      // The blocks that remain to be replayed record nearly all of the claims.
      return;
    }
    checkQueuedVotes();
    send(streamFixedAggregators(), earlyVotes.takeDueVotes(MAX_FORWARDED_EARLY_VOTE_COUNT));
    List<OfVote> votes = takeDueVotes();
    send(streamAggregators().filter(nodeIndex -> nodeIndex != context.selfIndex), votes);
    if (isAggregator()) {
      claimsToBroadcast.addAll(0, votes);
    }
    broadcastClaimsIfDue();
  }

  /** One of them may have dropped a closed epoch, which therefore also has the upcoming leaders. */
  private IntStream streamFixedAggregators() {
    return IntStream.concat(
        context.isOpen() ? IntStream.empty() : streamAggregators(),
        IntStream.range(0, FIXED_AGGREGATOR_COUNT).map(context.schedule::getLeader));
  }

  private void broadcastClaimsIfDue() {
    boolean isIntervalOver = context.getNowMs() - lastBroadcastMs >= NULLIFY_BROADCAST_INTERVAL_MS;
    if (claimsToBroadcast.stream()
        .anyMatch(vote -> isIntervalOver || vote.statement().kind() != VoteKind.NULLIFY)) {
      lastBroadcastMs = context.getNowMs();
      Lists.partition(claimsToBroadcast, Message.MAX_CLAIM_COUNT)
          .forEach(part -> send(context.streamPeers(), part));
      claimsToBroadcast.clear();
    }
  }

  /**
   * Signers take turns, so that none can bury another's vote. A signer's votes for blocks that
   * nobody proposed go last, since they are what it would bury its own under.
   */
  private List<OfVote> takeDueVotes() {
    long nowMs = context.getNowMs();
    Map<Integer, List<HeldVote>> dueVotesBySigner =
        detector.listDissentingVotes(certificates).stream()
            .filter(held -> held.isForwardDue(nowMs, services.clock))
            .sorted(
                Comparator.<HeldVote>comparingLong(held -> held.forwardedMs)
                    // An honest node that timed out alone also disagrees with the chain.
                    .thenComparing(held -> held.statement.kind() == VoteKind.NULLIFY)
                    .thenComparing(held -> !detector.isRecent(held.statement.window()))
                    .thenComparing(held -> !detector.isAboutProposedBlock(held.statement)))
            .collect(
                Collectors.groupingBy(
                    held -> held.signerIndex, LinkedHashMap::new, Collectors.toList()));
    List<OfVote> claims = new ArrayList<>();
    int voteCount = 0;
    int nullifyCount = 0;
    for (HeldVote held : RoundRobin.interleave(dueVotesBySigner.values())) {
      // Lone timeouts are most common under overload, when their checks would add to it.
      if (held.statement.kind() == VoteKind.NULLIFY
          && nullifyCount++ >= MAX_FORWARDED_NULLIFY_COUNT) {
        continue;
      }
      if (voteCount++ == MAX_FORWARDED_VOTE_COUNT) {
        break;
      }
      held.markForwarded(nowMs, services.clock);
      detector.findVerifiedVote(held.signerIndex, held.statement).ifPresent(claims::add);
    }
    return claims;
  }

  private boolean isAggregator() {
    return streamAggregators().anyMatch(nodeIndex -> nodeIndex == context.selfIndex);
  }

  private IntStream streamAggregators() {
    return services.getAggregatorIds.get().stream()
        .mapToInt(context.epoch.snapshot()::indexOf)
        .filter(nodeIndex -> nodeIndex >= 0);
  }

  private void send(IntStream nodeIndexes, List<OfVote> claims) {
    if (!claims.isEmpty()) {
      context.send(nodeIndexes, new Message.Claims(context.getEpochNumber(), List.copyOf(claims)));
    }
  }
}
