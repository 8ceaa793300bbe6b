package coop.cirrane.node.policy;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The votes that release 0.1.0 stored: a version byte, a list, and the SHA-256 of both. */
final class ManualVoteFile {
  static final String FILE_NAME = "manual-votes";
  private static final int VERSION = 1;

  private final Path path;

  ManualVoteFile(Path dataDirectory) {
    path = dataDirectory.resolve(FILE_NAME);
  }

  List<ManualVoteStore.Vote> read() throws IOException {
    if (Files.notExists(path)) {
      return List.of();
    }
    try {
      return ByteReader.decode(Files.readAllBytes(path), ManualVoteFile::readVotes);
    } catch (DecodingException e) {
      throw new IOException(
          path
              + " is unreadable ("
              + e.getMessage()
              + "); delete it, start the node and cast the open votes again",
          e);
    }
  }

  private static List<ManualVoteStore.Vote> readVotes(ByteReader reader) {
    int version = reader.readByte();
    checkArgument(version == VERSION, "version must be %s, got %s", VERSION, version);
    List<ManualVoteStore.Vote> votes = reader.readList(Integer.MAX_VALUE, ManualVoteFile::readVote);
    checkArgument(
        Digest.hash(reader.copySince(0)).equals(Digest.read(reader)), "checksum mismatch");
    return votes;
  }

  private static ManualVoteStore.Vote readVote(ByteReader reader) {
    return new ManualVoteStore.Vote(
        Digest.read(reader), reader.readEnum(Choice.values()), reader.readLong(), false);
  }

  void delete() throws IOException {
    Files.deleteIfExists(path);
  }
}
