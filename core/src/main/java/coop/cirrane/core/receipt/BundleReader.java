package coop.cirrane.core.receipt;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Decodes the bundles that one {@link BundleWriter} wrote, in their order. It verifies nothing.
 * After a {@link DecodingException} the connection must end. Not thread-safe.
 */
public final class BundleReader {
  /** Each is a {@link SharedHeader}, a {@link SharedRecord} or a {@link Snapshot}. */
  private final List<Object> table = new ArrayList<>();

  private final Function<ByteReader, RangeChoices> readChoices;
  private final UnaryOperator<SharedRecord> internRecord;
  private long tableSize;
  private int receiptCount;

  /** Shares nothing with other readers; see {@link ReceiptVerifier#createBundleReader}. */
  public BundleReader() {
    this(RangeChoices::read, UnaryOperator.identity());
  }

  BundleReader(
      Function<ByteReader, RangeChoices> readChoices, UnaryOperator<SharedRecord> internRecord) {
    this.readChoices = readChoices;
    this.internRecord = internRecord;
  }

  public RangeBundle readBundle(byte[] encoding) {
    return ByteReader.decode(encoding, this::readBundle);
  }

  /** Also accepts a {@link ReceiptBundle}, which shares nothing with other bundles. */
  public Bundle readAnyBundle(byte[] encoding) {
    return encoding.length > 0 && encoding[0] == ReceiptBundle.FORMAT_VERSION
        ? ByteReader.decode(encoding, ReceiptBundle::read)
        : readBundle(encoding);
  }

  private RangeBundle readBundle(ByteReader reader) {
    int version = reader.readByte();
    checkArgument(
        version == RangeBundle.FORMAT_VERSION,
        "bundle version must be %s, got %s",
        RangeBundle.FORMAT_VERSION,
        version);
    List<EpochTransition> transitions =
        reader.readList(ReceiptBundle.MAX_TRANSITION_COUNT, EpochTransition::read);
    Head head = Head.read(reader);
    List<Object> dropped = table.subList(0, reader.readCount(table.size()));
    dropped.forEach(value -> tableSize -= getSize(value));
    dropped.clear();
    List<SharedRecord> newRecords = readValues(reader, head.header().epoch());
    List<PinnedSnapshot> snapshots = reader.readList(PinnedSnapshot.MAX_COUNT, this::readPin);
    receiptCount = 0;
    List<RangeBundle.Group> groups =
        reader.readList(ReceiptBundle.MAX_RECEIPT_COUNT, this::readGroup);
    checkArgument(!groups.isEmpty(), "a bundle must hold a receipt");
    return new RangeBundle(
        new ProofBase(head, transitions, snapshots), newRecords, groups, readHashes(reader));
  }

  /** Appends the new values to the table, and returns the records among them. */
  private List<SharedRecord> readValues(ByteReader reader, long headEpoch) {
    List<SharedRecord> newRecords = new ArrayList<>();
    for (int count = reader.readCount(SharedTable.MAX_VALUE_COUNT); count > 0; count--) {
      Object value =
          switch (reader.readTag(SharedTable.TAG_COUNT)) {
            case SharedTable.HEADER_TAG -> new SharedHeader(BlockHeader.read(reader));
            case SharedTable.RECORD_TAG -> internRecord.apply(readRecord(reader, headEpoch));
            default -> Snapshot.read(reader);
          };
      if (value instanceof SharedRecord record) {
        newRecords.add(record);
      }
      tableSize += getSize(value);
      checkArgument(
          tableSize <= SharedTable.MAX_SIZE,
          "the shared values must have a size <= %s, got %s",
          SharedTable.MAX_SIZE,
          tableSize);
      table.add(value);
    }
    return newRecords;
  }

  private SharedRecord readRecord(ByteReader reader, long headEpoch) {
    long epoch = headEpoch - reader.readCount(Integer.MAX_VALUE);
    Anchor anchor = readReference(reader, SharedHeader.class).anchor();
    return new SharedRecord(
        new EpochRecord(
            epoch,
            new RangeRecord(anchor, readChoices.apply(reader), VoterAttestation.read(reader))));
  }

  private static int getSize(Object value) {
    return switch (value) {
      case SharedRecord record -> SharedTable.getSize(record.choices);
      case Snapshot snapshot -> SharedTable.getSize(snapshot);
      default -> SharedTable.HEADER_SIZE;
    };
  }

  private PinnedSnapshot readPin(ByteReader reader) {
    return new PinnedSnapshot(
        readReference(reader, Snapshot.class),
        readReference(reader, SharedHeader.class).header(),
        reader.readList(MerkleProofs.MAX_PATH_LENGTH, Digest::read));
  }

  private RangeBundle.Group readGroup(ByteReader reader) {
    var group =
        new RangeBundle.Group(
            readReference(reader, SharedHeader.class),
            reader.readList(RangeReceipt.MAX_ANCHOR_COUNT, this::readLink),
            reader.readList(Limits.MAX_BATCH_SIZE, this::readItem),
            readHashes(reader));
    checkArgument(!group.items().isEmpty(), "a group must hold a receipt");
    return group;
  }

  private RangeBundle.Link readLink(ByteReader reader) {
    return new RangeBundle.Link(
        readReference(reader, SharedHeader.class), reader.readOptional(AnchorLink.LogPath::read));
  }

  private RangeBundle.Item readItem(ByteReader reader) {
    checkArgument(
        ++receiptCount <= ReceiptBundle.MAX_RECEIPT_COUNT,
        "a bundle must hold at most %s receipts",
        ReceiptBundle.MAX_RECEIPT_COUNT);
    return new RangeBundle.Item(
        SignedProposal.read(reader),
        Entry.read(reader),
        ChoiceVector.read(reader),
        readRuns(reader),
        List.of());
  }

  private List<SharedRecord> readRuns(ByteReader reader) {
    int count = reader.readCount(Limits.MAX_NODE_COUNT);
    List<SharedRecord> records = new ArrayList<>(count);
    for (int index = 0; records.size() < count; ) {
      int item = reader.readCount(2 * SharedTable.MAX_VALUE_COUNT + 1);
      index += item >> 1;
      int length = (item & 1) == 0 ? 1 : 2 + reader.readCount(Limits.MAX_NODE_COUNT);
      checkArgument(length <= count - records.size(), "the runs hold more than %s records", count);
      for (; length > 0; length--) {
        records.add(getValue(index++, SharedRecord.class));
      }
    }
    return records;
  }

  private static List<Digest> readHashes(ByteReader reader) {
    return reader.readList(
        ReceiptBundle.MAX_RECEIPT_COUNT * MerkleProofs.MAX_PATH_LENGTH, Digest::read);
  }

  private <T> T readReference(ByteReader reader, Class<T> type) {
    return getValue(reader.readCount(SharedTable.MAX_VALUE_COUNT), type);
  }

  private <T> T getValue(int index, Class<T> type) {
    if (index >= table.size() || !type.isInstance(table.get(index))) {
      throw new DecodingException(
          "the table has no " + type.getSimpleName() + " at index " + index);
    }
    return type.cast(table.get(index));
  }
}
