package coop.cirrane.consensus.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.crypto.BlsSignature;
import java.util.List;

/**
 * A ballot set on its way to a leader.
 *
 * @param shares none, or per leaf the signer's uncompressed BLS signature of the sheet that holds
 *     just that leaf's ballots, so that the leader can record aggregates in place of the set
 */
public record SharedSet(BallotSet set, List<BlsSignature> shares) {
  public static final int MAX_SHARE_COUNT = 8;

  private static final int OBJECT_BYTES_PER_SET = 320;
  private static final int OBJECT_BYTES_PER_LEAF = 96;
  private static final int OBJECT_BYTES_PER_SHARE = 256;

  public SharedSet {
    checkArgument(
        shares.isEmpty()
            || (shares.size() == set.leaves().size() && shares.size() <= MAX_SHARE_COUNT),
        "a set of %s leaves cannot have %s shares",
        set.leaves().size(),
        shares.size());
    shares = List.copyOf(shares);
  }

  public SharedSet(BallotSet set) {
    this(set, List.of());
  }

  /** Estimates the memory that holding the set takes. Senders and receivers limit the same sum. */
  public int estimateByteCount() {
    return estimateByteCount(set) + OBJECT_BYTES_PER_SHARE * shares.size();
  }

  public static int estimateByteCount(BallotSet set) {
    return OBJECT_BYTES_PER_SET + set.getByteCount() + OBJECT_BYTES_PER_LEAF * set.leaves().size();
  }

  static void writeAll(ByteWriter writer, List<SharedSet> sets) {
    BallotSet.writeAll(writer, Lists.transform(sets, SharedSet::set));
    for (SharedSet shared : sets) {
      writer.writeCount(shared.shares.size());
      shared.shares.forEach(share -> writer.writeFixed(share.toBytes()));
    }
  }

  static List<SharedSet> readAll(ByteReader reader, int maxCount) {
    return BallotSet.readAll(reader, maxCount).stream()
        .map(
            set ->
                new SharedSet(
                    set,
                    reader.readList(MAX_SHARE_COUNT, ByteReader::readUncompressedBlsSignature)))
        .toList();
  }
}
