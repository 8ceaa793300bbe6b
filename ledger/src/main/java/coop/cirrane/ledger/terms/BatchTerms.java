package coop.cirrane.ledger.terms;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Charter;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.BallotLimits;
import coop.cirrane.ledger.LedgerLimits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The ID, member, types, deadline and size of each position of a batch. They suffice to count
 * ballots, check withdrawals and enforce limits, and do not grow with the values. Immutable.
 */
public final class BatchTerms implements Encodable {
  public static final BatchTerms EMPTY = create(List.of());

  private static final int BYTES_PER_POSITION = 74;
  private static final int BYTES_PER_BATCH = 256;

  /** Batches share their categories, so that a batch is a few arrays for the garbage collector. */
  private static final Interner<Category> CATEGORIES = Interners.newWeakInterner();

  /** The member of a proposal and the distinct types that it changes. */
  public record Category(String memberId, List<String> types) implements Encodable {
    public static Category of(Proposal proposal) {
      return new Category(proposal.memberId(), proposal.types());
    }

    private static Category read(ByteReader reader) {
      return CATEGORIES.intern(
          new Category(
              readIdentifier(reader),
              reader.readList(Charter.MAX_TYPE_COUNT, Category::readIdentifier)));
    }

    private static String readIdentifier(ByteReader reader) {
      return reader.readString(Limits.MAX_IDENTIFIER_LENGTH);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeString(memberId).writeCount(types.size());
      types.forEach(writer::writeString);
    }
  }

  private final List<Category> categories;

  /** Four words per position. */
  private final long[] ids;

  private final char[] categoryIndexes;
  private final long[] deadlinesMs;
  private final int[] byteCounts;
  private final char[] changeCounts;

  /** Where each proposal starts in the encoded list, and then the list's end. */
  private final int[] offsets;

  private final int[] signatureChecksums;

  /** The distinct lists of types, and by category the index of its list. */
  private final List<List<String>> typeLists = new ArrayList<>(4);

  private char[] typeListIndexes = {};

  /** Built on first use. A race builds it twice; all of its fields are final. */
  private @Nullable MerkleTree tree;

  private BatchTerms(List<Category> categories, int size) {
    this.categories = categories;
    ids = new long[4 * size];
    categoryIndexes = new char[size];
    deadlinesMs = new long[size];
    byteCounts = new int[size];
    changeCounts = new char[size];
    offsets = new int[size + 1];
    signatureChecksums = new int[size];
  }

  public static BatchTerms create(List<SignedProposal> proposals) {
    BatchTerms terms = new BatchTerms(new ArrayList<>(), proposals.size());
    Map<Category, Integer> indexesByCategory = HashMap.newHashMap(proposals.size() / 2);
    Function<Category, Integer> addCategory = terms::addCategory;
    for (int position = 0; position < proposals.size(); position++) {
      SignedProposal signed = proposals.get(position);
      terms.setId(position, signed.id());
      terms.categoryIndexes[position] =
          (char)
              (int) indexesByCategory.computeIfAbsent(Category.of(signed.proposal()), addCategory);
      terms.deadlinesMs[position] = signed.proposal().deadlineMs();
      terms.byteCounts[position] = LedgerLimits.getByteCount(signed);
      terms.changeCounts[position] = (char) signed.proposal().changeCount();
      terms.offsets[position + 1] = terms.offsets[position] + signed.byteCount();
      terms.signatureChecksums[position] = signed.computeSignatureChecksum();
    }
    return terms.indexTypeLists();
  }

  private int addCategory(Category category) {
    categories.add(CATEGORIES.intern(category));
    return categories.size() - 1;
  }

  private void setId(int position, Digest id) {
    ids[4 * position] = id.word0();
    ids[4 * position + 1] = id.word1();
    ids[4 * position + 2] = id.word2();
    ids[4 * position + 3] = id.word3();
  }

  private BatchTerms indexTypeLists() {
    Map<List<String>, Integer> indexesByList = new HashMap<>();
    typeListIndexes = new char[categories.size()];
    for (int index = 0; index < categories.size(); index++) {
      List<String> types = categories.get(index).types;
      if (indexesByList.putIfAbsent(types, typeLists.size()) == null) {
        typeLists.add(types);
      }
      typeListIndexes[index] = (char) (int) Objects.requireNonNull(indexesByList.get(types));
    }
    return this;
  }

  public static BatchTerms read(ByteReader reader) {
    BatchTerms terms =
        new BatchTerms(
            reader.readList(Limits.MAX_BATCH_SIZE, Category::read),
            reader.readCount(
                Math.min(Limits.MAX_BATCH_SIZE, reader.getRemainingCount() / Digest.LENGTH)));
    for (int position = 0; position < terms.size(); position++) {
      terms.setId(position, Digest.read(reader));
      terms.categoryIndexes[position] = (char) reader.readCount(terms.categories.size() - 1);
      terms.deadlinesMs[position] = reader.readLong();
      terms.byteCounts[position] = reader.readCount(Limits.MAX_BODY_BYTES);
      terms.changeCounts[position] = (char) reader.readCount(Limits.MAX_CHANGES_PER_PROPOSAL);
      terms.offsets[position + 1] =
          terms.offsets[position] + reader.readCount(Limits.MAX_BODY_BYTES);
      terms.signatureChecksums[position] = reader.readInt();
    }
    return terms.indexTypeLists();
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeList(categories).writeCount(size());
    for (int position = 0; position < size(); position++) {
      writer
          .write(getId(position))
          .writeCount(categoryIndexes[position])
          .writeLong(deadlinesMs[position])
          .writeCount(byteCounts[position])
          .writeCount(changeCounts[position])
          .writeCount(getEncodedByteCount(position))
          .writeInt(signatureChecksums[position]);
    }
  }

  public int size() {
    return deadlinesMs.length;
  }

  public Digest getId(int position) {
    return new Digest(
        ids[4 * position], ids[4 * position + 1], ids[4 * position + 2], ids[4 * position + 3]);
  }

  /** Returns the position of the proposal if it is among {@code positions}, or else -1. */
  public int findPosition(Digest proposalId, BitSet positions) {
    for (int position = positions.nextSetBit(0);
        position >= 0;
        position = positions.nextSetBit(position + 1)) {
      if (ids[4 * position] == proposalId.word0() && getId(position).equals(proposalId)) {
        return position;
      }
    }
    return -1;
  }

  /** Returns the tree of the IDs, whose root the opening header holds. */
  public MerkleTree getTree() {
    MerkleTree result = tree;
    if (result == null) {
      result =
          MerkleTree.createCompact(
              size(), (position, writer) -> writer.writeDigest(getId(position)));
      tree = result;
    }
    return result;
  }

  /** Returns the distinct lists of types. The caller must not modify the list. */
  public List<List<String>> getTypeLists() {
    return typeLists;
  }

  /** Returns an index into {@link #getTypeLists}. */
  public int getTypeListIndex(int position) {
    return typeListIndexes[categoryIndexes[position]];
  }

  /** Returns the distinct categories. The caller must not modify the list. */
  public List<Category> getCategories() {
    return categories;
  }

  /** Returns an index into {@link #getCategories}. */
  public int getCategoryIndex(int position) {
    return categoryIndexes[position];
  }

  public Category getCategory(int position) {
    return categories.get(categoryIndexes[position]);
  }

  public long getDeadlineMs(int position) {
    return deadlinesMs[position];
  }

  /** See {@link LedgerLimits#getByteCount(SignedProposal)}. */
  public int getByteCount(int position) {
    return byteCounts[position];
  }

  public int getChangeCount(int position) {
    return changeCounts[position];
  }

  /** See {@link BallotLimits#getExtraWork}. */
  public int getExtraWork(int position) {
    return BallotLimits.getExtraWork(getCategory(position).types, changeCounts[position]);
  }

  /** Returns the encoded size of the proposals before {@code position}, which can be the size. */
  public int getOffset(int position) {
    return offsets[position];
  }

  public int getEncodedByteCount(int position) {
    return offsets[position + 1] - offsets[position];
  }

  /**
   * Reads consecutive proposals from bytes without a checksum. Throws {@link
   * IllegalArgumentException} unless they are those at the positions.
   */
  public List<SignedProposal> readProposals(ByteReader reader, int fromPosition, int toPosition) {
    List<SignedProposal> proposals = new ArrayList<>(toPosition - fromPosition);
    for (int position = fromPosition; position < toPosition; position++) {
      SignedProposal signed = SignedProposal.read(reader);
      checkArgument(
          signed.id().equals(getId(position))
              && signed.computeSignatureChecksum() == signatureChecksums[position],
          "the proposal at position %s does not match the terms",
          position);
      proposals.add(signed);
    }
    return proposals;
  }

  public int estimateHeapByteCount() {
    return BYTES_PER_POSITION * size() + BYTES_PER_BATCH;
  }
}
