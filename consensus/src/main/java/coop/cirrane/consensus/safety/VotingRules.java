package coop.cirrane.consensus.safety;

import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.SignatureScheme;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * When a node may sign: the table "Views and votes" of docs/internals/consensus.md, as pure
 * functions. A caller may withhold a vote that these rules allow, and must sign no other.
 */
public final class VotingRules {
  private VotingRules() {}

  /** Returns whether the scheduled leader of its view signed the block, in {@code epoch}. */
  public static boolean isSignedByLeader(
      SignedBlock signed, Epoch epoch, Schedule schedule, SignatureScheme scheme) {
    BlockHeader header = signed.block().header();
    return header.epoch() == epoch.number()
        && header.leaderIndex() == schedule.getLeader(Views.getWindow(header.view()))
        && signed.toClaim().verify(scheme, epoch);
  }

  /** Returns whether a notarize vote at {@code view} is still possible, for whichever block. */
  public static boolean isOpenForNotarize(
      long view, CertificateStore certificates, OwnVotes votes) {
    long window = Views.getWindow(view);
    return votes.isSignable(certificates.getCurrentView())
        && view >= certificates.getCurrentView()
        && window == certificates.getCurrentWindow()
        && !votes.hasNullified(view)
        && votes.findNotarizedHash(view).isEmpty();
  }

  /**
   * The block must be durable, so that it can be fetched after every node has lost power. An epoch
   * of rules version 1 is extended only by the upgrade, or by a tail block.
   */
  public static boolean mayNotarize(
      PendingBlock block, BlockTree tree, CertificateStore certificates, OwnVotes votes) {
    return isOpenForNotarize(block.view(), certificates, votes)
        && block.getExecuted() != null
        && (block.header().isTail()
            || block.block().hasParts()
            || !block.getExecuted().epoch().isVersion1())
        && block.hasValidSignatures()
        && block.isDurable()
        && hasSafeParent(block.header(), tree, certificates, votes);
  }

  /**
   * Inside a window, this node's own vote for the parent is as good as the parent's notarization:
   * if the child is notarized, then the parent has too many honest votes for a rival to be
   * notarized. The header of such a block always names the previous view as its parent.
   */
  public static boolean hasSafeParent(
      BlockHeader header, BlockTree tree, CertificateStore certificates, OwnVotes votes) {
    boolean isParentNotarized =
        tree.isChildOfCommitted(header)
            || certificates.isNotarized(header.parentView(), header.parentHash());
    return Views.isWindowStart(header.view())
        ? isParentNotarized && certificates.isGapNullified(header.parentView(), header.view())
        : isParentNotarized
            || votes
                .findNotarizedHash(header.parentView())
                .equals(Optional.of(header.parentHash()));
  }

  /** Requires that the caller holds a notarization at {@code view}, and votes for its block. */
  public static boolean mayFinalize(long view, OwnVotes votes) {
    return votes.isSignable(view)
        && view > votes.getLastFinalizeView()
        && !votes.hasNullified(view);
  }

  /** The vote covers {@code view} and the rest of its window, and no earlier view. */
  public static boolean mayNullify(long view, CertificateStore certificates, OwnVotes votes) {
    return votes.isSignable(view)
        && view >= certificates.getCurrentView()
        && Views.getWindow(view) == certificates.getCurrentWindow()
        && view > votes.getLastFinalizeView();
  }

  /**
   * Returns the first window of {@code epochNumber} in which no earlier process of this node can
   * have proposed. The rules allow a leader to propose one window early, so a rejoin also excludes
   * the first window in which the node votes.
   *
   * @param firstView the first signable view: above 0 only after a rejoin in this epoch
   */
  public static long computeFirstProposableWindow(
      SigningHistory history, long epochNumber, long firstView) {
    long window = firstView > 0 ? Views.getWindow(firstView) + 1 : 0;
    OptionalLong earlierRejoinView = history.findLastUncoveredView(epochNumber);
    if (earlierRejoinView.isPresent()) {
      window = Math.max(window, Views.getWindow(earlierRejoinView.getAsLong()) + 2);
    }
    for (JournalRecord.SignedVote vote : history.getVotes(epochNumber)) {
      if (vote.statement().kind() == VoteKind.PROPOSE) {
        window = Math.max(window, vote.statement().window() + 1);
      }
    }
    return window;
  }
}
