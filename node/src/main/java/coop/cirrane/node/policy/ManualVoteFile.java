package coop.cirrane.node.policy;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.node.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The operator's votes on open proposals: a version byte, a list, and the SHA-256 of both. */
final class ManualVoteFile {
  static final String FILE_NAME = "manual-votes";
  private static final int VERSION = 1;

  private final Path path;

  record Vote(Digest proposalId, Choice choice, long deadlineMs) implements Encodable {
    static Vote read(ByteReader reader) {
      return new Vote(Digest.read(reader), reader.readEnum(Choice.values()), reader.readLong());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(proposalId).writeEnum(choice).writeLong(deadlineMs);
    }
  }

  ManualVoteFile(Path dataDirectory) {
    path = dataDirectory.resolve(FILE_NAME);
  }

  List<Vote> read() throws IOException {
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

  private static List<Vote> readVotes(ByteReader reader) {
    int version = reader.readByte();
    checkArgument(version == VERSION, "version must be %s, got %s", VERSION, version);
    List<Vote> votes = reader.readList(Integer.MAX_VALUE, Vote::read);
    checkArgument(
        Digest.hash(reader.copySince(0)).equals(Digest.read(reader)), "checksum mismatch");
    return votes;
  }

  /** Replaces the file atomically and durably. */
  void write(List<Vote> votes) throws IOException {
    ByteWriter writer = new ByteWriter().writeByte(VERSION).writeList(votes);
    DurableFiles.replace(path, writer.write(writer.toDigest()).toBytes());
  }
}
