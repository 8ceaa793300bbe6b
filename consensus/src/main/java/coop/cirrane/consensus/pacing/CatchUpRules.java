package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;

/** Classifies how far this node's ledger is behind its finalizations. It affects only speed. */
public final class CatchUpRules {
  private static final int MAX_LAG_VIEW_COUNT = 12;

  /** Nullified windows also put views between the committed and the finalized one. */
  private static final int MAX_LAG_FINALIZATION_COUNT = 4;

  private CatchUpRules() {}

  /** Returns whether this node has too many final blocks to catch up on to lead or relay. */
  public static boolean isLagging(CertificateStore certificates) {
    return !isNearTip(certificates)
        && certificates.getUncommittedFinalizations().size() > MAX_LAG_FINALIZATION_COUNT;
  }

  public static boolean isNearTip(CertificateStore certificates) {
    return countUncommittedViews(certificates) <= MAX_LAG_VIEW_COUNT;
  }

  /** Returns whether the final blocks that this node lacks are best fetched in bulk. */
  public static boolean isFarBehind(CertificateStore certificates) {
    return countUncommittedViews(certificates) > 2 * Views.WINDOW_LENGTH;
  }

  /**
   * Returns whether a certificate is worth its pairing. Final blocks that come in bulk bring their
   * own proofs, so a replay needs only the finalizations that show its lag, and who leads.
   */
  public static boolean isUseful(
      Statement statement, CertificateStore certificates, boolean isReplaying) {
    long finalizedView = certificates.getFinalizedView();
    long firstUsefulView = finalizedView;
    if (isReplaying && statement.kind() == VoteKind.FINALIZE) {
      long nextWindowView = Views.getFirstView(Views.getWindow(finalizedView + 1) + 1);
      firstUsefulView = Math.min(finalizedView + MAX_LAG_VIEW_COUNT, nextWindowView - 1);
    }
    return !(isReplaying && statement.kind() == VoteKind.NOTARIZE)
        && (statement.view() >= firstUsefulView || !isFarBehind(certificates));
  }

  private static long countUncommittedViews(CertificateStore certificates) {
    return certificates.getFinalizedView() - certificates.getCommittedView();
  }
}
