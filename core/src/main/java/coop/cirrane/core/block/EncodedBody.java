package coop.cirrane.core.block;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * The body of a final block of rules version 4, for readers that need one kind of its inputs. It
 * skips the other parts, and hashes nothing. Immutable.
 */
public final class EncodedBody {
  private final byte[] bytes;

  public EncodedBody(byte[] bytes) {
    this.bytes = bytes;
  }

  public List<SignedProposal> readProposals() {
    List<SignedProposal> proposals = new ArrayList<>();
    PartsBody.visitParts(
        bytes,
        BodyPart.Proposals.TAG,
        reader -> proposals.addAll(reader.readList(Limits.MAX_BATCH_SIZE, SignedProposal::read)));
    return proposals;
  }

  /**
   * Hashes only the proposal at {@code position}. Empty if there is none, as in a body of an
   * earlier rules version.
   */
  public Optional<SignedProposal> findProposal(int position) {
    List<SignedProposal> found = new ArrayList<>();
    int[] nextPosition = {0};
    PartsBody.scanParts(
        bytes,
        BodyPart.Proposals.TAG,
        reader -> {
          for (int count = reader.readCount(Limits.MAX_BATCH_SIZE); count > 0; count--) {
            if (nextPosition[0]++ == position) {
              found.add(SignedProposal.read(reader));
              return false;
            }
            var _ = SignedProposal.readWithKnownId(reader, Digest.ZERO);
          }
          return true;
        });
    return found.stream().findFirst();
  }

  public List<RangeRecord> readRecords() {
    List<RangeRecord> records = new ArrayList<>();
    visitRecords(
        (anchor, reader) ->
            records.add(
                new RangeRecord(anchor, RangeChoices.read(reader), VoterAttestation.read(reader))));
    return records;
  }

  /**
   * Passes each record's anchor, in order, with a reader from which {@code visitor} must consume
   * the record's choices and attestation.
   */
  public void visitRecords(BiConsumer<Anchor, ByteReader> visitor) {
    PartsBody.visitParts(
        bytes,
        BodyPart.Records.TAG,
        reader -> {
          List<Anchor> anchors = reader.readList(Limits.MAX_BALLOT_RECORDS_PER_BLOCK, Anchor::read);
          for (int count = reader.readCount(Limits.MAX_BALLOT_RECORDS_PER_BLOCK);
              count > 0;
              count--) {
            visitor.accept(anchors.get(reader.readCount(anchors.size() - 1)), reader);
          }
        });
  }
}
