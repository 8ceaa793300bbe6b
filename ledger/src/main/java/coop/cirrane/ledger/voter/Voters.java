package coop.cirrane.ledger.voter;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.range.Fence;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateReader;
import java.util.Arrays;
import java.util.OptionalLong;

/** The voters of a snapshot after one block, by node index. Immutable. */
public final class Voters {
  /** Each fence stays in the state, so a voter earns only one in this time. */
  public static final long FENCE_INTERVAL_MS = 5_000;

  public static final int MAX_SAVED_FENCE_COUNT = 32;

  private final Snapshot snapshot;
  private final Voter[] voters;

  Voters(Snapshot snapshot, Voter[] voters) {
    this.snapshot = snapshot;
    this.voters = voters;
  }

  /** Loads the finalized state, whose last block has {@code height} and {@code blockHash}. */
  public static Voters load(StateReader rows, Snapshot snapshot, long height, Digest blockHash) {
    Voter[] voters = new Voter[snapshot.nodeCount()];
    Arrays.setAll(
        voters,
        index -> {
          byte[] row = rows.getState(EngineKeys.VOTER.createKey(snapshot.getVoterNumber(index)));
          return row == null ? Voter.INITIAL : ByteReader.decode(row, Voter::read);
        });
    return createCompleted(snapshot, voters, height, blockHash);
  }

  /** A block cannot hash itself, so its rows lack the hash of the fences that it holds. */
  static Voters createCompleted(Snapshot snapshot, Voter[] voters, long height, Digest blockHash) {
    for (int index = 0; height > 0 && index < voters.length; index++) {
      if (voters[index].fenceHeight() == height) {
        voters[index] = voters[index].withFenceHash(blockHash);
      }
    }
    return new Voters(snapshot, voters);
  }

  public Snapshot snapshot() {
    return snapshot;
  }

  public Voter getVoter(int nodeIndex) {
    return voters[nodeIndex];
  }

  /** Returns whether a block with {@code timestampMs} that is no boundary can hold the fence. */
  public boolean acceptsFence(Fence fence, long timestampMs) {
    int nodeIndex = snapshot.indexOfVoter(fence.voterNumber());
    return nodeIndex >= 0
        && voters[nodeIndex].nonce().equals(fence.previousNonce())
        && voters[nodeIndex].fencesFullMs() - timestampMs
            <= (MAX_SAVED_FENCE_COUNT - 1) * FENCE_INTERVAL_MS;
  }

  /** Returns the voter's first fence above {@code afterHeight} and up to {@code lastHeight}. */
  public static OptionalLong findFenceHeight(
      StateReader rows, int voterNumber, long afterHeight, long lastHeight) {
    return EngineKeys.listKeys(
            rows,
            EngineKeys.FENCE.createKey(voterNumber, afterHeight + 1),
            EngineKeys.FENCE.createKey(voterNumber, lastHeight + 1),
            1)
        .stream()
        .mapToLong(key -> EngineKeys.readNumber(key, 1))
        .findFirst();
  }

  Voter[] copyVoters() {
    return voters.clone();
  }
}
