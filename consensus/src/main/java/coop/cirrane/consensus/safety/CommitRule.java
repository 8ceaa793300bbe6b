package coop.cirrane.consensus.safety;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.ExecutedBlock;
import java.util.List;
import java.util.Optional;

/** Only a finalization is a commit. It also commits the block's ancestors. */
public final class CommitRule {
  /**
   * One block to commit.
   *
   * @param head the block's own finalization with its header, if this node holds one
   */
  public record Commit(SignedBlock signed, ExecutedBlock executed, Optional<Head> head) {}

  private CommitRule() {}

  /**
   * Returns the blocks up to the highest finalized one that is executed, lowest first. The caller
   * stops after a block that closes the epoch.
   */
  public static List<Commit> findCommits(CertificateStore certificates, BlockTree tree) {
    for (Certificate finalization : certificates.getUncommittedFinalizations()) {
      List<PendingBlock> path = tree.getExecutedPath(finalization.blockHash());
      if (!path.isEmpty()) {
        checkState(
            tree.isChildOfCommitted(path.getFirst().header()),
            "the executed path to view %s does not extend the committed block",
            finalization.view());
        Head lastHead = Head.create(path.getLast().header(), finalization);
        return path.stream().map(block -> createCommit(block, lastHead, certificates)).toList();
      }
    }
    return List.of();
  }

  /** A tail block has the height of its boundary block, so its finalization is that one's head. */
  private static Commit createCommit(
      PendingBlock block, Head lastHead, CertificateStore certificates) {
    Optional<Head> head =
        block.header().height() == lastHead.header().height()
            ? Optional.of(lastHead)
            : certificates
                .findFinalization(block.view())
                .filter(finalization -> finalization.blockHash().equals(block.hash()))
                .map(finalization -> Head.create(block.header(), finalization));
    return new Commit(block.signed, requireNonNull(block.getExecuted()), head);
  }

  /** Returns the stored finalization of another block at the view of {@code certificate}. */
  public static Optional<Certificate> findConflictingFinalization(
      Certificate certificate, CertificateStore certificates) {
    return certificates
        .findFinalization(certificate.view())
        .filter(
            known ->
                certificate.kind() == VoteKind.FINALIZE
                    && !known.blockHash().equals(certificate.blockHash()));
  }
}
