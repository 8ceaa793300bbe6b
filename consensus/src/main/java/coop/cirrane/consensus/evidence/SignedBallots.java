package coop.cirrane.consensus.evidence;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.crypto.SignatureScheme;
import java.util.List;

/** The ballots under one Ed25519 signature of one node, in the form in which they arrive. */
public sealed interface SignedBallots extends Encodable {
  int signerIndex();

  /** Returns the ballots by batch. A sheet may be shorter than its batch. */
  List<Sheet> listSheets();

  /** Returns the proof for the element of {@link #listSheets} at {@code index}. */
  SignedClaim.OfBallots toClaim(int index);

  boolean verify(SignatureScheme scheme, Epoch epoch);

  static SignedBallots read(ByteReader reader) {
    if (reader.readTag(2) == 0) {
      return new OfSheet(
          Sheet.read(reader),
          new Attestation.Single(
              reader.readCount(Limits.MAX_NODE_COUNT - 1), reader.readEd25519Signature()));
    }
    List<BallotSet> sets = BallotSet.readAll(reader, 1);
    checkArgument(sets.size() == 1, "the set count must be 1, got %s", sets.size());
    return new OfSet(sets.getFirst());
  }

  /** One sheet. */
  record OfSheet(Sheet sheet, Attestation.Single single) implements SignedBallots {
    @Override
    public int signerIndex() {
      return single.signerIndex();
    }

    @Override
    public List<Sheet> listSheets() {
      return List.of(sheet);
    }

    @Override
    public SignedClaim.OfBallots toClaim(int index) {
      return new SignedClaim.OfSheet(sheet, single);
    }

    @Override
    public boolean verify(SignatureScheme scheme, Epoch epoch) {
      return toClaim(0).verify(scheme, epoch);
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeByte(0)
          .write(sheet)
          .writeCount(signerIndex())
          .writeFixed(single.signature().toBytes());
    }
  }

  /** One ballot set. */
  record OfSet(BallotSet set) implements SignedBallots {
    @Override
    public int signerIndex() {
      return set.signerIndex();
    }

    @Override
    public List<Sheet> listSheets() {
      return set.leaves().stream().map(OfSet::toSheet).toList();
    }

    private static Sheet toSheet(BallotLeaf leaf) {
      return leaf.toSheet(leaf.choices().getEndPosition());
    }

    @Override
    public SignedClaim.OfBallots toClaim(int index) {
      return SignedClaim.OfLeaf.fromSet(set, index);
    }

    @Override
    public boolean verify(SignatureScheme scheme, Epoch epoch) {
      return set.verify(scheme, epoch);
    }

    @Override
    public void write(ByteWriter writer) {
      BallotSet.writeAll(writer.writeByte(1), List.of(set));
    }
  }
}
