package coop.cirrane.ledger.state;

import com.google.common.primitives.Longs;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerLimits;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What the state keeps in memory about a batch's undecided proposals. Never modified.
 *
 * @param idPrefixes the first 8 bytes of each open proposal's ID, in position order
 * @param firstDeadlineMs the earliest deadline, but not before the batch was opened
 */
public record OpenProposals(
    BitSet positions,
    long[] idPrefixes,
    Map<String, Integer> countsByMember,
    long firstDeadlineMs,
    int byteCount)
    implements Encodable {
  public static OpenProposals create(
      List<SignedProposal> proposals, BitSet positions, long openedAtMs) {
    long[] idPrefixes = new long[positions.cardinality()];
    Map<String, Integer> countsByMember = new LinkedHashMap<>();
    long firstDeadlineMs = Long.MAX_VALUE;
    int byteCount = 0;
    int position = -1;
    for (int index = 0; index < idPrefixes.length; index++) {
      position = positions.nextSetBit(position + 1);
      SignedProposal signed = proposals.get(position);
      idPrefixes[index] = signed.id().word0();
      countsByMember.merge(signed.proposal().memberId(), 1, Integer::sum);
      firstDeadlineMs = Math.min(firstDeadlineMs, signed.proposal().deadlineMs());
      byteCount += LedgerLimits.getByteCount(signed);
    }
    return new OpenProposals(
        positions, idPrefixes, countsByMember, Math.max(firstDeadlineMs, openedAtMs), byteCount);
  }

  public static OpenProposals read(ByteReader reader) {
    BitSet positions = BitSet.valueOf(reader.readBytes(Limits.MAX_BATCH_SIZE / 8));
    long[] idPrefixes = new long[positions.cardinality()];
    Arrays.setAll(idPrefixes, _ -> reader.readLong());
    Map<String, Integer> countsByMember = new LinkedHashMap<>();
    for (int remaining = reader.readCount(Limits.MAX_BATCH_SIZE); remaining > 0; remaining--) {
      countsByMember.put(
          reader.readString(Limits.MAX_IDENTIFIER_LENGTH), reader.readCount(Limits.MAX_BATCH_SIZE));
    }
    return new OpenProposals(
        positions, idPrefixes, countsByMember, reader.readLong(), reader.readInt());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeBytes(positions.toByteArray());
    for (long idPrefix : idPrefixes) {
      writer.writeLong(idPrefix);
    }
    writer.writeCount(countsByMember.size());
    countsByMember.forEach((memberId, count) -> writer.writeString(memberId).writeCount(count));
    writer.writeLong(firstDeadlineMs).writeInt(byteCount);
  }

  public int count() {
    return idPrefixes.length;
  }

  boolean containsPrefixOf(Digest proposalId) {
    return Longs.contains(idPrefixes, proposalId.word0());
  }
}
