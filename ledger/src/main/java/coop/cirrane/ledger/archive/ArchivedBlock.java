package coop.cirrane.ledger.archive;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.ExecutedBlock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A finalized block with the results of its execution that reads need. Its header commits to all of
 * them, so a copy from an untrusted source can be checked. The encoding omits what is derivable.
 *
 * @param head a head at this height, if the node saw one; always present for a boundary block
 * @param carriedProposals the proposals that the block opens again after an epoch boundary
 */
public record ArchivedBlock(
    Block block,
    Optional<Head> head,
    List<Entry> entries,
    List<SignedProposal> carriedProposals,
    List<SnapshotChange> snapshotChanges)
    implements Encodable {
  public static final int FORMAT_VERSION = 1;
  public static final int MAX_PREFIX_BYTES = 320;
  private static final int LOW_BIT_COUNT = 28;

  /** Above what a block can decide, expire and withdraw. It bounds the memory for a peer's copy. */
  private static final int MAX_ENTRY_COUNT = 1 << 19;

  public ArchivedBlock {
    checkArgument(
        head.isPresent() || !block.header().closesEpoch(), "a boundary block needs a head");
    checkArgument(!block.header().isTail(), "a tail block is never stored");
  }

  public static ArchivedBlock create(ExecutedBlock executed, Optional<Head> head) {
    int carryOverCount = executed.block().getBody().carryOverCount();
    List<SignedProposal> carriedProposals =
        carryOverCount == 0
            ? List.of()
            : List.copyOf(
                executed.openedBatch().orElseThrow().proposals().subList(0, carryOverCount));
    return new ArchivedBlock(
        executed.block(), head, executed.entries(), carriedProposals, executed.snapshotChanges());
  }

  public BlockHeader header() {
    return block.header();
  }

  public long height() {
    return block.header().height();
  }

  /** Returns the ledger size before this block. */
  public long getFirstIndex() {
    return block.header().ledgerSize() - entries.size();
  }

  public boolean containsEntry(long ledgerIndex) {
    return ledgerIndex >= getFirstIndex() && ledgerIndex < block.header().ledgerSize();
  }

  public Entry getEntry(long ledgerIndex) {
    return entries.get(Math.toIntExact(ledgerIndex - getFirstIndex()));
  }

  /** Returns the proposal at {@code position} of the batch that this block opens. */
  public SignedProposal getProposal(int position) {
    return position < carriedProposals.size()
        ? carriedProposals.get(position)
        : block.getBody().proposals().get(position - carriedProposals.size());
  }

  public MerkleTree buildBatchTree() {
    return new MerkleTree(
        IntStream.range(0, header().batchSize())
            .mapToObj(position -> getProposal(position).id())
            .toList());
  }

  public Optional<EpochTransition> findTransition() {
    return head.filter(_ -> header().closesEpoch())
        .map(closingHead -> new EpochTransition(closingHead, snapshotChanges));
  }

  @Override
  public void write(ByteWriter writer) {
    BlockHeader header = block.header();
    writer.writeByte(FORMAT_VERSION).writeBoolean(head.isPresent());
    for (long value :
        new long[] {
          header.epoch(),
          header.view(),
          header.height(),
          header.view() - header.parentView(),
          header.timestampMs(),
          header.ledgerSize()
        }) {
      writer
          .writeCount(Math.toIntExact(value >>> LOW_BIT_COUNT))
          .writeCount((int) (value & ((1 << LOW_BIT_COUNT) - 1)));
    }
    writer
        .writeCount(header.leaderIndex())
        .writeCount(header.batchSize())
        .write(header.snapshotHash())
        .write(header.parentHash())
        .write(header.ledgerRoot())
        .write(header.stateHash());
    writeUnlessEqual(writer, header.batchRoot(), MerkleHashes.EMPTY_ROOT);
    writeUnlessEqual(writer, header.nextSnapshotHash(), Digest.ZERO);
    block.writeBody(writer);
    head.ifPresent(
        value -> {
          writeUnlessEqual(writer, value.header(), header);
          writer.write(value.signers()).writeFixed(value.signature().toBytes());
        });
    writer.writeCount(entries.size());
    if (!entries.isEmpty()) {
      writer.write(entries.getFirst().previousHash());
      entries.forEach(entry -> writer.write(entry.content()));
    }
    writer.writeList(carriedProposals).writeList(snapshotChanges);
  }

  private static void writeUnlessEqual(ByteWriter writer, Encodable value, Encodable defaultValue) {
    writer.writeOptional(Optional.of(value).filter(present -> !present.equals(defaultValue)));
  }

  private static <T> T readOrDefault(
      ByteReader reader, Function<ByteReader, T> read, T defaultValue) {
    Optional<T> value = reader.readOptional(read);
    checkArgument(!value.equals(Optional.of(defaultValue)), "a default value must be omitted");
    return value.orElse(defaultValue);
  }

  /** Tells from an encoding, without decoding it, whether the block has a head. */
  public static boolean hasHead(byte[] encoding) {
    return encoding.length < 2 || encoding[1] != 0;
  }

  public static ArchivedBlock read(ByteReader reader) {
    int version = reader.readByte();
    checkArgument(
        version == FORMAT_VERSION,
        "block record version must be %s, got %s",
        FORMAT_VERSION,
        version);
    boolean hasHead = reader.readBoolean();
    Block block = readBlock(reader);
    Optional<Head> head =
        hasHead
            ? Optional.of(
                new Head(
                    readOrDefault(reader, BlockHeader::read, block.header()),
                    NodeSet.read(reader),
                    reader.readCompressedBlsSignature()))
            : Optional.empty();
    return new ArchivedBlock(
        block,
        head,
        readEntries(reader, block.header()),
        reader.readList(Limits.MAX_BATCH_SIZE, SignedProposal::read),
        reader.readList(EpochTransition.MAX_CHANGE_COUNT, SnapshotChange::read));
  }

  /**
   * Returns the offset of the body's first proposal, given the first {@link #MAX_PREFIX_BYTES} of
   * an encoding.
   */
  public static int findProposalsOffset(byte[] prefix) {
    ByteReader reader = skipToBody(prefix);
    BlockBody.skipToProposals(reader);
    return reader.getOffset();
  }

  /** Decodes only the body of a valid encoding. */
  public static BlockBody readBody(byte[] encoding) {
    return BlockBody.read(skipToBody(encoding));
  }

  /** Returns the encoded body of a valid encoding, without its proposals. */
  public static byte[] readBodyWithoutProposals(byte[] encoding) {
    ByteReader reader = skipHeader(encoding);
    return BlockBody.stripProposals(reader, reader.readCount(Limits.MAX_BODY_BYTES));
  }

  private static ByteReader skipToBody(byte[] encoding) {
    ByteReader reader = skipHeader(encoding);
    var _ = reader.readCount(Limits.MAX_BODY_BYTES);
    return reader;
  }

  private static ByteReader skipHeader(byte[] encoding) {
    ByteReader reader = new ByteReader(encoding);
    reader.skipFixed(2);
    var _ = readHeaderFields(reader);
    return reader;
  }

  private static Block readBlock(ByteReader reader) {
    return Block.readBody(reader, readHeaderFields(reader));
  }

  /** Returns a function from the body hash to the header. */
  private static Function<Digest, BlockHeader> readHeaderFields(ByteReader reader) {
    long epoch = readNumber(reader);
    long view = readNumber(reader);
    long height = readNumber(reader);
    long parentView = view - readNumber(reader);
    long timestampMs = readNumber(reader);
    long ledgerSize = readNumber(reader);
    int leaderIndex = reader.readCount(Limits.MAX_NODE_COUNT);
    int batchSize = reader.readCount(Limits.MAX_BATCH_SIZE);
    Digest snapshotHash = Digest.read(reader);
    Digest parentHash = Digest.read(reader);
    Digest ledgerRoot = Digest.read(reader);
    Digest stateHash = Digest.read(reader);
    Digest batchRoot = readOrDefault(reader, Digest::read, MerkleHashes.EMPTY_ROOT);
    Digest nextSnapshotHash = readOrDefault(reader, Digest::read, Digest.ZERO);
    return bodyHash ->
        new BlockHeader(
            epoch,
            snapshotHash,
            view,
            height,
            parentView,
            parentHash,
            leaderIndex,
            timestampMs,
            bodyHash,
            batchSize,
            batchRoot,
            ledgerSize,
            ledgerRoot,
            stateHash,
            nextSnapshotHash,
            Digest.ZERO);
  }

  private static long readNumber(ByteReader reader) {
    return (long) reader.readCount(Integer.MAX_VALUE) << LOW_BIT_COUNT
        | reader.readCount((1 << LOW_BIT_COUNT) - 1);
  }

  private static List<Entry> readEntries(ByteReader reader, BlockHeader header) {
    int count = reader.readCount((int) Math.min(MAX_ENTRY_COUNT, header.ledgerSize()));
    List<Entry> entries = new ArrayList<>();
    for (long index = header.ledgerSize() - count; index < header.ledgerSize(); index++) {
      Digest previousHash =
          entries.isEmpty() ? Digest.read(reader) : entries.getLast().computeHash();
      entries.add(
          new Entry(
              index,
              previousHash,
              header.epoch(),
              header.timestampMs(),
              Entry.Content.read(reader)));
    }
    return Collections.unmodifiableList(entries);
  }
}
