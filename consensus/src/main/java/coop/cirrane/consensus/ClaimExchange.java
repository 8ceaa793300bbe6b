package coop.cirrane.consensus;

import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.evidence.SignedClaim.OfSheet;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.vote.VoteKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Brings together the halves of an offense that different nodes hold. A holder passes votes that
 * disagree with the chain to the current and upcoming leaders, which send them to all nodes.
 * Unrecorded sheets go to the current leader, which records them or finds the conflict.
 */
final class ClaimExchange {
  private static final long FORWARD_INTERVAL_MS = 10_000;

  /** Each of these costs a pairing check, so both are per sweep. */
  private static final int MAX_FORWARDED_VOTE_COUNT = 8;

  private static final int MAX_CHECKED_CLAIM_COUNT = Message.MAX_CLAIM_COUNT;

  private final EpochContext context;
  private final CertificateStore certificates;
  private final EquivocationDetector detector;
  private final SheetPool sheetPool;
  private final List<SignedClaim> claimsToBroadcast = new ArrayList<>();
  private final BitSet servedSenders = new BitSet();
  private int checkedClaimCount;

  ClaimExchange(
      EpochContext context,
      CertificateStore certificates,
      EquivocationDetector detector,
      SheetPool sheetPool) {
    this.context = context;
    this.certificates = certificates;
    this.detector = detector;
    this.sheetPool = sheetPool;
  }

  void onClaims(int senderIndex, List<SignedClaim> claims) {
    boolean isHub = streamHubs().anyMatch(nodeIndex -> nodeIndex == context.selfIndex);
    int budget = servedSenders.get(senderIndex) ? 0 : MAX_FORWARDED_VOTE_COUNT;
    for (SignedClaim claim : claims) {
      int[] signers = claim.attestation().streamSigners().limit(2).toArray();
      if (signers.length != 1 || !claim.attestation().fitsNodeCount(context.getNodeCount())) {
        context.ignoreNode(senderIndex, "a forwarded claim does not have one signer");
        return;
      }
      boolean isValid = true;
      if (claim instanceof OfSheet sheet
          && sheet.attestation() instanceof Attestation.Single single) {
        isValid = detector.verify(sheet).isPresent();
        if (isValid) {
          sheetPool.onForwardedSheet(sheet.sheet(), single);
        }
      } else if (claim instanceof OfVote vote && detector.isNew(signers[0], vote.statement())) {
        boolean isProposal =
            vote.statement().kind() == VoteKind.PROPOSE
                && vote.attestation() instanceof Attestation.Single;
        boolean isKept =
            vote.statement().window() <= certificates.getCurrentWindow()
                && (isHub || isProposal)
                && budget > 0
                && checkedClaimCount < MAX_CHECKED_CLAIM_COUNT;
        if (isKept || detector.hasConflict(signers[0], vote.statement())) {
          isValid = detector.verify(vote).isPresent();
          if (isValid && detector.addVote(signers[0], vote) && isHub && isKept) {
            claimsToBroadcast.add(vote);
          }
          servedSenders.set(senderIndex);
          budget--;
          checkedClaimCount++;
        }
      }
      if (!isValid) {
        context.ignoreNode(senderIndex, "invalid signature on a forwarded claim");
        return;
      }
    }
  }

  void sweep() {
    servedSenders.clear();
    checkedClaimCount = 0;
    detector.prune(certificates.getCurrentWindow());
    List<SignedClaim> votes = takeDueVotes();
    send(streamHubs().filter(nodeIndex -> nodeIndex != context.selfIndex), votes);
    if (streamHubs().anyMatch(nodeIndex -> nodeIndex == context.selfIndex)) {
      claimsToBroadcast.addAll(0, votes);
    }
    send(context.streamPeers(), claimsToBroadcast.stream().limit(Message.MAX_CLAIM_COUNT).toList());
    claimsToBroadcast.clear();
    send(
        IntStream.of(context.schedule.getLeader(certificates.getCurrentWindow())),
        sheetPool.sweep(context.environment.getFinalizedState()));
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
            .toList();
    dueVotes.forEach(held -> held.forwardedMs = nowMs);
    return dueVotes.stream().flatMap(held -> detector.verify(held.claim).stream()).toList();
  }

  private IntStream streamHubs() {
    return IntStream.rangeClosed(0, Pacemaker.UPCOMING_WINDOW_COUNT)
        .map(offset -> context.schedule.getLeader(certificates.getCurrentWindow() + offset));
  }

  private void send(IntStream nodeIndexes, List<SignedClaim> claims) {
    if (!claims.isEmpty()) {
      context.send(nodeIndexes, new Message.Claims(context.getEpochNumber(), claims));
    }
  }
}
