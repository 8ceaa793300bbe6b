package coop.cirrane.ledger;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.zip.GZIPInputStream;

/**
 * A stored chain with modelled signatures. Each header holds the hashes that execution must give.
 */
public record RecordedChain(Genesis genesis, List<Commit> commits) implements Encodable {
  public static Path getFile(String name) {
    return Path.of(System.getProperty("cirrane.root"), "ledger/src/test/fixtures", name + ".gz");
  }

  public static RecordedChain load(String name) throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(getFile(name)))) {
      return ByteReader.decode(input.readAllBytes(), RecordedChain::read);
    }
  }

  private static RecordedChain read(ByteReader reader) {
    return new RecordedChain(
        new Genesis(
            reader.readString(Limits.MAX_IDENTIFIER_LENGTH),
            reader.readByte(),
            reader.readList(Limits.MAX_TYPE_COUNT, ProposalType::read),
            Snapshot.read(reader)),
        reader.readList(
            Integer.MAX_VALUE,
            input -> new Commit(Block.read(input), input.readOptional(Head::read))));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeString(genesis.name())
        .writeByte(genesis.commitQuorumPercent())
        .writeList(genesis.types())
        .write(genesis.snapshot())
        .writeList(commits);
  }

  /** A final block. A boundary block has a head. */
  public record Commit(Block block, Optional<Head> head) implements Encodable {
    @Override
    public void write(ByteWriter writer) {
      writer.write(block).writeOptional(head);
    }
  }
}
