package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.ledger.BallotChecks;
import coop.cirrane.ledger.BallotChecks.Target;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.SignerBallots;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Proves the conflicts among the ballots of final blocks, whichever message or leader brought them
 * there. It works through the stored {@link BallotChecks} of one kind, so no budget applies. Its
 * cursor follows its evidence in the claim log, so a restart repeats work but skips none.
 */
public final class ChainConflicts {
  private record Comparison(Optional<Evidence> evidence, SignerBallots.Page page) {}

  private final ReplicaContext replica;
  private final BallotChecks.Kind kind;
  private final ClaimLog log;
  private final Consumer<Evidence> onEvidence;

  /** The offenders that this instance has proved in epoch {@link #provenEpochNumber}. */
  private final BitSet provenSigners = new BitSet();

  private long provenEpochNumber = -1;
  private boolean isRunning;

  public ChainConflicts(
      ReplicaContext replica, BallotChecks.Kind kind, ClaimLog log, Consumer<Evidence> onEvidence) {
    this.replica = replica;
    this.kind = kind;
    this.log = log;
    this.onEvidence = onEvidence;
  }

  /** Starts on the checks that this node has not made, unless it is working on them. */
  public void runChecks() {
    if (!isRunning) {
      replica.ledger().findBallotChecks(kind, log.getChainCursor(kind)).ifPresent(this::readBlock);
    }
  }

  private void readBlock(BallotChecks checks) {
    isRunning = true;
    replica.host().offload(() -> loadBlock(checks), Runnable::run);
  }

  /** Runs on the worker, and returns the next step of the replica thread. */
  private Runnable loadBlock(BallotChecks checks) {
    try {
      Optional<Block> block = replica.ledger().findBlock(checks.height());
      return block.isPresent()
          ? () -> checkNextTarget(block.get(), new ArrayDeque<>(checks.targets()))
          : () -> finishBlock(checks.height());
    } catch (HistoryUnavailableException e) {
      return () ->
          replica.host().schedule(BallotClaims.REPAIR_POLL_INTERVAL_MS, () -> readBlock(checks));
    }
  }

  private void finishBlock(long height) {
    log.setChainCursor(kind, height + 1);
    isRunning = false;
    runChecks();
  }

  private void checkNextTarget(Block block, Queue<Target> targets) {
    if (block.header().epoch() != provenEpochNumber) {
      provenEpochNumber = block.header().epoch();
      provenSigners.clear();
    }
    Target target = targets.poll();
    while (target != null && provenSigners.get(target.signerIndex())) {
      target = targets.poll();
    }
    if (target == null) {
      finishBlock(block.header().height());
    } else {
      checkTarget(block, target, 0, () -> checkNextTarget(block, targets));
    }
  }

  /** A conflict costs one read per offender. Void leaves have no such bound, so they are paced. */
  private void checkTarget(Block block, Target target, long fromHeight, Runnable onDone) {
    long startMs = replica.getNowMs();
    replica
        .host()
        .offload(
            () -> comparePage(replica.ledger(), block, target, fromHeight),
            result -> {
              if (result.evidence.isPresent()) {
                provenSigners.set(target.signerIndex());
                onEvidence.accept(result.evidence.get());
                onDone.run();
                return;
              }
              replica
                  .host()
                  .schedule(
                      BallotClaims.computeReadPauseMs(result.page, replica.getNowMs() - startMs),
                      () ->
                          result
                              .page
                              .nextHeight()
                              .ifPresentOrElse(
                                  height -> checkTarget(block, target, height, onDone), onDone));
            });
  }

  /** The index omits {@code block} if that adds no ballot at the positions. */
  private static Comparison comparePage(
      Ledger ledger, Block block, Target target, long fromHeight) {
    BitSet positions = new BitSet();
    if (target.position() == Target.ANY_POSITION) {
      positions.set(0, Target.ANY_POSITION);
    } else {
      positions.set(target.position());
    }
    List<SignedClaim.OfBallots> claims =
        new SignerBallots(target.openingHash(), target.signerIndex(), positions)
            .listClaims(block.getBody());
    BitSet claimedPositions = new BitSet();
    claims.forEach(
        claim -> claimedPositions.or(SparseChoices.of(claim.sheet().choices()).listPositions()));
    claimedPositions.and(positions);
    long epochNumber = block.header().epoch();
    SignerBallots.Page page =
        ledger.readBallots(
            epochNumber,
            new SignerBallots(target.openingHash(), target.signerIndex(), claimedPositions),
            fromHeight);
    Optional<Evidence> evidence =
        claims.stream()
            .flatMap(
                claim ->
                    Stream.concat(claims.stream(), page.claims().stream())
                        .filter(rival -> claim.findOffense(rival).isPresent())
                        .<Evidence>map(rival -> Evidence.create(epochNumber, claim, rival)))
            .findFirst();
    return new Comparison(evidence, page);
  }
}
