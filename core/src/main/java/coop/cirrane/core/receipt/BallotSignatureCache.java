package coop.cirrane.core.receipt;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Futures;
import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.crypto.SignatureScheme;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * Remembers recent checks of ballot signatures. The leaves of one set share a check. Threads that
 * verify the same ballots share the work: each runs the checks that no thread has started, and then
 * waits for the others.
 */
final class BallotSignatureCache {
  /** About ten seconds of the sets of 600 nodes at their highest rate. */
  private static final int MAX_CHECK_COUNT = 1 << 15;

  private final SignatureScheme scheme;
  private final Map<Check, FutureTask<Boolean>> checks =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CHECK_COUNT)
          .<Check, FutureTask<Boolean>>build()
          .asMap();

  /** The message names the epoch, and so the signers' keys. */
  private record Check(Digest messageHash, Attestation attestation) {}

  BallotSignatureCache(SignatureScheme scheme) {
    this.scheme = scheme;
  }

  boolean verifyAll(Epoch epoch, Digest openingHash, List<BallotProof> proofs) {
    EpochId epochId = epoch.id();
    List<FutureTask<Boolean>> results = new ArrayList<>(proofs.size());
    for (BallotProof proof : proofs) {
      byte[] message = proof.toSignedBytes(epochId, openingHash);
      Attestation attestation = proof.attestation();
      FutureTask<Boolean> check =
          checks.computeIfAbsent(
              new Check(Digest.hash(message), attestation),
              _ -> new FutureTask<>(() -> attestation.verify(scheme, epoch, message)));
      check.run(); // Returns at once if some thread has started it.
      if (check.isDone() && !awaitResult(check)) {
        return false;
      }
      results.add(check);
    }
    return results.stream().allMatch(BallotSignatureCache::awaitResult);
  }

  private static boolean awaitResult(Future<Boolean> check) {
    return requireNonNull(Futures.getUnchecked(check));
  }
}
