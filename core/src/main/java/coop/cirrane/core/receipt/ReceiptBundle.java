package coop.cirrane.core.receipt;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.TransitionRange;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.List;

/** Receipts of rules versions 1 to 3, in a binary form that holds their shared parts once. */
public record ReceiptBundle(List<EpochTransition> transitions, Head head, List<Group> groups)
    implements Bundle, Encodable {
  public static final int FORMAT_VERSION = 1;
  public static final int MAX_RECEIPT_COUNT = 16_384;
  public static final int MAX_TRANSITION_COUNT = 1 << 20;

  /** Every record of a group counts at least one of the node's ballots on one proposal. */
  public static final int MAX_RECORD_COUNT = Limits.MAX_NODE_COUNT * Limits.MAX_BATCH_SIZE;

  public ReceiptBundle {
    transitions = TransitionRange.copyList(transitions);
    groups = List.copyOf(groups);
    long receiptCount = groups.stream().mapToLong(group -> group.items().size()).sum();
    checkArgument(
        receiptCount >= 1 && receiptCount <= MAX_RECEIPT_COUNT,
        "receipt count must be in 1..%s, got %s",
        MAX_RECEIPT_COUNT,
        receiptCount);
  }

  public static ReceiptBundle read(ByteReader reader) {
    int version = reader.readByte();
    checkArgument(
        version == FORMAT_VERSION, "bundle version must be %s, got %s", FORMAT_VERSION, version);
    return new ReceiptBundle(
        reader.readList(MAX_TRANSITION_COUNT, EpochTransition::read),
        Head.read(reader),
        reader.readList(MAX_RECEIPT_COUNT, Group::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writePrefix(writer, transitions, head, groups.size());
    groups.forEach(writer::write);
  }

  @Override
  public ReceiptBundle withTransitions(List<EpochTransition> replacement) {
    return new ReceiptBundle(replacement, head, groups);
  }

  @Override
  public long getOpenTimeMs() {
    return head.header().timestampMs() - groups.getLast().openingHeader().timestampMs();
  }

  /** Writes what precedes the groups. */
  public static void writePrefix(
      ByteWriter writer, List<EpochTransition> transitions, Head head, int groupCount) {
    writer.writeByte(FORMAT_VERSION).writeList(transitions).write(head).writeCount(groupCount);
  }

  /**
   * The receipts of one batch in one epoch.
   *
   * @param ballots the records that contribute a counted ballot to some item, in chain order
   */
  public record Group(BlockHeader openingHeader, List<BallotProof> ballots, List<Item> items)
      implements Encodable {
    public Group {
      checkArgument(!items.isEmpty(), "items must not be empty");
      ballots = List.copyOf(ballots);
      items = List.copyOf(items);
    }

    /** Returns the epoch of the entries and ballots. The batch may be of an earlier one. */
    public long getEpochNumber() {
      return items.getFirst().entry().epoch();
    }

    public static Group read(ByteReader reader) {
      return new Group(
          BlockHeader.read(reader),
          reader.readList(MAX_RECORD_COUNT, BallotProof::read),
          reader.readList(Limits.MAX_BATCH_SIZE, Item::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writeParts(writer, openingHeader, target -> target.writeList(ballots), items);
    }

    /** Writes a group whose list of ballots is encoded already. */
    public static void writeParts(
        ByteWriter writer, BlockHeader openingHeader, Encodable ballotList, List<Item> items) {
      writer.write(openingHeader).write(ballotList).writeList(items);
    }
  }

  /** The parts of a receipt that no other receipt shares. */
  public record Item(
      SignedProposal proposal, List<Digest> batchPath, Entry entry, List<Digest> inclusionPath)
      implements Encodable {
    public Item {
      checkArgument(
          entry.content() instanceof Entry.Decision, "entry %s is not a decision", entry.index());
      batchPath = List.copyOf(batchPath);
      inclusionPath = List.copyOf(inclusionPath);
    }

    static Item read(ByteReader reader) {
      return new Item(
          SignedProposal.read(reader),
          reader.readList(MerkleProofs.MAX_PATH_LENGTH, Digest::read),
          Entry.read(reader),
          reader.readList(MerkleProofs.MAX_PATH_LENGTH, Digest::read));
    }

    public Entry.Decision decision() {
      return (Entry.Decision) entry.content();
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(proposal).writeList(batchPath).write(entry).writeList(inclusionPath);
    }
  }
}
