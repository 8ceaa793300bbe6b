package coop.cirrane.core.receipt;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.crypto.SignatureScheme;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A signed ballot that the chain recorded after the outcome, or one of a {@link ChoiceConflict}.
 * Exactly one form is present.
 *
 * @param epoch the epoch under whose snapshot it is signed
 * @param ballot a sheet or a leaf, from while the batch still accepted ballots
 */
public record LateBallot(long epoch, @Nullable BallotProof ballot, @Nullable LateBallots record)
    implements Encodable {
  public LateBallot {
    checkArgument(
        (ballot == null) != (record == null), "exactly one of ballot and record must be present");
  }

  public static LateBallot read(ByteReader reader) {
    long epoch = reader.readLong();
    return reader.readBoolean()
        ? new LateBallot(epoch, null, LateBallots.read(reader))
        : new LateBallot(epoch, BallotProof.read(reader), null);
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeLong(epoch)
        .writeBoolean(ballot == null)
        .write(ballot == null ? requireNonNull(record) : ballot);
  }

  /**
   * Returns {@code counted} with each node's first late choice in place of a blank. Both vectors
   * have one choice per node of {@code snapshot}.
   */
  public static ChoiceVector addLateChoices(
      ChoiceVector counted,
      Snapshot snapshot,
      Entry.Decision decision,
      List<LateBallot> ballots,
      LongFunction<Epoch> getEpoch) {
    ChoiceVector.Builder choices = new ChoiceVector.Builder(counted);
    for (LateBallot late : ballots) {
      Choice choice = late.getChoice(decision);
      late.streamSignersIn(snapshot, getEpoch.apply(late.epoch).snapshot())
          .forEach(nodeIndex -> choices.set(nodeIndex, choice));
    }
    return choices.build();
  }

  /**
   * Returns the signers' indexes in {@code snapshot}. It omits a node of another member that has
   * taken one of the IDs since.
   */
  public IntStream streamSignersIn(Snapshot snapshot, Snapshot signingSnapshot) {
    return streamSigners()
        .mapToObj(signingSnapshot::getNode)
        .mapToInt(
            signer -> {
              int index = snapshot.indexOf(signer.nodeId());
              return index >= 0 && snapshot.getNode(index).memberId().equals(signer.memberId())
                  ? index
                  : -1;
            })
        .filter(index -> index >= 0);
  }

  /** Returns whether this is a validly signed ballot on {@code decision}. */
  public boolean verify(
      SignatureScheme scheme, Epoch signingEpoch, Entry.Decision decision, int batchSize) {
    return !listChoices(batchSize, decision.position(), decision.proposalId()).isEmpty()
        && verifySignature(scheme, signingEpoch, decision.openingHash());
  }

  boolean verifySignature(SignatureScheme scheme, Epoch signingEpoch, Digest openingHash) {
    return ballot != null
        ? ballot.verify(scheme, signingEpoch, openingHash)
        : requireNonNull(record).verify(scheme, signingEpoch);
  }

  /** Returns the choices on a proposal, none of them blank. */
  List<Choice> listChoices(int batchSize, int position, Digest proposalId) {
    if (ballot == null) {
      return requireNonNull(record).listChoices(proposalId);
    }
    Choice choice = ballot.fitsBatchSize(batchSize) ? ballot.getChoice(position) : Choice.BLANK;
    return choice == Choice.BLANK ? List.of() : List.of(choice);
  }

  private Choice getChoice(Entry.Decision decision) {
    return ballot != null
        ? ballot.getChoice(decision.position())
        : requireNonNull(record).listChoices(decision.proposalId()).stream()
            .findFirst()
            .orElse(Choice.BLANK);
  }

  IntStream streamSigners() {
    return ballot != null
        ? ballot.attestation().streamSigners()
        : IntStream.of(requireNonNull(record).signerIndex());
  }
}
