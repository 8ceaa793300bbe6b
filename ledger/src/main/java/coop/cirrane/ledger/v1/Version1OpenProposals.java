package coop.cirrane.ledger.v1;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.ledger.terms.BatchTerms;
import coop.cirrane.ledger.terms.OpenProposals;
import java.util.LinkedHashMap;
import java.util.Map;

/** The fields of a version 1 batch row that later versions derive from the batch's terms. */
public final class Version1OpenProposals {
  private Version1OpenProposals() {}

  /** Writes each ID's first 8 bytes, the counts by member, the first deadline and the size. */
  public static void write(ByteWriter writer, OpenProposals open, BatchTerms terms, long openedMs) {
    Map<String, Integer> countsByMember = new LinkedHashMap<>();
    open.positions().stream()
        .forEach(
            position -> {
              writer.writeLong(terms.getId(position).word0());
              countsByMember.merge(terms.getCategory(position).memberId(), 1, Integer::sum);
            });
    writer.writeCount(countsByMember.size());
    countsByMember.forEach((memberId, count) -> writer.writeString(memberId).writeCount(count));
    writer.writeLong(Math.max(open.firstDeadlineMs(), openedMs)).writeInt(open.byteCount());
  }

  public static void skip(ByteReader reader, int openCount) {
    reader.skipFixed(Long.BYTES * openCount);
    for (int remaining = reader.readCount(Limits.MAX_BATCH_SIZE); remaining > 0; remaining--) {
      reader.skipString(Limits.MAX_IDENTIFIER_LENGTH);
      var _ = reader.readCount(Limits.MAX_BATCH_SIZE);
    }
    reader.skipFixed(Long.BYTES + Integer.BYTES);
  }
}
