package coop.cirrane.core.ballot;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.crypto.BlsCheck;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.SignatureScheme;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The ballot records that one block adds to one batch. */
public record BatchBallots(Digest openingHash, List<BallotRecord> records) implements Encodable {
  public BatchBallots {
    checkArgument(!records.isEmpty(), "records of batch %s must not be empty", openingHash);
    records = List.copyOf(records);
  }

  /** Returns whether every record is valid. The aggregates share one final exponentiation. */
  public static boolean verifyAll(SignatureScheme scheme, Epoch epoch, List<BatchBallots> batches) {
    List<BlsCheck> checks = new ArrayList<>();
    for (BatchBallots batch : batches) {
      for (BallotRecord record : batch.records) {
        if (record.attestation()
            instanceof Attestation.Aggregate(NodeSet signers, BlsSignature signature)) {
          Optional<BlsCheck> check =
              epoch.createCheck(
                  signers,
                  new Sheet(batch.openingHash, record.choices()).toSignedBytes(epoch.id()),
                  signature);
          if (check.isEmpty()) {
            return false;
          }
          checks.add(check.get());
        } else if (!record.verify(scheme, epoch, batch.openingHash)) {
          return false;
        }
      }
    }
    return scheme.verifyAllBls(checks);
  }

  public static BatchBallots read(ByteReader reader) {
    return new BatchBallots(
        Digest.read(reader),
        reader.readList(Limits.MAX_BALLOT_RECORDS_PER_BLOCK, BallotRecord::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(openingHash).writeList(records);
  }
}
