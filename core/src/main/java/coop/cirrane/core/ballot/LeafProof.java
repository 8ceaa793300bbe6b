package coop.cirrane.core.ballot;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.merkle.MerkleProofs;
import java.util.List;

/** The choices of one leaf of a {@link BallotSet}, with its path to the signed root. */
public record LeafProof(
    SparseChoices choices,
    int setIndex,
    int setSize,
    List<Digest> setPath,
    Attestation.Single attestation)
    implements SignedLeaf {
  public LeafProof {
    checkArgument(
        setIndex >= 0 && setIndex < setSize && setSize <= BallotSet.MAX_LEAF_COUNT,
        "set_index %s must be below set_size %s, which must be at most %s",
        setIndex,
        setSize,
        BallotSet.MAX_LEAF_COUNT);
    checkArgument(
        setPath.size() == MerkleProofs.getPathLength(setIndex, setSize),
        "set_path must have %s hashes, got %s",
        MerkleProofs.getPathLength(setIndex, setSize),
        setPath.size());
    setPath = ImmutableList.copyOf(setPath);
  }

  public static LeafProof read(ByteReader reader) {
    reader.readTag(1);
    return new LeafProof(
        SparseChoices.read(reader),
        reader.readCount(BallotSet.MAX_LEAF_COUNT),
        reader.readCount(BallotSet.MAX_LEAF_COUNT),
        reader.readList(MerkleProofs.MAX_PATH_LENGTH, Digest::read),
        new Attestation.Single(
            reader.readCount(Limits.MAX_NODE_COUNT - 1), reader.readEd25519Signature()));
  }

  @Override
  public void write(ByteWriter writer) {
    writePrefix(writer, choices, setIndex, setSize);
    writer
        .writeList(setPath)
        .writeCount(attestation.signerIndex())
        .writeFixed(attestation.signature().toBytes());
  }

  /** Writes the fields before the path, which the signer's index and the signature follow. */
  public static void writePrefix(
      ByteWriter writer, SparseChoices choices, int setIndex, int setSize) {
    choices.write(writer.writeByte(0));
    writer.writeCount(setIndex).writeCount(setSize);
  }

  @Override
  public Digest computeRoot(Digest openingHash) {
    Digest leafHash = new BallotLeaf(openingHash, choices).computeHash();
    return MerkleProofs.computeRoot(leafHash, setIndex, setSize, setPath).orElseThrow();
  }
}
