package coop.cirrane.consensus.ballot;

import coop.cirrane.core.ballot.BallotSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The pooled sets by signer, each signer's within two bounds in bytes: direct and relayed. */
final class SignerShares {
  private final Map<Integer, List<PooledSet>> setsBySigner = new HashMap<>();

  List<PooledSet> listSets(int signerIndex) {
    return List.copyOf(setsBySigner.getOrDefault(signerIndex, List.of()));
  }

  Optional<PooledSet> findCopy(BallotSet set) {
    for (PooledSet held : setsBySigner.getOrDefault(set.signerIndex(), List.of())) {
      if (held.getSet().signature().equals(set.signature()) && held.getSet().equals(set)) {
        return Optional.of(held);
      }
    }
    return Optional.empty();
  }

  /** A share takes one more set while it is below its bound, as a signer does in flight. */
  boolean hasSpace(PooledSet pooled) {
    int byteCount = 0;
    for (PooledSet held : setsBySigner.getOrDefault(pooled.signerIndex, List.of())) {
      byteCount += held.isRelayed() == pooled.isRelayed() ? held.shared.estimateByteCount() : 0;
    }
    return byteCount
        < (pooled.isRelayed()
            ? BallotTuning.MAX_RELAYED_BYTES_PER_SIGNER
            : BallotTuning.MAX_BYTES_PER_SIGNER);
  }

  void addSet(PooledSet pooled) {
    setsBySigner.computeIfAbsent(pooled.signerIndex, _ -> new ArrayList<>()).add(pooled);
  }

  void removeSet(PooledSet pooled) {
    setsBySigner.computeIfPresent(
        pooled.signerIndex, (_, sets) -> sets.remove(pooled) && sets.isEmpty() ? null : sets);
  }
}
