package coop.cirrane.ledger.page;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import java.util.BitSet;

/**
 * What blocks change about a page, apart from its tally. The sets hold positions, and are never
 * modified.
 *
 * @param epoch the last epoch whose key changes the tally reflects
 * @param governance the open proposals that change the snapshot
 * @param withdrawn the open proposals with a recorded withdrawal
 * @param queueMask one bit per decision queue that holds the page
 */
record PageStatus(long epoch, BitSet open, BitSet governance, BitSet withdrawn, int queueMask)
    implements Encodable {
  static PageStatus read(ByteReader reader) {
    return new PageStatus(
        reader.readLong(),
        readPositions(reader),
        readPositions(reader),
        readPositions(reader),
        reader.readByte());
  }

  private static BitSet readPositions(ByteReader reader) {
    return BitSet.valueOf(reader.readBytes(Limits.MAX_BATCH_SIZE / Byte.SIZE));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeLong(epoch)
        .writeBytes(open.toByteArray())
        .writeBytes(governance.toByteArray())
        .writeBytes(withdrawn.toByteArray())
        .writeByte(queueMask);
  }

  PageStatus withEpoch(long nextEpoch) {
    return new PageStatus(nextEpoch, open, governance, withdrawn, queueMask);
  }

  PageStatus withQueueMask(int mask) {
    return new PageStatus(epoch, open, governance, withdrawn, mask);
  }

  PageStatus addWithdrawal(int position) {
    BitSet next = (BitSet) withdrawn.clone();
    next.set(position);
    return new PageStatus(epoch, open, governance, next, queueMask);
  }

  PageStatus removeDecided(BitSet decided) {
    return new PageStatus(
        epoch,
        subtract(open, decided),
        subtract(governance, decided),
        subtract(withdrawn, decided),
        queueMask);
  }

  private static BitSet subtract(BitSet positions, BitSet removed) {
    BitSet remaining = (BitSet) positions.clone();
    remaining.andNot(removed);
    return remaining;
  }
}
