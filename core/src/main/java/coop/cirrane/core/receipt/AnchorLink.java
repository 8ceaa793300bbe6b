package coop.cirrane.core.receipt;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.merkle.MerkleProofs;
import java.util.List;
import java.util.Optional;

/**
 * A header with the proof that it descends from the header before it in a list. The list starts
 * above an opening header, so each of its hashes commits to that batch and its numbers, whatever a
 * commit quorum has signed.
 *
 * @param logPath absent if the header before it is its parent
 */
public record AnchorLink(BlockHeader header, Optional<LogPath> logPath) {
  /** The path from the leaf of the earlier header to the {@code header_root} of the later one. */
  public record LogPath(long leafIndex, List<Digest> path) implements Encodable {
    public LogPath {
      Limits.checkCounter("leaf_index", leafIndex);
      path = List.copyOf(path);
    }

    static LogPath read(ByteReader reader) {
      return new LogPath(
          reader.readLong(), reader.readList(MerkleProofs.MAX_PATH_LENGTH, Digest::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(leafIndex).writeList(path);
    }
  }
}
