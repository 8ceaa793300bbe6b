package coop.cirrane.consensus.evidence;

import static java.util.Objects.requireNonNullElse;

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
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Proves the conflicts among the ballots of final blocks, whichever message or leader brought them
 * there. It works through the stored {@link BallotChecks} of one kind, so no budget applies. Its
 * cursor follows its evidence in the claim log, so a restart repeats work but skips none. A block
 * whose checks await a repair holds the cursor, but delays no later block.
 */
public final class ChainConflicts {
  private static final int MAX_POSTPONED_BLOCK_COUNT = 65_536;

  private record Comparison(Optional<Evidence> evidence, SignerBallots.Page page) {}

  private final ReplicaContext replica;
  private final BallotChecks.Kind kind;
  private final ClaimLog log;
  private final Consumer<Evidence> onEvidence;

  /** The offenders that this instance has proved in epoch {@link #provenEpochNumber}. */
  private final BitSet provenSigners = new BitSet();

  /** The blocks below {@link #nextHeight} whose checks await a repair. */
  private final NavigableSet<Long> postponedHeights = new TreeSet<>();

  private long provenEpochNumber = -1;
  private long nextHeight;
  private boolean isRunning;
  private boolean isRetrying;

  public ChainConflicts(
      ReplicaContext replica, BallotChecks.Kind kind, ClaimLog log, Consumer<Evidence> onEvidence) {
    this.replica = replica;
    this.kind = kind;
    this.log = log;
    this.onEvidence = onEvidence;
  }

  /** Starts on the checks that this node has not made, unless it is working on them. */
  public void runChecks() {
    if (!isRunning && postponedHeights.size() < MAX_POSTPONED_BLOCK_COUNT) {
      nextHeight = Math.max(nextHeight, log.getChainCursor(kind));
      replica.ledger().findBallotChecks(kind, nextHeight).ifPresent(this::startBlock);
    }
  }

  private void startBlock(BallotChecks checks) {
    isRunning = true;
    checkBlock(
        checks,
        isComplete -> {
          nextHeight = checks.height() + 1;
          finishBlock(checks.height(), isComplete);
          if (!isRetrying) {
            scheduleRetry(0, BallotClaims.REPAIR_POLL_INTERVAL_MS);
          }
          isRunning = false;
          runChecks();
        });
  }

  /** Cycles through the postponed blocks until none is left. */
  private void scheduleRetry(long afterHeight, long delayMs) {
    isRetrying = !postponedHeights.isEmpty();
    if (isRetrying) {
      long height =
          requireNonNullElse(postponedHeights.higher(afterHeight), postponedHeights.first());
      replica.host().schedule(delayMs, () -> retryBlock(height));
    }
  }

  private void retryBlock(long height) {
    Consumer<Boolean> onDone =
        isComplete -> {
          finishBlock(height, isComplete);
          scheduleRetry(height, isComplete ? 0 : BallotClaims.REPAIR_POLL_INTERVAL_MS);
          runChecks();
        };
    // Pruning can have deleted the checks.
    replica
        .ledger()
        .findBallotChecks(kind, height)
        .filter(checks -> checks.height() == height)
        .ifPresentOrElse(checks -> checkBlock(checks, onDone), () -> onDone.accept(true));
  }

  private void finishBlock(long height, boolean isComplete) {
    if (isComplete) {
      postponedHeights.remove(height);
      log.setChainCursor(kind, postponedHeights.isEmpty() ? nextHeight : postponedHeights.first());
    } else {
      postponedHeights.add(height);
    }
  }

  /** {@code onDone} receives false if a check awaits a repair. */
  private void checkBlock(BallotChecks checks, Consumer<Boolean> onDone) {
    replica.host().offload(() -> loadBlock(checks, onDone), Runnable::run);
  }

  /** Runs on the worker, and returns the next step of the replica thread. */
  private Runnable loadBlock(BallotChecks checks, Consumer<Boolean> onDone) {
    try {
      Optional<Block> block = replica.ledger().findBlock(checks.height());
      return block.isPresent()
          ? () -> checkNextTarget(block.get(), new ArrayDeque<>(checks.targets()), true, onDone)
          : () -> onDone.accept(true);
    } catch (HistoryUnavailableException e) {
      return () -> onDone.accept(false);
    }
  }

  private void checkNextTarget(
      Block block, Queue<Target> targets, boolean isComplete, Consumer<Boolean> onDone) {
    Target target = targets.poll();
    while (target != null && getProvenSigners(block).get(target.signerIndex())) {
      target = targets.poll();
    }
    if (target == null) {
      onDone.accept(isComplete);
    } else {
      checkTarget(
          block,
          target,
          0,
          isCompared -> checkNextTarget(block, targets, isComplete && isCompared, onDone));
    }
  }

  private BitSet getProvenSigners(Block block) {
    if (block.header().epoch() != provenEpochNumber) {
      provenEpochNumber = block.header().epoch();
      provenSigners.clear();
    }
    return provenSigners;
  }

  /** A conflict costs one read per offender. Void leaves have no such bound, so they are paced. */
  private void checkTarget(Block block, Target target, long fromHeight, Consumer<Boolean> onDone) {
    long startMs = replica.getNowMs();
    replica
        .host()
        .offload(
            () -> comparePage(replica.ledger(), block, target, fromHeight),
            result -> {
              if (result.evidence.isPresent()) {
                getProvenSigners(block).set(target.signerIndex());
                onEvidence.accept(result.evidence.get());
                onDone.accept(true);
                return;
              }
              SignerBallots.Page page = result.page;
              replica
                  .host()
                  .schedule(
                      BallotClaims.computeReadPauseMs(replica.getNowMs() - startMs),
                      () -> {
                        if (page.awaitsRepair() || page.nextHeight().isEmpty()) {
                          onDone.accept(!page.awaitsRepair());
                        } else {
                          checkTarget(block, target, page.nextHeight().getAsLong(), onDone);
                        }
                      });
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
