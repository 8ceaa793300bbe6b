package coop.cirrane.ledger.archive;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.EncodedBody;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.ExecutedBlock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A finalized block with the results of its execution that reads need. Its header commits to all of
 * them, so a copy from an untrusted source can be checked. The encoding omits what is derivable.
 *
 * @param head a head at this height, if the node saw one; always present for a boundary block
 * @param carriedProposals the proposals that the block opens again after an epoch boundary
 * @param contradictions the evidence that the execution of rules version 4 derived
 */
public record ArchivedBlock(
    Block block,
    Optional<Head> head,
    List<Entry> entries,
    List<SignedProposal> carriedProposals,
    List<SnapshotChange> snapshotChanges,
    List<Contradiction> contradictions)
    implements Encodable {
  public static final int FORMAT_VERSION = 1;

  /** The format of a block whose header has the extension. It adds that and the contradictions. */
  private static final int EXTENDED_FORMAT_VERSION = 2;

  private static final int LOW_BIT_COUNT = 28;

  /** Above what a block can decide, expire and withdraw. It bounds the memory for a peer's copy. */
  private static final int MAX_ENTRY_COUNT = 1 << 19;

  public ArchivedBlock {
    checkArgument(
        head.isPresent() || !block.header().closesEpoch(), "a boundary block needs a head");
    checkArgument(!block.header().isTail(), "a tail block is never stored");
    checkArgument(
        contradictions.isEmpty() || block.header().extension().isPresent(),
        "contradictions need rules version 4");
  }

  /** Creates a block without contradictions. */
  public ArchivedBlock(
      Block block,
      Optional<Head> head,
      List<Entry> entries,
      List<SignedProposal> carriedProposals,
      List<SnapshotChange> snapshotChanges) {
    this(block, head, entries, carriedProposals, snapshotChanges, List.of());
  }

  public static ArchivedBlock create(ExecutedBlock executed, Optional<Head> head) {
    int carryOverCount = getCarryOverCount(executed.block());
    List<SignedProposal> carriedProposals =
        carryOverCount == 0
            ? List.of()
            : List.copyOf(
                executed.openedBatch().orElseThrow().proposals().subList(0, carryOverCount));
    return new ArchivedBlock(
        executed.block(),
        head,
        executed.entries(),
        carriedProposals,
        executed.snapshotChanges(),
        Contradiction.listAll(executed.block(), executed.listDerivedEvidence()));
  }

  /** Returns an equal block that keeps no decoded input of rules version 4 in memory. */
  public ArchivedBlock withoutDecodedParts() {
    return block.hasParts()
        ? new ArchivedBlock(
            block.withoutDecodedBody(),
            head,
            entries,
            carriedProposals,
            snapshotChanges,
            contradictions)
        : this;
  }

  /** Returns how many {@link #carriedProposals} a block has. */
  public static int getCarryOverCount(Block block) {
    return hasBodyOfParts(block) ? 0 : block.getBody().carryOverCount();
  }

  /** Returns whether the block is of rules version 4, or is the boundary that starts that. */
  public static boolean hasBodyOfParts(Block block) {
    return block.hasParts() || block.header().extension().isPresent();
  }

  public ArchivedBlock withoutHead() {
    return new ArchivedBlock(
        block, Optional.empty(), entries, carriedProposals, snapshotChanges, contradictions);
  }

  /** Returns the records of rules version 4, in order. */
  public List<RangeRecord> listRecords() {
    return listRecords(block);
  }

  public static List<RangeRecord> listRecords(Block block) {
    List<RangeRecord> records = new ArrayList<>();
    for (BodyPart part : block.hasParts() ? block.getParts() : List.<BodyPart>of()) {
      if (part instanceof BodyPart.Records(List<RangeRecord> inputs)) {
        records.addAll(inputs);
      }
    }
    return records;
  }

  /** Returns the evidence that an entry of this block names. */
  public Optional<Evidence> findEvidence(Digest hash) {
    List<Evidence> candidates = new ArrayList<>();
    if (hasBodyOfParts(block)) {
      for (BodyPart part : block.getParts()) {
        if (part instanceof BodyPart.EvidenceList(List<Evidence> inputs)) {
          candidates.addAll(Lists.transform(inputs, Evidence::withoutInclusion));
        }
      }
      candidates.addAll(listDerivedEvidence());
    } else {
      candidates.addAll(block.getBody().evidence());
    }
    return candidates.stream().filter(evidence -> evidence.computeHash().equals(hash)).findFirst();
  }

  private List<Evidence> listDerivedEvidence() {
    List<RangeRecord> records = listRecords();
    return contradictions.stream()
        .flatMap(item -> item.toEvidence(header().epoch(), records).stream())
        .toList();
  }

  /**
   * Returns whether the contradictions are those that execution yields, given authentic entries.
   */
  public boolean hasAuthenticContradictions() {
    if (header().extension().isEmpty()) {
      return true;
    }
    List<Digest> expectedHashes = new ArrayList<>();
    entries.forEach(entry -> entry.findEvidenceHash().ifPresent(expectedHashes::add));
    for (BodyPart part : block.getParts()) {
      if (part instanceof BodyPart.EvidenceList(List<Evidence> inputs)) {
        expectedHashes.removeAll(
            Set.copyOf(Lists.transform(inputs, input -> input.withoutInclusion().computeHash())));
      }
    }
    List<Evidence> derived = listDerivedEvidence();
    return Lists.transform(derived, Evidence::computeHash).equals(expectedHashes)
        && Contradiction.listAll(block, derived).equals(contradictions);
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
        : block.listProposals().get(position - carriedProposals.size());
  }

  public MerkleTree buildBatchTree() {
    return new MerkleTree(
        Stream.concat(carriedProposals.stream(), block.listProposals().stream())
            .map(SignedProposal::id)
            .toList());
  }

  public Optional<EpochTransition> findTransition() {
    return head.filter(_ -> header().closesEpoch())
        .map(closingHead -> new EpochTransition(closingHead, snapshotChanges));
  }

  @Override
  public void write(ByteWriter writer) {
    BlockHeader header = block.header();
    writer
        .writeByte(header.extension().isPresent() ? EXTENDED_FORMAT_VERSION : FORMAT_VERSION)
        .writeBoolean(head.isPresent());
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
    header.extension().ifPresent(writer::write);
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
    if (header.extension().isPresent()) {
      writer.writeList(contradictions);
    }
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

  /** Decodes only the block and its head from a valid encoding, and so hashes no entry. */
  public static ArchivedBlock readWithoutResults(ByteReader reader) {
    boolean isExtended = readVersion(reader) == EXTENDED_FORMAT_VERSION;
    boolean hasHead = reader.readBoolean();
    Block block = Block.readBody(reader, readHeaderFields(reader, isExtended));
    Optional<Head> head =
        hasHead ? Optional.of(readHead(reader, block.header())) : Optional.empty();
    return new ArchivedBlock(block, head, List.of(), List.of(), List.of());
  }

  private static Head readHead(ByteReader reader, BlockHeader blockHeader) {
    return new Head(
        readOrDefault(reader, BlockHeader::read, blockHeader),
        NodeSet.read(reader),
        reader.readCompressedBlsSignature());
  }

  /**
   * Decodes the entries before the ledger index {@code endIndex} from a valid encoding. It hashes
   * neither the body nor a later entry.
   */
  public static EntryPrefix readEntryPrefix(byte[] encoding, long endIndex) {
    ByteReader reader = new ByteReader(encoding);
    boolean isExtended = readVersion(reader) == EXTENDED_FORMAT_VERSION;
    boolean hasHead = reader.readBoolean();
    // No entry depends on the body hash.
    BlockHeader header = readHeaderFields(reader, isExtended).apply(Digest.ZERO);
    reader.skipFixed(reader.readCount(Limits.MAX_BODY_BYTES));
    if (hasHead) {
      var _ = readHead(reader, header);
    }
    return new EntryPrefix(header.height(), readEntries(reader, header, endIndex));
  }

  public static ArchivedBlock read(ByteReader reader) {
    ArchivedBlock prefix = readWithoutResults(reader);
    Block block = prefix.block;
    return new ArchivedBlock(
        block,
        prefix.head,
        readEntries(reader, block.header(), Long.MAX_VALUE),
        reader.readList(Limits.MAX_BATCH_SIZE, SignedProposal::read),
        reader.readList(EpochTransition.MAX_CHANGE_COUNT, SnapshotChange::read),
        block.header().extension().isPresent()
            ? reader.readList(Contradiction.MAX_COUNT_PER_BLOCK, Contradiction::read)
            : List.of());
  }

  private static int readVersion(ByteReader reader) {
    int version = reader.readByte();
    checkArgument(
        version == FORMAT_VERSION || version == EXTENDED_FORMAT_VERSION,
        "block record version must be %s or %s, got %s",
        FORMAT_VERSION,
        EXTENDED_FORMAT_VERSION,
        version);
    return version;
  }

  /** Decodes only the body of a valid encoding. */
  public static BlockBody readBody(byte[] encoding) {
    return BlockBody.read(skipToBody(encoding));
  }

  /** Copies the body out of a valid encoding of rules version 4 or later. */
  public static EncodedBody readEncodedBody(byte[] encoding) {
    return new EncodedBody(skipHeader(encoding).readBytes(Limits.MAX_BODY_BYTES));
  }

  private static ByteReader skipToBody(byte[] encoding) {
    ByteReader reader = skipHeader(encoding);
    var _ = reader.readCount(Limits.MAX_BODY_BYTES);
    return reader;
  }

  static ByteReader skipHeader(byte[] encoding) {
    ByteReader reader = new ByteReader(encoding);
    boolean isExtended = readVersion(reader) == EXTENDED_FORMAT_VERSION;
    reader.skipFixed(1);
    var _ = readHeaderFields(reader, isExtended);
    return reader;
  }

  /** Returns a function from the body hash to the header. */
  private static Function<Digest, BlockHeader> readHeaderFields(
      ByteReader reader, boolean isExtended) {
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
    Optional<HeaderExtension> extension =
        isExtended ? Optional.of(HeaderExtension.read(reader)) : Optional.empty();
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
            Digest.ZERO,
            extension);
  }

  private static long readNumber(ByteReader reader) {
    return (long) reader.readCount(Integer.MAX_VALUE) << LOW_BIT_COUNT
        | reader.readCount((1 << LOW_BIT_COUNT) - 1);
  }

  private static List<Entry> readEntries(ByteReader reader, BlockHeader header, long endIndex) {
    int count = reader.readCount((int) Math.min(MAX_ENTRY_COUNT, header.ledgerSize()));
    List<Entry> entries = new ArrayList<>();
    for (long index = header.ledgerSize() - count;
        index < Math.min(endIndex, header.ledgerSize());
        index++) {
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
