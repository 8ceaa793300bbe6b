package coop.cirrane.ledger.voter;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.range.Fence;
import coop.cirrane.ledger.page.KeyChanges;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.table.EngineKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The fences of one block, signed or implied by its boundary. They take effect after the block. */
public final class VoterEdits {
  public static final int MAX_FENCES_PER_BLOCK = 256;

  private final Voters parent;
  private final long height;
  private final long timestampMs;
  private final Map<Integer, Fence> fencesByVoter = new TreeMap<>();
  private Snapshot snapshot;
  private Voter[] voters;

  public VoterEdits(Voters parent, long height, long timestampMs) {
    this.parent = parent;
    this.height = height;
    this.timestampMs = timestampMs;
    snapshot = parent.snapshot();
    voters = parent.copyVoters();
  }

  /** Returns false, and changes nothing, if the block cannot hold the fence. */
  public boolean addFence(Fence fence) {
    return fencesByVoter.size() < MAX_FENCES_PER_BLOCK
        && parent.acceptsFence(fence, timestampMs)
        && fencesByVoter.putIfAbsent(fence.voterNumber(), fence) == null;
  }

  /** {@code endNumber} is the number of proposals that were opened, this block's included. */
  public void writeRows(Overlay overlay, long endNumber) {
    for (int index = 0; height > 1 && index < voters.length; index++) {
      if (voters[index].fenceHeight() == height - 1) {
        overlay.updateRow(createKey(snapshot.getVoterNumber(index)), voters[index].encode());
      }
    }
    for (Fence fence : fencesByVoter.values()) {
      int index = snapshot.indexOfVoter(fence.voterNumber());
      Voter voter = voters[index];
      putFence(
          overlay,
          index,
          new Voter(
              fence.nonce(),
              height,
              Digest.ZERO,
              endNumber,
              voter.keyHeight(),
              Math.max(voter.fencesFullMs(), timestampMs) + Voters.FENCE_INTERVAL_MS));
    }
  }

  /** Moves on to {@code next}, after {@link #writeRows}. */
  public void closeEpoch(Overlay overlay, Snapshot next, long endNumber) {
    Snapshot previous = snapshot;
    Voter[] previousVoters = voters;
    for (int index = 0; index < previous.nodeCount(); index++) {
      if (next.indexOfVoter(previous.getVoterNumber(index)) < 0) {
        overlay.deleteRow(createKey(previous.getVoterNumber(index)));
      }
    }
    snapshot = next;
    voters = new Voter[next.nodeCount()];
    List<Integer> changedVoters = new ArrayList<>();
    for (int index = 0; index < voters.length; index++) {
      int previousIndex = previous.indexOfVoter(next.getVoterNumber(index));
      Voter voter = previousIndex < 0 ? Voter.INITIAL : previousVoters[previousIndex];
      voters[index] = voter;
      if (previousIndex < 0
          || !previous.getNode(previousIndex).hasSigningKeysOf(next.getNode(index))) {
        putFence(
            overlay,
            index,
            new Voter(voter.nonce(), height, Digest.ZERO, endNumber, height, voter.fencesFullMs()));
        if (previousIndex >= 0) {
          changedVoters.add(next.getVoterNumber(index));
        }
      }
    }
    if (!changedVoters.isEmpty()) {
      new KeyChanges(timestampMs, changedVoters).writeRow(overlay, next.epoch());
    }
  }

  private void putFence(Overlay overlay, int nodeIndex, Voter voter) {
    int voterNumber = snapshot.getVoterNumber(nodeIndex);
    voters[nodeIndex] = voter;
    overlay.insertRow(createKey(voterNumber), voter.encode());
    overlay.insertRow(EngineKeys.FENCE.createKey(voterNumber, height), EngineKeys.createMarker());
  }

  private static byte[] createKey(int voterNumber) {
    return EngineKeys.VOTER.createKey(voterNumber);
  }

  public Voters build(Digest blockHash) {
    return Voters.createCompleted(snapshot, voters, height, blockHash);
  }
}
