package coop.cirrane.consensus.evidence;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import coop.cirrane.consensus.evidence.BallotClaims.Source;
import coop.cirrane.consensus.evidence.EarlyVotes.EarlyVote;
import coop.cirrane.consensus.evidence.EquivocationDetector.HeldVote;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.UnrecordedChoices;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** Both are per maintenance run, in the memory that a receiver needs. The last set may exceed. */
  private static final int MAX_FORWARDED_BYTES = 64 << 10;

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
      ClaimLimits limits,
      LateRecordClaims lateRecords,
      Consumer<Evidence> onEvidence,
      Consumer<ExecutedBlock> onCommitted,
      Supplier<List<String>> getAggregatorIds) {}

  public final EpochContext context;
  public final EquivocationDetector detector;
  private final CertificateStore certificates;
  private final Services services;
  private final BallotClaims ballotClaims;
  private final RecentSets recentSets;
  private final List<OfVote> claimsToBroadcast = new ArrayList<>();
  private final EarlyVotes earlyVotes;

  /** Forwarded votes that this node received as an aggregator, beyond its limits on checks. */
  private final SequencedMap<Integer, Deque<OfVote>> uncheckedVotesBySender = new LinkedHashMap<>();

  private final int[] checkedCountsBySender;
  private final int[] lateCountsBySender;
  private Function<Digest, @Nullable PendingBlock> findPendingBlock;
  private int checkedClaimCount;
  private int checkedNullifyCount;
  private long lastBroadcastMs = ReplicaContext.NEVER_MS;

  /**
   * Whether this node had dropped the epoch. It then takes any vote for new, so it must not forward
   * those of other holders: two nodes would reopen the epoch for each other without end.
   */
  boolean wasDropped;

  /** {@code findPendingBlock} returns the uncommitted block with a hash, or null. */
  public ClaimExchange(
      EpochContext context,
      CertificateStore certificates,
      Function<Digest, @Nullable PendingBlock> findPendingBlock,
      Services services) {
    this.context = context;
    this.certificates = certificates;
    this.services = services;
    this.findPendingBlock = findPendingBlock;
    OffenseReporter reporter = new OffenseReporter(context.getEpochNumber(), services.onEvidence);
    ClaimLimits limits = services.limits;
    detector =
        new EquivocationDetector(context, services.clock, reporter, services.log, limits.votes);
    ballotClaims =
        new BallotClaims(
            context,
            reporter,
            services.clock,
            services.log,
            limits.ballots,
            openingHash ->
                Optional.ofNullable(this.findPendingBlock.apply(openingHash))
                    .map(pending -> pending.header().batchSize())
                    .or(
                        () ->
                            context
                                .replica
                                .getFinalizedState()
                                .findBatch(openingHash)
                                .map(Batch::size)));
    earlyVotes = new EarlyVotes(context, services.clock, reporter, detector, limits.votes);
    recentSets = new RecentSets(context, ballotClaims);
    lateCountsBySender = new int[context.getNodeCount()];
    checkedCountsBySender = new int[context.getNodeCount()];

    Snapshot snapshot = context.epoch.snapshot();
    limits.votes.addStore(snapshot, new VoteQueueStore(uncheckedVotesBySender));
    limits.votes.addStore(snapshot, earlyVotes.asStore());
    limits.votes.addStore(snapshot, detector.asStore());
    limits.ballots.addStore(snapshot, ballotClaims);
  }

  /** Passes on the claims that outlive the exchange. Nothing may use it afterwards. */
  void close() {
    services.limits.removeEpoch(context.getEpochNumber());
    services.lateRecords.onExchangeClosed(context.epoch, ballotClaims.listIncompleteSets());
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
        case ClaimRecord.Ballots held ->
            ballotClaims.addBallots(
                new SharedSet(held.ballots()),
                HeldBallots.UNKNOWN_SENDER,
                Source.CLAIM_LOG,
                context.getNowMs());
        case ClaimRecord.ClosedBatch batch -> ballotClaims.addClosedBatch(batch.openingHash());
        case ClaimRecord.Offense _, ClaimRecord.Arrival _, ClaimRecord.ChainCursor _ ->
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

  /** Compares sets on their way to a block, whichever message carried them. */
  public void onSets(int senderIndex, List<SharedSet> sets) {
    if (!hasBallotSets()) {
      return;
    }
    long nowMs = context.getNowMs();
    logArrival(senderIndex, new Message.Ballots(context.getEpochNumber(), false, sets));
    for (SharedSet shared : sets) {
      if (context.isOpen()) {
        recentSets.addSet(shared, senderIndex, nowMs);
      } else {
        ballotClaims.addBallots(shared, senderIndex, Source.SIGNER_OR_RELAY, nowMs);
      }
    }
  }

  public void onLateRecord(int senderIndex, LateBallots record) {
    if (provesChangedChoices() && senderIndex != context.selfIndex) {
      services.lateRecords.addRecord(context, senderIndex, record);
    }
  }

  private boolean provesChangedChoices() {
    return context.epoch.rulesVersion() == RulesVersion.THIRD;
  }

  /** From rules version 4 on a set is no ballot, and must start no search of the chain. */
  private boolean hasBallotSets() {
    return context.epoch.rulesVersion() < RulesVersion.FOURTH;
  }

  Stream<ChoiceSearches.Search> streamDueSearches(long headHeight) {
    return provesChangedChoices() ? ballotClaims.streamDueSearches(headHeight) : Stream.empty();
  }

  void addRivals(String signerId, UnrecordedChoices.Rivals rivals) {
    int signerIndex = context.epoch.snapshot().indexOf(signerId);
    ballotClaims
        .streamVerifiedBallots(signerIndex)
        .map(set -> new UnrecordedChoices.SetOfEpoch(context.getEpochNumber(), set))
        .forEach(rivals.sets()::add);
  }

  /** Marks the held claims that a block of this or a later epoch may contradict. */
  void markChangedClaims(ExecutedBlock executed) {
    long height = executed.block().header().height();
    for (LateBallots record : executed.block().getBody().lateBallots()) {
      String nodeId = executed.epoch().snapshot().getNode(record.signerIndex()).nodeId();
      int signerIndex = context.epoch.snapshot().indexOf(nodeId);
      ballotClaims.onSignerChanged(signerIndex, height);
    }
    if (executed.epoch().number() != context.getEpochNumber()) {
      executed
          .addedBallots()
          .forEach(added -> ballotClaims.onBatchChanged(added.openingHash(), height));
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

  /** Returns the claims that this node holds and that {@link #logBallots} does not write. */
  Stream<ClaimRecord.Arrival> streamPendingClaims() {
    return Streams.concat(
        recentSets.mapSets(
            (senderIndex, shared) ->
                createArrival(
                    senderIndex,
                    new Message.Ballots(context.getEpochNumber(), false, List.of(shared)))),
        earlyVotes.streamVotes().map(early -> createArrival(early.senderIndex, early.message)));
  }

  Stream<ClaimRecord> streamOldRecords() {
    return Streams.concat(detector.streamOldRecords(), ballotClaims.streamOldRecords());
  }

  boolean hasRecentSets() {
    return !recentSets.isEmpty();
  }

  boolean hasRecentBallots() {
    return hasRecentSets() || ballotClaims.hasRecentBallots();
  }

  /** Follows the ledger's commit, but precedes that of a boundary block. */
  public void onCommitted(ExecutedBlock executed) {
    Block block = executed.block();
    ClaimRecord.Commit commit =
        new ClaimRecord.Commit(
            context.getEpochNumber(), block.view(), block.hash(), block.header().closesEpoch());
    services.log.addRecord(commit);
    detector.onCommitted(commit);
    if (block.header().extension().isPresent() || block.hasParts()) {
      return; // It holds no ballot of rules versions 1 to 3.
    }
    recentSets.onCommitted(block.getBody());
    services.onCommitted.accept(executed);
    if (block.header().closesEpoch()) {
      recentSets.passOnAllSets();
      ballotClaims.compareWithFinalTallies();
    }
    ballotClaims.onCommitted(executed);
    for (BallotSet set : executed.uncountedBallots().setsWithVoidLeaves()) {
      ballotClaims.addBallots(
          new SharedSet(set), HeldBallots.UNKNOWN_SENDER, Source.FINAL_BLOCK, context.getNowMs());
    }
  }

  static boolean hasClaims(Message message) {
    return message instanceof Message.Vote
        || message instanceof Message.Ballots
        || message instanceof Message.Claims
        || message instanceof Message.LateVote
        || (message instanceof Message.Escalation escalation
            && escalation.input().ballotSets().size() + escalation.input().lateBallots().size()
                == 1);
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
      case Message.Ballots ballots ->
          onSets(
              senderIndex,
              ballots.sets().stream()
                  .filter(shared -> isAccepted.test(shared.set().signerIndex()))
                  .toList());
      case Message.LateVote vote when isAccepted.test(vote.record().signerIndex()) ->
          onLateRecord(senderIndex, vote.record());
      case Message.Escalation escalation when !escalation.input().lateBallots().isEmpty() ->
          holdClaims(
              peerId,
              new Message.LateVote(message.epoch(), escalation.input().lateBallots().getFirst()));
      case Message.Escalation escalation ->
          holdClaims(
              peerId,
              new Message.Ballots(
                  message.epoch(),
                  false,
                  Lists.transform(escalation.input().ballotSets(), SharedSet::new)));
      case Message.Claims claims ->
          onClaims(
              senderIndex,
              new Message.Claims(
                  claims.epoch(),
                  claims.claims().stream()
                      .filter(claim -> claim.attestation().streamSigners().allMatch(isAccepted))
                      .toList(),
                  claims.sets().stream()
                      .filter(set -> isAccepted.test(set.signerIndex()))
                      .toList()));
      default -> {}
    }
  }

  public void onClaims(int senderIndex, Message.Claims claims) {
    List<BallotSet> sets = hasBallotSets() ? claims.sets() : List.of();
    if (!sets.isEmpty()) {
      logArrival(senderIndex, new Message.Claims(claims.epoch(), List.of(), sets));
    }
    for (BallotSet set : sets) {
      ballotClaims.addBallots(
          new SharedSet(set),
          senderIndex,
          senderIndex == set.signerIndex() ? Source.SIGNER_OR_RELAY : Source.OTHER_HOLDER,
          context.getNowMs());
    }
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
      services.limits.votes.reserveBytes(VoteQueueStore.VOTE_BYTES);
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

  /** Like {@link #findVotes}, for unrecorded ballot sets. */
  public List<BallotSet> findSets(int signerIndex) {
    recentSets.passOnSetsOf(signerIndex);
    return ballotClaims
        .streamVerifiedBallots(signerIndex)
        .limit(Message.MAX_RECOVERY_SET_COUNT)
        .toList();
  }

  void logBallots() {
    ballotClaims.logBallots();
  }

  /**
   * {@code areBallotsLate} tells that this node's own ballots are overdue. Honest sets are then
   * unrecorded in general, so it passes on fewer at a time.
   */
  public void runMaintenance(boolean areBallotsLate) {
    if (!context.isOpen()) {
      // Releases the block tree of the closed epoch.
      findPendingBlock = _ -> null;
    }
    Arrays.fill(checkedCountsBySender, 0);
    Arrays.fill(lateCountsBySender, 0);
    checkedClaimCount = 0;
    checkedNullifyCount = 0;
    releaseEarlyVotes();
    detector.prune(certificates.getCurrentWindow());
    recentSets.runMaintenance(areBallotsLate);
    ballotClaims.runMaintenance();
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
    List<BallotSet> dueBallots =
        ballotClaims.takeDueBallots(
            areBallotsLate ? MAX_FORWARDED_BYTES_IF_LATE : MAX_FORWARDED_BYTES);
    for (List<BallotSet> chunk : Lists.partition(dueBallots, Message.MAX_CLAIM_COUNT)) {
      context.send(
          streamFixedAggregators(), new Message.Claims(context.getEpochNumber(), List.of(), chunk));
    }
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
