package coop.cirrane.core.ballot;

import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.EpochId;
import org.jspecify.annotations.Nullable;

/**
 * One leaf of a set that is at hand as a whole. It stands for its {@link LeafProof}, and needs no
 * path until it is encoded.
 */
public final class SetLeaf implements SignedLeaf {
  /** What the leaves of one set share. Thread-safe. */
  public static final class Source {
    private final BallotSet set;
    private final Attestation.Single attestation;

    /** Computed on first use. A race computes it twice; a digest is immutable. */
    private @Nullable Digest root;

    /** The epoch in which the set's signature was found valid. */
    private volatile @Nullable EpochId verifiedEpochId;

    public Source(BallotSet set) {
      this.set = set;
      attestation = new Attestation.Single(set.signerIndex(), set.signature());
    }

    public SetLeaf getLeaf(int leafIndex) {
      return new SetLeaf(this, leafIndex);
    }

    private Digest getRoot() {
      Digest result = root;
      if (result == null) {
        result = set.buildTree().computeRoot();
        root = result;
      }
      return result;
    }
  }

  private final Source source;
  private final int leafIndex;
  private final SparseChoices choices;

  private SetLeaf(Source source, int leafIndex) {
    this.source = source;
    this.leafIndex = leafIndex;
    choices = source.set.getChoices(leafIndex);
  }

  /** Returns whether this leaf is for the batch, and its set has been marked for the epoch. */
  public boolean isVerified(EpochId epochId, Digest openingHash) {
    return epochId.equals(source.verifiedEpochId) && isForBatch(openingHash);
  }

  /**
   * Requires that the attestation is valid for this leaf's {@link #toSignedBytes} of the arguments.
   */
  public void markVerified(EpochId epochId, Digest openingHash) {
    if (isForBatch(openingHash)) {
      source.verifiedEpochId = epochId;
    }
  }

  private boolean isForBatch(Digest openingHash) {
    return source.set.getOpeningHash(leafIndex).equals(openingHash);
  }

  @Override
  public LeafProof toStandalone() {
    return source.set.proveLeaf(leafIndex);
  }

  @Override
  public Attestation attestation() {
    return source.attestation;
  }

  @Override
  public SparseChoices choices() {
    return choices;
  }

  @Override
  public int setSize() {
    return source.set.getLeafCount();
  }

  @Override
  public Digest computeRoot(Digest openingHash) {
    return isForBatch(openingHash) ? source.getRoot() : toStandalone().computeRoot(openingHash);
  }

  @Override
  public void write(ByteWriter writer) {
    toStandalone().write(writer);
  }
}
