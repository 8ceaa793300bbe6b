package coop.cirrane.core.evidence;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.crypto.SignatureScheme;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Two conflicting claims of one epoch. Every node that signed both is an offender. The canonical
 * form orders the claims by their encodings.
 */
public record Evidence(long epoch, SignedClaim first, SignedClaim second) implements Encodable {
  public Evidence {
    checkArgument(epoch >= 0, "epoch must be >= 0, got %s", epoch);
    checkArgument(first.findOffense(second).isPresent(), "the two claims do not conflict");
    checkArgument(isOrdered(first, second), "the two claims are not in canonical order");
    checkArgument(
        first.attestation().streamSigners().anyMatch(second.attestation()::hasSigner),
        "no node signed both claims");
  }

  /** Returns the evidence for two claims in either order. */
  public static Evidence create(long epoch, SignedClaim claim, SignedClaim otherClaim) {
    return isOrdered(claim, otherClaim)
        ? new Evidence(epoch, claim, otherClaim)
        : new Evidence(epoch, otherClaim, claim);
  }

  private static boolean isOrdered(SignedClaim first, SignedClaim second) {
    return Arrays.compareUnsigned(first.encode(), second.encode()) < 0;
  }

  public static Evidence read(ByteReader reader) {
    return new Evidence(reader.readLong(), SignedClaim.read(reader), SignedClaim.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(epoch).write(first).write(second);
  }

  public OffenseKind kind() {
    return first.findOffense(second).orElseThrow();
  }

  /** Returns the offenders' indexes in the snapshot of {@link #epoch}, in ascending order. */
  public IntStream streamOffenders() {
    return first.attestation().streamSigners().filter(second.attestation()::hasSigner);
  }

  public Digest computeHash() {
    return Domain.EVIDENCE.hash(this);
  }

  public boolean verify(SignatureScheme scheme, Epoch offenseEpoch) {
    return offenseEpoch.number() == epoch
        && first.verify(scheme, offenseEpoch)
        && second.verify(scheme, offenseEpoch);
  }
}
