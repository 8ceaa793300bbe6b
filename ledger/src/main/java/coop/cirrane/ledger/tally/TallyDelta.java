package coop.cirrane.ledger.tally;

import coop.cirrane.core.codec.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The ballots that one block adds to one batch. They are new, so one exclusive or applies them to a
 * table, and a second undoes them. Its size is proportional to their encoding, not to the batch.
 * {@link TallyCache} reuses instances.
 */
final class TallyDelta {
  /** A ballot is 4 * position + the choice's ordinal. */
  private static final int BALLOT_BITS = 14;

  /** The state row of these ballots, while the block executes. */
  final ByteWriter row = new ByteWriter();

  /** The sums with these ballots counted. See {@link Weights}. */
  int[] weights = {};

  final BitSet signers = new BitSet();

  /** One bit per position that has a ballot. */
  long[] positions = {};

  /** Single ballots, each below its node's index. */
  private int[] ballots = new int[64];

  private int ballotCount;

  /**
   * Each node's single ballots as a list of indexes plus one, ended by 0. Only a read of an
   * ancestor extends it, so that counting does not pay for it.
   */
  private int[] lastLinks = {};

  private int[] previousLinks = {};
  private int linkedCount;

  /**
   * Runs of nodes with equal ballots: the first word's index, the word count, the end of the run's
   * {@link #runNodes}, then the words.
   */
  private long[] runs = new long[16];

  private int runsEnd;
  private int lastRun;
  private char[] runNodes = new char[16];
  private int runNodeCount;

  void reset(int wordCount) {
    if (weights.length < Weights.getLength(wordCount)) {
      weights = new int[Weights.getLength(wordCount)];
      positions = new long[Math.ceilDiv(wordCount, 2)];
    }
    Arrays.fill(positions, 0);
    if (linkedCount > 0) {
      Arrays.fill(lastLinks, 0);
      linkedCount = 0;
    }
    signers.clear();
    row.clear();
    ballotCount = 0;
    runsEnd = 0;
    runNodeCount = 0;
  }

  /** Counts single ballots, and sets them in the node's row, which starts at {@code offset}. */
  void addBallots(int nodeIndex, int weight, int[] added, int count, long[] cells, int offset) {
    if (ballotCount + count > ballots.length) {
      ballots = Arrays.copyOf(ballots, 2 * (ballotCount + count));
    }
    for (int index = 0; index < count; index++) {
      int ballot = added[index];
      ballots[ballotCount + index] = nodeIndex << BALLOT_BITS | ballot;
      cells[offset + (ballot >> 7)] |= toBits(ballot);
      positions[ballot >> 8] |= 1L << (ballot >> 2);
      weights[ballot] += weight;
    }
    ballotCount += count;
    signers.set(nodeIndex);
  }

  private static long toBits(int ballot) {
    return (long) (ballot & 3) << (ballot >> 2 << 1);
  }

  /** Starts a run of the nodes that gain {@code words}, which are not all blank. */
  void startRun(long[] words, int wordCount) {
    int first = 0;
    int end = wordCount;
    while (words[first] == 0) {
      first++;
    }
    while (words[end - 1] == 0) {
      end--;
    }
    if (runsEnd + 3 + wordCount > runs.length) {
      runs = Arrays.copyOf(runs, 2 * (runsEnd + 3 + wordCount));
    }
    lastRun = runsEnd;
    runs[runsEnd] = first;
    runs[runsEnd + 1] = (long) end - first;
    runsEnd += 3;
    for (int index = first; index < end; index++) {
      runs[runsEnd++] = words[index];
      positions[index >> 1] |= Weights.listPositions(words[index]) << (index * Integer.SIZE);
    }
  }

  /** Adds a node to the last run, and sets the ballots in its row. The caller counts the weight. */
  void extendRun(int nodeIndex, long[] cells, int offset) {
    if (runNodeCount == runNodes.length) {
      runNodes = Arrays.copyOf(runNodes, 2 * runNodeCount);
    }
    runNodes[runNodeCount++] = (char) nodeIndex;
    runs[lastRun + 2] = runNodeCount;
    toggleRun(lastRun, cells, offset);
    signers.set(nodeIndex);
  }

  private void toggleRun(int run, long[] cells, int offset) {
    for (int index = 0, cell = offset + (int) runs[run]; index < (int) runs[run + 1]; index++) {
      cells[cell + index] ^= runs[run + 3 + index];
    }
  }

  /** Applies or undoes all ballots in a table with {@code wordCount} words per node. */
  void toggleTable(long[] cells, int wordCount) {
    for (int index = 0; index < ballotCount; index++) {
      toggleBallot(index, cells, (ballots[index] >> BALLOT_BITS) * wordCount);
    }
    for (int run = 0, index = 0; run < runsEnd; run += 3 + (int) runs[run + 1]) {
      for (; index < runs[run + 2]; index++) {
        toggleRun(run, cells, runNodes[index] * wordCount);
      }
    }
  }

  private void toggleBallot(int index, long[] cells, int offset) {
    int ballot = ballots[index] & ((1 << BALLOT_BITS) - 1);
    cells[offset + (ballot >> 7)] ^= toBits(ballot);
  }

  /** Applies or undoes the ballots of one node in a copy of its row. */
  void toggleRow(long[] words, int nodeIndex) {
    if (!signers.get(nodeIndex)) {
      return;
    }
    linkBallots();
    for (int link = lastLinks[nodeIndex]; link != 0; link = previousLinks[link - 1]) {
      toggleBallot(link - 1, words, 0);
    }
    for (int run = 0, index = 0; run < runsEnd; run += 3 + (int) runs[run + 1]) {
      for (int end = (int) runs[run + 2]; index < end; index++) {
        if (runNodes[index] == nodeIndex) {
          toggleRun(run, words, 0);
        }
      }
    }
  }

  private void linkBallots() {
    if (lastLinks.length < signers.length()) {
      lastLinks = Arrays.copyOf(lastLinks, signers.size());
    }
    if (previousLinks.length < ballots.length) {
      previousLinks = Arrays.copyOf(previousLinks, ballots.length);
    }
    for (; linkedCount < ballotCount; linkedCount++) {
      int nodeIndex = ballots[linkedCount] >> BALLOT_BITS;
      previousLinks[linkedCount] = lastLinks[nodeIndex];
      lastLinks[nodeIndex] = linkedCount + 1;
    }
  }

  int estimateByteCount() {
    return 2 * row.size()
        + Integer.BYTES
            * (weights.length + ballots.length + lastLinks.length + previousLinks.length)
        + Long.BYTES * runs.length
        + Character.BYTES * runNodes.length;
  }
}
