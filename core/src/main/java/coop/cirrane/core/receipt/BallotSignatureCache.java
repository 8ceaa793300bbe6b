package coop.cirrane.core.receipt;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.SetLeaf;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.crypto.SignatureScheme;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Remembers recent checks of ballot signatures. The leaves of one set share a check. Threads that
 * verify the same ballots share the work: each runs the checks that no thread has started, and then
 * waits for the others.
 */
final class BallotSignatureCache {
  /** About ten seconds of the sets of 600 nodes at their highest rate. */
  private static final int CHECKS_PER_GENERATION = 1 << 15;

  private final SignatureScheme scheme;

  /** Dropping a whole generation keeps a hit free of writes, which an LRU order would need. */
  private volatile Generations generations =
      new Generations(new ConcurrentHashMap<>(), Collections.emptyMap());

  private record Generations(
      Map<Check, FutureTask<Boolean>> current, Map<Check, FutureTask<Boolean>> previous) {}

  /** The message names the epoch, and so the signers' keys. */
  private static final class Check {
    final byte[] message;
    final Attestation attestation;
    final int hashCode;

    Check(byte[] message, Attestation attestation) {
      this.message = message;
      this.attestation = attestation;
      hashCode = 31 * Arrays.hashCode(message) + attestation.hashCode();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Check check
          && Arrays.equals(message, check.message)
          && attestation.equals(check.attestation);
    }

    @Override
    public int hashCode() {
      return hashCode;
    }
  }

  BallotSignatureCache(SignatureScheme scheme) {
    this.scheme = scheme;
  }

  boolean verifyAll(Epoch epoch, Digest openingHash, List<BallotProof> proofs) {
    EpochId epochId = epoch.id();
    List<FutureTask<Boolean>> unfinished = new ArrayList<>();
    for (BallotProof proof : proofs) {
      if (proof instanceof SetLeaf leaf && leaf.isVerified(epochId, openingHash)) {
        continue;
      }
      FutureTask<Boolean> task =
          getTask(epoch, new Check(proof.toSignedBytes(epochId, openingHash), proof.attestation()));
      task.run(); // Returns at once if some thread has started it.
      if (!task.isDone()) {
        unfinished.add(task);
      } else if (!awaitResult(task)) {
        return false;
      } else if (proof instanceof SetLeaf leaf) {
        leaf.markVerified(epochId);
      }
    }
    return unfinished.stream().allMatch(BallotSignatureCache::awaitResult);
  }

  private FutureTask<Boolean> getTask(Epoch epoch, Check check) {
    Generations known = generations;
    FutureTask<Boolean> task = known.current.get(check);
    if (task == null) {
      task = known.previous.get(check);
    }
    if (task != null) {
      return task;
    }
    task =
        known.current.computeIfAbsent(
            check,
            _ -> new FutureTask<>(() -> check.attestation.verify(scheme, epoch, check.message)));
    if (known.current.size() >= CHECKS_PER_GENERATION) {
      startGeneration();
    }
    return task;
  }

  private synchronized void startGeneration() {
    if (generations.current.size() >= CHECKS_PER_GENERATION) {
      generations = new Generations(new ConcurrentHashMap<>(), generations.current);
    }
  }

  private static boolean awaitResult(Future<Boolean> task) {
    return requireNonNull(Futures.getUnchecked(task));
  }
}
