package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.SignerBallots;
import coop.cirrane.ledger.UncountedBallots;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Proves the conflicts among the ballots of final blocks, whichever message or leader brought them
 * there. Execution finds each conflict, so no budget applies, and each offender costs one read.
 */
final class ChainConflicts {
  private final EpochContext context;
  private final OffenseReporter reporter;
  private final BitSet signersInProgress = new BitSet();

  ChainConflicts(EpochContext context, OffenseReporter reporter) {
    this.context = context;
    this.reporter = reporter;
  }

  void onCommitted(ExecutedBlock executed) {
    for (UncountedBallots.Conflict conflict : executed.uncountedBallots().conflicts()) {
      int signerIndex = conflict.signerIndex();
      if (!signersInProgress.get(signerIndex)
          && !reporter.isProven(OffenseKind.CONFLICTING_BALLOTS, signerIndex)) {
        signersInProgress.set(signerIndex);
        // The result is also needed after a boundary block has closed the epoch.
        context
            .replica
            .host()
            .offload(
                () -> readClaims(conflict, executed.block().getBody()),
                claims -> {
                  signersInProgress.clear(signerIndex);
                  reportFirstConflict(claims);
                });
      }
    }
  }

  /** The index omits the block of {@code body} if that adds no ballot at the position. */
  private List<SignedClaim.OfBallots> readClaims(
      UncountedBallots.Conflict conflict, BlockBody body) {
    BitSet positions = new BitSet();
    positions.set(conflict.position());
    List<SignedClaim.OfBallots> claims =
        new ArrayList<>(
            new SignerBallots(conflict.openingHash(), conflict.signerIndex(), positions)
                .listClaims(body));
    claims.addAll(
        context
            .replica
            .ledger()
            .readBallots(
                context.getEpochNumber(),
                conflict.openingHash(),
                conflict.signerIndex(),
                positions));
    return claims;
  }

  /**
   * All claims have a ballot at one position, so the first conflicts with another if any two do.
   */
  private void reportFirstConflict(List<SignedClaim.OfBallots> claims) {
    claims.stream()
        .filter(claim -> claim.findOffense(claims.getFirst()).isPresent())
        .findFirst()
        .ifPresent(claim -> reporter.reportOffense(claims.getFirst(), claim));
  }
}
