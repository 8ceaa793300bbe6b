package coop.cirrane.ledger.archive;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.range.RangeRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The stored form of an {@link Evidence.OfContradiction}, which execution derives and no body
 * holds. It refers to its record, since one aggregate can yield an entry for each of its signers.
 *
 * @param recordIndex the index among all records of the block
 */
public record Contradiction(int recordIndex, int offenderIndex, long proposalNumber)
    implements Encodable {
  /** A block has at most one offense and one conflict of this kind per node. */
  static final int MAX_COUNT_PER_BLOCK = 2 * Limits.MAX_NODE_COUNT;

  /** Returns the contradictions among the {@code evidence} that {@code block} yields, in order. */
  static List<Contradiction> listAll(Block block, List<Evidence> evidence) {
    List<Contradiction> contradictions = new ArrayList<>();
    List<RangeRecord> records = evidence.isEmpty() ? List.of() : ArchivedBlock.listRecords(block);
    for (Evidence item : evidence) {
      if (item instanceof Evidence.OfContradiction found) {
        contradictions.add(
            new Contradiction(
                records.indexOf(found.record()), found.offenderIndex(), found.proposalNumber()));
      }
    }
    return List.copyOf(contradictions);
  }

  /** Returns empty unless {@code records} has a ballot where this one refers to. */
  Optional<Evidence> toEvidence(long epoch, List<RangeRecord> records) {
    return recordIndex < records.size()
            && records.get(recordIndex).choices().get(proposalNumber) != Choice.BLANK
        ? Optional.of(
            new Evidence.OfContradiction(
                epoch, offenderIndex, proposalNumber, records.get(recordIndex)))
        : Optional.empty();
  }

  static Contradiction read(ByteReader reader) {
    Contradiction contradiction =
        new Contradiction(
            reader.readCount(Limits.MAX_BODY_BYTES),
            reader.readCount(Limits.MAX_NODE_COUNT - 1),
            reader.readLong());
    Limits.checkCounter("proposal_number", contradiction.proposalNumber);
    return contradiction;
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeCount(recordIndex).writeCount(offenderIndex).writeLong(proposalNumber);
  }
}
