package coop.cirrane.ledger.terms;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Charter;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The ID, member, types, deadline and size of each position of a batch. They suffice to count
 * ballots, check withdrawals and enforce limits, and do not grow with the values. Immutable.
 */
public final class BatchTerms implements Encodable {
  public static final BatchTerms EMPTY = create(List.of());

  private static final int BYTES_PER_POSITION = 80;
  private static final int BYTES_PER_CATEGORY = 160;

  /** The member of a proposal and the distinct types that it changes. */
  public record Category(String memberId, List<String> types) implements Encodable {
    public static Category of(Proposal proposal) {
      return new Category(proposal.memberId(), proposal.types());
    }

    private static Category read(ByteReader reader) {
      return new Category(
          readIdentifier(reader),
          reader.readList(Charter.MAX_TYPE_COUNT, Category::readIdentifier));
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
  private final Digest[] ids;
  private final int[] categoryIndexes;
  private final long[] deadlinesMs;
  private final int[] byteCounts;

  /** Where each proposal starts in the encoded list, and then the list's end. */
  private final int[] offsets;

  private final int[] signatureChecksums;

  private BatchTerms(List<Category> categories, int size) {
    this.categories = categories;
    ids = new Digest[size];
    categoryIndexes = new int[size];
    deadlinesMs = new long[size];
    byteCounts = new int[size];
    offsets = new int[size + 1];
    signatureChecksums = new int[size];
  }

  public static BatchTerms create(List<SignedProposal> proposals) {
    BatchTerms terms = new BatchTerms(new ArrayList<>(), proposals.size());
    Map<Category, Integer> indexesByCategory = new HashMap<>();
    for (int position = 0; position < proposals.size(); position++) {
      SignedProposal signed = proposals.get(position);
      terms.ids[position] = signed.id();
      terms.categoryIndexes[position] =
          indexesByCategory.computeIfAbsent(Category.of(signed.proposal()), terms::addCategory);
      terms.deadlinesMs[position] = signed.proposal().deadlineMs();
      terms.byteCounts[position] = LedgerLimits.getByteCount(signed);
      terms.offsets[position + 1] = terms.offsets[position] + signed.byteCount();
      terms.signatureChecksums[position] = signed.computeSignatureChecksum();
    }
    return terms;
  }

  private int addCategory(Category category) {
    categories.add(category);
    return categories.size() - 1;
  }

  public static BatchTerms read(ByteReader reader) {
    BatchTerms terms =
        new BatchTerms(
            reader.readList(Limits.MAX_BATCH_SIZE, Category::read),
            reader.readCount(Limits.MAX_BATCH_SIZE));
    for (int position = 0; position < terms.size(); position++) {
      terms.ids[position] = Digest.read(reader);
      terms.categoryIndexes[position] = reader.readCount(terms.categories.size() - 1);
      terms.deadlinesMs[position] = reader.readLong();
      terms.byteCounts[position] = reader.readCount(Limits.MAX_BODY_BYTES);
      terms.offsets[position + 1] =
          terms.offsets[position] + reader.readCount(Limits.MAX_BODY_BYTES);
      terms.signatureChecksums[position] = reader.readInt();
    }
    return terms;
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeList(categories).writeCount(size());
    for (int position = 0; position < size(); position++) {
      writer
          .write(ids[position])
          .writeCount(categoryIndexes[position])
          .writeLong(deadlinesMs[position])
          .writeCount(byteCounts[position])
          .writeCount(getEncodedByteCount(position))
          .writeInt(signatureChecksums[position]);
    }
  }

  public int size() {
    return ids.length;
  }

  public Digest getId(int position) {
    return ids[position];
  }

  /** Returns the position of the proposal, or -1. */
  public int indexOf(Digest proposalId) {
    for (int position = 0; position < ids.length; position++) {
      if (ids[position].word0() == proposalId.word0()
          && Objects.equals(ids[position], proposalId)) {
        return position;
      }
    }
    return -1;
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

  /** Returns the encoded size of the proposals before {@code position}, which can be the size. */
  public int getOffset(int position) {
    return offsets[position];
  }

  public int getEncodedByteCount(int position) {
    return offsets[position + 1] - offsets[position];
  }

  /** Returns whether a proposal that was read without a checksum is the one at {@code position}. */
  public boolean matchesProposal(int position, SignedProposal signed) {
    return signed.id().equals(ids[position])
        && signed.computeSignatureChecksum() == signatureChecksums[position];
  }

  public int estimateHeapByteCount() {
    return BYTES_PER_POSITION * size() + BYTES_PER_CATEGORY * categories.size();
  }
}
