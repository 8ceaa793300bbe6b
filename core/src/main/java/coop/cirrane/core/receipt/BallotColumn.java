package coop.cirrane.core.receipt;

import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Snapshot;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The counted ballots of one decision: one choice per node index.
 *
 * @param countedRecords the indexes of the records that contributed a choice
 */
public record BallotColumn(
    ChoiceVector choicesByNode,
    long yesWeight,
    long noWeight,
    long abstainWeight,
    BitSet countedRecords) {
  /**
   * Applies {@code records} in order until the counted weight reaches that of {@code decision}. A
   * node's first choice stands. Requires that the records fit the snapshot and the position.
   */
  public static BallotColumn count(
      Snapshot snapshot, List<? extends BallotProof> records, Entry.Decision decision) {
    return count(
        snapshot,
        records,
        decision.position(),
        decision.yesWeight() + decision.noWeight() + decision.abstainWeight());
  }

  /**
   * Applies {@code records} at {@code position} until the counted weight reaches {@code
   * expectedWeight}.
   */
  public static BallotColumn count(
      Snapshot snapshot, List<? extends BallotProof> records, int position, long expectedWeight) {
    Counter counter = new Counter(snapshot);
    BitSet countedRecords = new BitSet(records.size());
    for (int index = 0; index < records.size() && counter.countedWeight < expectedWeight; index++) {
      BallotProof record = records.get(index);
      Choice choice = record.getChoice(position);
      if (choice == Choice.BLANK) {
        continue;
      }
      long previousWeight = counter.countedWeight;
      // The common single-signer case avoids the allocation of a stream.
      if (record.attestation() instanceof Attestation.Single single) {
        counter.add(single.signerIndex(), choice);
      } else {
        record
            .attestation()
            .streamSigners()
            .forEach(signerIndex -> counter.add(signerIndex, choice));
      }
      countedRecords.set(index, counter.countedWeight > previousWeight);
    }
    return new BallotColumn(
        ChoiceVector.create(snapshot.nodeCount(), index -> counter.choices[index]),
        counter.weights[Choice.YES.ordinal()],
        counter.weights[Choice.NO.ordinal()],
        counter.weights[Choice.ABSTAIN.ordinal()],
        countedRecords);
  }

  /** Returns the elements of {@code records} whose indexes are set in {@code indexes}. */
  public static List<BallotProof> selectRecords(
      List<? extends BallotProof> records, BitSet indexes) {
    return indexes.stream().<BallotProof>mapToObj(records::get).toList();
  }

  /** Returns whether {@code decision} commits to exactly these ballots and weights. */
  public boolean matches(Entry.Decision decision) {
    return yesWeight == decision.yesWeight()
        && noWeight == decision.noWeight()
        && abstainWeight == decision.abstainWeight()
        && Entry.Decision.hashBallots(choicesByNode).equals(decision.ballotsHash());
  }

  private static final class Counter {
    final Snapshot snapshot;
    final Choice[] choices;
    final long[] weights = new long[4];
    long countedWeight;

    Counter(Snapshot snapshot) {
      this.snapshot = snapshot;
      choices = new Choice[snapshot.nodeCount()];
      Arrays.fill(choices, Choice.BLANK);
    }

    void add(int nodeIndex, Choice choice) {
      if (choices[nodeIndex] == Choice.BLANK) {
        choices[nodeIndex] = choice;
        weights[choice.ordinal()] += snapshot.getWeight(nodeIndex);
        countedWeight += snapshot.getWeight(nodeIndex);
      }
    }
  }
}
