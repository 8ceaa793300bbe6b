package coop.cirrane.ledger.tally;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The recorded choices of one batch by node, and their weights by position. */
public final class Tally {
  private static final Choice[] CHOICES = Choice.values();

  private final Snapshot snapshot;
  private final ChoiceVector blank;
  private final ChoiceVector[] choicesByNode;

  /** See {@link ChoiceVector#addWeight}. */
  private final long[] weights;

  private int vectorCount;

  public Tally(Snapshot snapshot, int size) {
    this.snapshot = snapshot;
    blank = ChoiceVector.createBlank(size);
    choicesByNode = new ChoiceVector[snapshot.nodeCount()];
    Arrays.fill(choicesByNode, blank);
    weights = new long[4 * size];
  }

  /** Returns a copy that can be modified independently. */
  public Tally(Tally original) {
    snapshot = original.snapshot;
    blank = original.blank;
    choicesByNode = original.choicesByNode.clone();
    weights = original.weights.clone();
    vectorCount = original.vectorCount;
  }

  int getNodeCount() {
    return choicesByNode.length;
  }

  int getBatchSize() {
    return blank.size();
  }

  public ChoiceVector getChoices(int nodeIndex) {
    return choicesByNode[nodeIndex];
  }

  @SuppressWarnings("ReferenceEquality") // Only nodes without a record share the blank instance.
  public boolean hasSheet(int nodeIndex) {
    return choicesByNode[nodeIndex] != blank;
  }

  public long getWeight(int position, Choice choice) {
    return weights[4 * position + choice.ordinal()];
  }

  /** Counts the ballots of {@code record} at the positions that its signers have left blank. */
  public void addRecord(BallotRecord record) {
    addSheet(listSigners(record), record.choices());
  }

  /** Counts the ballots of one node at the positions that it has left blank, and marks those. */
  public void addBallots(int nodeIndex, SparseChoices choices, BitSet newPositions) {
    ChoiceVector recorded = choicesByNode[nodeIndex];
    int weight = snapshot.getWeight(nodeIndex);
    vectorCount++;
    if (choices.isRange() && !hasSheet(nodeIndex)) {
      choicesByNode[nodeIndex] = choices.toVector(recorded.size());
      choicesByNode[nodeIndex].addWeight(weights, weight);
      newPositions.or(choices.listPositions());
      return;
    }
    ChoiceVector.Builder merged = new ChoiceVector.Builder(recorded);
    for (int ballot : choices.listBallots()) {
      if (recorded.get(ballot >> 2) == Choice.BLANK) {
        weights[ballot] += weight;
        merged.set(ballot >> 2, CHOICES[ballot & 3]);
        newPositions.set(ballot >> 2);
      }
    }
    choicesByNode[nodeIndex] = merged.build();
  }

  void addSheet(int[] signers, ChoiceVector choices) {
    long firstSheetWeight = 0;
    for (int nodeIndex : signers) {
      int weight = snapshot.getWeight(nodeIndex);
      ChoiceVector recorded = choicesByNode[nodeIndex];
      if (!hasSheet(nodeIndex)) {
        choicesByNode[nodeIndex] = choices;
        firstSheetWeight += weight;
      } else if (choices.fillsBlankOf(recorded)) {
        choicesByNode[nodeIndex] = recorded.fillBlanks(choices);
        recorded.addWeight(weights, -weight);
        choicesByNode[nodeIndex].addWeight(weights, weight);
        vectorCount++;
      }
    }
    if (firstSheetWeight > 0) {
      choices.addWeight(weights, firstSheetWeight);
      vectorCount++;
    }
  }

  public static int[] listSigners(BallotRecord record) {
    return record.attestation() instanceof Attestation.Single single
        ? new int[] {single.signerIndex()}
        : record.attestation().streamSigners().toArray();
  }

  public int estimateByteCount() {
    return 4 * choicesByNode.length
        + Long.BYTES * weights.length
        + Math.min(vectorCount, choicesByNode.length) * (40 + blank.size() / 4);
  }

  /** Returns a function from a position to its ballots hash, fastest in ascending order. */
  public IntFunction<Digest> createBallotsHasher() {
    // Consecutive nodes mostly have equal choices, so few rows tell whether a group repeats.
    List<ChoiceVector> distinctRows = new ArrayList<>();
    for (ChoiceVector row : choicesByNode) {
      if (distinctRows.isEmpty() || !Objects.equals(row, distinctRows.getLast())) {
        distinctRows.add(row);
      }
    }
    return new IntFunction<>() {
      private int groupIndex = -1;
      private ChoiceVector[] columns = {};
      private @Nullable ChoiceVector lastColumn;
      private Digest lastHash = Digest.ZERO;

      @Override
      public Digest apply(int position) {
        if (position / 4 != groupIndex) {
          if (groupIndex < 0
              || !distinctRows.stream()
                  .allMatch(row -> row.hasEqualGroups(groupIndex, position / 4))) {
            columns = ChoiceVector.extractColumns(choicesByNode, position / 4);
          }
          groupIndex = position / 4;
        }
        ChoiceVector column = columns[position % 4];
        if (!column.equals(lastColumn)) {
          lastColumn = column;
          lastHash = Entry.Decision.hashBallots(column);
        }
        return lastHash;
      }
    };
  }
}
