package coop.cirrane.consensus.evidence;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.evidence.SignedClaim.OfSheet;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Brings together the halves of an offense that different nodes hold. A holder passes votes that
 * disagree with the chain to the current and upcoming leaders, which send them to all nodes.
 * Unrecorded sheets are too many to broadcast. They go to the leaders of the epoch's first windows,
 * on which all holders agree whenever they send.
 *
 * <p>It outlives its epoch by the retention period, with the leaders of later epochs as its
 * aggregators.
 */
public final class ClaimExchange {
  private static final long FORWARD_INTERVAL_MS = 10_000;

  /** Each of these costs a pairing check, so both are per sweep. */
  private static final int MAX_FORWARDED_VOTE_COUNT = 8;

  private static final int MAX_FORWARDED_NULLIFY_COUNT = 2;
  private static final int MAX_CHECKED_CLAIM_COUNT = Message.MAX_CLAIM_COUNT;

  private static final int MAX_EARLY_VOTES_PER_SENDER = 16;

  /** Each is drawn by weight, so all are faulty in fewer than one of 3^12 epochs. */
  private static final int FIXED_AGGREGATOR_COUNT = 12;

  /** A vote of a window that this node, which may be lagging, has not nearly reached. */
  private record EarlyVote(long window, Runnable onWindowReached) {}

  public final EpochContext context;
  private final CertificateStore certificates;
  private final EquivocationDetector detector;
  private final SheetClaims sheetClaims;
  private final List<SignedClaim> claimsToBroadcast = new ArrayList<>();
  private final Supplier<List<String>> getAggregatorIds;
  private final Map<Integer, Deque<EarlyVote>> earlyVotesBySender = new LinkedHashMap<>();
  private final int[] checkedCountsBySender;
  private int checkedClaimCount;

  public ClaimExchange(
      EpochContext context,
      CertificateStore certificates,
      EquivocationDetector detector,
      SheetClaims sheetClaims,
      Supplier<List<String>> getAggregatorIds) {
    this.context = context;
    this.certificates = certificates;
    this.detector = detector;
    this.sheetClaims = sheetClaims;
    this.getAggregatorIds = getAggregatorIds;
    checkedCountsBySender = new int[context.getNodeCount()];
  }

  /** Keeps a vote for evidence, and returns whether it is near enough to count. */
  public boolean holdVote(int senderIndex, Message.Vote vote) {
    Statement statement = vote.statement();
    if (statement.kind() == VoteKind.PROPOSE
        || deferIfEarly(senderIndex, statement, () -> addVote(senderIndex, vote))
        || (statement.window() < certificates.getCurrentWindow() - 1
            && !detector.isRetained(statement.window()))) {
      return false;
    }
    addVote(senderIndex, vote);
    return true;
  }

  private void addVote(int senderIndex, Message.Vote vote) {
    detector.addVote(
        senderIndex,
        new OfVote(vote.statement(), context.toAttestation(senderIndex, vote.signature())));
  }

  private boolean deferIfEarly(int senderIndex, Statement statement, Runnable onWindowReached) {
    if (!isEarly(statement.window())) {
      return false;
    }
    Deque<EarlyVote> votes =
        earlyVotesBySender.computeIfAbsent(senderIndex, _ -> new ArrayDeque<>());
    if (votes.size() == MAX_EARLY_VOTES_PER_SENDER) {
      votes.removeFirst();
    }
    votes.add(new EarlyVote(statement.window(), onWindowReached));
    return true;
  }

  private boolean isEarly(long window) {
    return window > certificates.getCurrentWindow() + 1;
  }

  private void releaseEarlyVotes() {
    List<EarlyVote> dueVotes = new ArrayList<>();
    for (Deque<EarlyVote> votes : earlyVotesBySender.values()) {
      votes.removeIf(vote -> !isEarly(vote.window()) && dueVotes.add(vote));
    }
    earlyVotesBySender.values().removeIf(Deque::isEmpty);
    dueVotes.forEach(vote -> vote.onWindowReached().run());
  }

  public void onCommitted(Block block) {
    detector.onCommitted(block);
    sheetClaims.onCommitted(block);
  }

  /** Takes what can be evidence from a message that arrives after the epoch has closed. */
  public void onLateMessage(int senderIndex, Message message) {
    switch (message) {
      case Message.Vote vote -> holdVote(senderIndex, vote);
      case Message.SheetVote sheet -> sheetClaims.onSheet(senderIndex, sheet);
      case Message.SheetBundle bundle -> sheetClaims.onBundle(bundle);
      case Message.Claims claims -> onClaims(senderIndex, claims.claims());
      default -> {}
    }
  }

  public void onClaims(int senderIndex, List<SignedClaim> claims) {
    boolean isAggregator =
        streamAggregators().anyMatch(nodeIndex -> nodeIndex == context.selfIndex);

    for (SignedClaim claim : claims) {
      int[] signers = claim.attestation().streamSigners().limit(2).toArray();
      if (signers.length != 1 || !claim.attestation().fitsNodeCount(context.getNodeCount())) {
        context.ignoreNode(senderIndex, "a forwarded claim does not have one signer");
        return;
      }
      boolean isValid = true;
      if (claim instanceof OfSheet sheet
          && sheet.attestation() instanceof Attestation.Single single) {
        sheetClaims.onForwardedSheet(senderIndex, sheet.sheet(), single);
      } else if (claim instanceof OfVote vote
          && detector.isNew(signers[0], vote.statement())
          && !deferIfEarly(
              senderIndex, vote.statement(), () -> onClaims(senderIndex, List.of(vote)))) {
        boolean isProposal =
            vote.statement().kind() == VoteKind.PROPOSE
                && vote.attestation() instanceof Attestation.Single;
        boolean isKept =
            (isAggregator || isProposal)
                && checkedCountsBySender[senderIndex] < MAX_FORWARDED_VOTE_COUNT
                && checkedClaimCount < MAX_CHECKED_CLAIM_COUNT;
        if (isKept || detector.hasConflict(signers[0], vote.statement())) {
          isValid = detector.verify(vote).isPresent();
          if (isValid && detector.addVote(signers[0], vote) && isAggregator && isKept) {
            claimsToBroadcast.add(vote);
          }
          checkedCountsBySender[senderIndex]++;
          checkedClaimCount++;
        }
      }
      if (!isValid) {
        context.ignoreNode(senderIndex, "invalid signature on a forwarded claim");
        return;
      }
    }
  }

  public void runMaintenance() {
    Arrays.fill(checkedCountsBySender, 0);
    checkedClaimCount = 0;
    releaseEarlyVotes();
    detector.prune(certificates.getCurrentWindow());
    List<SignedClaim> votes = takeDueVotes();
    send(streamAggregators().filter(nodeIndex -> nodeIndex != context.selfIndex), votes);
    if (streamAggregators().anyMatch(nodeIndex -> nodeIndex == context.selfIndex)) {
      claimsToBroadcast.addAll(0, votes);
    }
    send(context.streamPeers(), claimsToBroadcast.stream().limit(Message.MAX_CLAIM_COUNT).toList());
    claimsToBroadcast.clear();
    sheetClaims.sweep();
    for (List<SignedClaim> sheets :
        Lists.partition(sheetClaims.takeDueSheets(FORWARD_INTERVAL_MS), Message.MAX_CLAIM_COUNT)) {
      // A fixed aggregator that has restarted no longer serves a closed epoch.
      send(
          IntStream.concat(
              context.isOpen() ? IntStream.empty() : streamAggregators(),
              IntStream.range(0, FIXED_AGGREGATOR_COUNT).map(context.schedule::getLeader)),
          sheets);
    }
  }

  /**
   * Nullify votes go last, since an honest node that timed out alone also disagrees with the chain.
   */
  private List<SignedClaim> takeDueVotes() {
    long nowMs = context.getNowMs();
    List<EquivocationDetector.HeldVote> dueVotes =
        detector.listDissentingVotes(certificates).stream()
            .filter(held -> nowMs - held.forwardedMs >= FORWARD_INTERVAL_MS)
            .sorted(
                Comparator.<EquivocationDetector.HeldVote>comparingLong(held -> held.forwardedMs)
                    .thenComparing(held -> held.claim.statement().kind()))
            .limit(MAX_FORWARDED_VOTE_COUNT)
            .collect(Collectors.toCollection(ArrayList::new));
    // Lone timeouts are most common under overload, when their checks would add to it.
    dueVotes.removeAll(
        dueVotes.stream()
            .filter(held -> held.claim.statement().kind() == VoteKind.NULLIFY)
            .skip(MAX_FORWARDED_NULLIFY_COUNT)
            .toList());
    dueVotes.forEach(held -> held.forwardedMs = nowMs);
    return dueVotes.stream().flatMap(held -> detector.verify(held.claim).stream()).toList();
  }

  private IntStream streamAggregators() {
    return getAggregatorIds.get().stream()
        .mapToInt(context.epoch.snapshot()::indexOf)
        .filter(nodeIndex -> nodeIndex >= 0);
  }

  private void send(IntStream nodeIndexes, List<SignedClaim> claims) {
    if (!claims.isEmpty()) {
      context.send(nodeIndexes, new Message.Claims(context.getEpochNumber(), claims));
    }
  }
}
