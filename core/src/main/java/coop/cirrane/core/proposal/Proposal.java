package coop.cirrane.core.proposal;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableList;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.crypto.Ed25519PublicKey;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The immutable body of a proposal: one or more changes, which apply together or not at all. Its
 * hash is the proposal ID. It holds its encoding and decodes text on each use, because a garbage
 * collection pauses for each live object.
 *
 * <p>A proposal with several changes, a rationale or an effective time has the extended layout,
 * which rules version 2 introduces. Every other proposal has the basic layout.
 */
public final class Proposal implements Encodable {
  public static final long ANY_VERSION = -1;

  /** Starts the extended layout. The basic layout starts with a length that is never 0. */
  private static final int EXTENDED_MARKER = 0;

  private static final long NO_EFFECTIVE_TIME = -1;

  /** The length of the deadline, the expected version and the nonce, which follow the value. */
  private static final int SUFFIX_BYTES = 3 * Long.BYTES;

  private final byte[] encoding;
  private final ProposalPrefix prefix;
  private final int keyOffset;
  private final int keyByteCount;
  private final int valueOffset;
  private final int valueByteCount;
  private final int changeCount;
  private final int rationaleByteCount;
  private final long deadlineMs;
  private final long expectedVersion;
  private final long nonce;

  /** Creates a proposal of one change, without a rationale or an effective time. */
  public Proposal(
      String memberId,
      Ed25519PublicKey memberKey,
      String type,
      String key,
      String value,
      long deadlineMs,
      long expectedVersion,
      long nonce) {
    this(
        memberId,
        memberKey,
        List.of(new KeyChange(type, key, value, expectedVersion)),
        "",
        OptionalLong.empty(),
        deadlineMs,
        nonce);
  }

  /**
   * Throws {@link IllegalArgumentException} if an argument is outside its limits.
   *
   * @param changes no two with the same type and key
   * @param rationale free text, or empty
   * @param effectiveMs the time from which the values are in force; if empty, the time of passing
   * @param deadlineMs milliseconds since the Unix epoch, compared with block time
   * @param nonce distinguishes otherwise equal proposals
   */
  public Proposal(
      String memberId,
      Ed25519PublicKey memberKey,
      List<KeyChange> changes,
      String rationale,
      OptionalLong effectiveMs,
      long deadlineMs,
      long nonce) {
    this(
        new ByteReader(
            encodeFields(memberId, memberKey, changes, rationale, effectiveMs, deadlineMs, nonce)));
  }

  private Proposal(ByteReader reader) {
    int startOffset = reader.getOffset();
    boolean isExtended = reader.peekByte() == EXTENDED_MARKER;
    reader.skipFixed(isExtended ? 1 : 0);
    prefix = ProposalPrefix.read(reader);
    keyByteCount = reader.skipString(Limits.MAX_KEY_BYTES);
    keyOffset = reader.getOffset() - keyByteCount - startOffset;
    valueByteCount = reader.skipString(Limits.MAX_VALUE_BYTES);
    valueOffset = reader.getOffset() - valueByteCount - startOffset;
    deadlineMs = reader.readLong();
    expectedVersion = reader.readLong();
    nonce = reader.readLong();
    Extension extension = isExtended ? Extension.read(reader) : Extension.EMPTY;
    changeCount = 1 + extension.furtherChanges.size();
    rationaleByteCount = Utf8.encodedLength(extension.rationale);
    encoding = reader.copySince(startOffset);
    checkByteCount("key", keyByteCount, Limits.MAX_KEY_BYTES);
    checkByteCount("value", valueByteCount, Limits.MAX_VALUE_BYTES);
    checkArgument(
        deadlineMs > 0 && deadlineMs <= Limits.MAX_JSON_INTEGER,
        "deadline_ms must be > 0 and < 2^53, got %s",
        deadlineMs);
    checkExpectedVersion(expectedVersion);
    if (isExtended) {
      checkByteCount("a proposal", encoding.length, Limits.MAX_PROPOSAL_BYTES);
      extension.checkContent(decodeFirstChange());
    }
  }

  private static byte[] encodeFields(
      String memberId,
      Ed25519PublicKey memberKey,
      List<KeyChange> changes,
      String rationale,
      OptionalLong effectiveMs,
      long deadlineMs,
      long nonce) {
    checkArgument(
        !changes.isEmpty() && changes.size() <= Limits.MAX_CHANGES_PER_PROPOSAL,
        "a proposal must have 1 to %s changes, got %s",
        Limits.MAX_CHANGES_PER_PROPOSAL,
        changes.size());
    effectiveMs.ifPresent(Proposal::checkEffectiveTime);
    if (!rationale.isEmpty()) {
      checkText("rationale", rationale, Limits.MAX_RATIONALE_BYTES);
    }
    for (KeyChange change : changes) {
      checkText("key", change.key(), Limits.MAX_KEY_BYTES);
      checkText("value", change.value(), Limits.MAX_VALUE_BYTES);
    }
    KeyChange first = changes.getFirst();
    Extension extension =
        new Extension(
            changes.subList(1, changes.size()), rationale, effectiveMs.orElse(NO_EFFECTIVE_TIME));
    ByteWriter writer = new ByteWriter();
    if (!extension.isEmpty()) {
      writer.writeByte(EXTENDED_MARKER);
    }
    writer
        .write(new ProposalPrefix(memberId, memberKey, first.type()))
        .writeString(first.key())
        .writeString(first.value())
        .writeLong(deadlineMs)
        .writeLong(first.expectedVersion())
        .writeLong(nonce);
    return (extension.isEmpty() ? writer : writer.write(extension)).toBytes();
  }

  private static void checkText(String parameterName, String text, int maxByteCount) {
    // Utf8.encodedLength refuses unpaired surrogates.
    checkByteCount(parameterName, Utf8.encodedLength(text), maxByteCount);
  }

  private static void checkByteCount(String parameterName, int byteCount, int maxByteCount) {
    if (byteCount < 1 || byteCount > maxByteCount) {
      throw new IllegalArgumentException(
          parameterName + " must have 1 to " + maxByteCount + " bytes, got " + byteCount);
    }
  }

  private static void checkExpectedVersion(long version) {
    checkArgument(
        version >= ANY_VERSION && version <= Limits.MAX_JSON_INTEGER,
        "expected_version must be >= 0 and < 2^53, or absent, got %s",
        version);
  }

  private static void checkEffectiveTime(long timeMs) {
    checkArgument(
        timeMs >= 0 && timeMs <= Limits.MAX_EFFECTIVE_TIME_MS,
        "effective_ms must be in the years 1970 to 9999, or absent, got %s",
        timeMs);
  }

  public static Proposal read(ByteReader reader) {
    return new Proposal(reader);
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeFixed(encoding);
  }

  public Digest computeId() {
    return (isExtended() ? Domain.EXTENDED_PROPOSAL_ID : Domain.PROPOSAL_ID).hashEncoding(encoding);
  }

  /** Returns whether the proposal has several changes, a rationale or an effective time. */
  public boolean isExtended() {
    return encoding[0] == EXTENDED_MARKER;
  }

  public String memberId() {
    return prefix.memberId();
  }

  public Ed25519PublicKey memberKey() {
    return prefix.memberKey();
  }

  public int changeCount() {
    return changeCount;
  }

  /** Decodes the changes, in the order in which they apply. */
  public List<KeyChange> changes() {
    return changeCount == 1
        ? List.of(decodeFirstChange())
        : ImmutableList.<KeyChange>builderWithExpectedSize(changeCount)
            .add(decodeFirstChange())
            .addAll(decodeExtension().furtherChanges)
            .build();
  }

  public Optional<KeyChange> findChange(String type, String key) {
    return findIndexedChange(type, key).map(IndexedChange::change);
  }

  /** A change and its index in {@link #changes}. */
  public record IndexedChange(int index, KeyChange change) {}

  /** Returns the first match, without decoding further changes; null matches everything. */
  public Optional<IndexedChange> findIndexedChange(@Nullable String type, @Nullable String key) {
    KeyChange first = decodeFirstChange();
    if (first.matches(type, key)) {
      return Optional.of(new IndexedChange(0, first));
    }
    byte[] typeBytes = type == null ? null : type.getBytes(StandardCharsets.UTF_8);
    byte[] keyBytes = key == null ? null : key.getBytes(StandardCharsets.UTF_8);
    ByteReader reader = createReader(getExtensionOffset());
    reader.skipFixed(isExtended() ? ByteWriter.getCountLength(changeCount - 1) : 0);
    for (int index = 1; index < changeCount; index++) {
      int offset = reader.getOffset();
      boolean hasType = matchNextString(reader, typeBytes);
      if (matchNextString(reader, keyBytes) && hasType) {
        // getBytes replaces an unpaired surrogate, so equal bytes do not prove equal text.
        return Optional.of(new IndexedChange(index, Extension.readChange(createReader(offset))))
            .filter(found -> found.change.matches(type, key));
      }
      reader.skipFixed(reader.readCount(Limits.MAX_VALUE_BYTES) + Long.BYTES);
    }
    return Optional.empty();
  }

  /** Consumes a string, and returns whether it equals {@code expected}, or that is null. */
  private boolean matchNextString(ByteReader reader, byte @Nullable [] expected) {
    int length = reader.readCount(encoding.length);
    int offset = reader.getOffset();
    reader.skipFixed(length);
    return expected == null
        || Arrays.equals(encoding, offset, offset + length, expected, 0, expected.length);
  }

  /** Returns whether one change has both {@code type} and {@code key}; null matches everything. */
  public boolean hasChange(@Nullable String type, @Nullable String key) {
    return changeCount == 1
        ? (type == null || type.equals(type())) && (key == null || key.equals(key()))
        : findIndexedChange(type, key).isPresent();
  }

  /**
   * Like {@link #hasChange(String, String)}, for a change whose key also starts with {@code
   * keyPrefix}.
   */
  public boolean hasChange(@Nullable String type, @Nullable String key, String keyPrefix) {
    return keyPrefix.isEmpty()
        ? hasChange(type, key)
        : changes().stream()
            .anyMatch(change -> change.matches(type, key) && change.key().startsWith(keyPrefix));
  }

  /** Returns the distinct types of the changes, in the order of their first use. */
  public List<String> types() {
    return changeCount == 1
        ? List.of(prefix.type())
        : changes().stream().map(KeyChange::type).distinct().toList();
  }

  /** Returns the type of the first change, without decoding. */
  public String firstType() {
    return prefix.type();
  }

  /** Requires {@code changeCount() == 1}, so that no caller overlooks a change. */
  public String type() {
    checkSingleChange();
    return prefix.type();
  }

  /** Requires {@code changeCount() == 1}. */
  public String key() {
    checkSingleChange();
    return decodeText(keyOffset, keyByteCount);
  }

  /** Returns JSON text. Requires {@code changeCount() == 1}. */
  public String value() {
    checkSingleChange();
    return decodeText(valueOffset, valueByteCount);
  }

  /** Returns a read-only view of the UTF-8 bytes of the first change's key. */
  public ByteBuffer firstKeyBytes() {
    return ByteBuffer.wrap(encoding, keyOffset, keyByteCount).asReadOnlyBuffer();
  }

  /** Returns a read-only view of the UTF-8 bytes of the first change's value. */
  public ByteBuffer firstValueBytes() {
    return ByteBuffer.wrap(encoding, valueOffset, valueByteCount).asReadOnlyBuffer();
  }

  /** Requires {@code changeCount() == 1}. */
  public long expectedVersion() {
    checkSingleChange();
    return expectedVersion;
  }

  /** Returns the proposer's explanation, or an empty string. It decodes no change. */
  public String rationale() {
    return rationaleByteCount == 0
        ? ""
        : decodeText(encoding.length - Long.BYTES - rationaleByteCount, rationaleByteCount);
  }

  /** Returns the time from which the values are in force, if it is not the time of passing. */
  public OptionalLong effectiveMs() {
    long timeMs =
        isExtended() ? createReader(encoding.length - Long.BYTES).readLong() : NO_EFFECTIVE_TIME;
    return timeMs == NO_EFFECTIVE_TIME ? OptionalLong.empty() : OptionalLong.of(timeMs);
  }

  /** Returns the length of the encoding. */
  public int byteCount() {
    return encoding.length;
  }

  /** Returns the length of the first change's key. */
  public int keyByteCount() {
    return keyByteCount;
  }

  /** Returns the length of the value together with any further changes, rationale and time. */
  public int valueByteCount() {
    return valueByteCount + encoding.length - getExtensionOffset();
  }

  public long deadlineMs() {
    return deadlineMs;
  }

  public long nonce() {
    return nonce;
  }

  private void checkSingleChange() {
    checkState(changeCount == 1, "the proposal has %s changes; call changes()", changeCount);
  }

  private KeyChange decodeFirstChange() {
    return new KeyChange(
        prefix.type(),
        decodeText(keyOffset, keyByteCount),
        decodeText(valueOffset, valueByteCount),
        expectedVersion);
  }

  private String decodeText(int offset, int byteCount) {
    return new String(encoding, offset, byteCount, StandardCharsets.UTF_8);
  }

  private int getExtensionOffset() {
    return valueOffset + valueByteCount + SUFFIX_BYTES;
  }

  private Extension decodeExtension() {
    return isExtended() ? Extension.read(createReader(getExtensionOffset())) : Extension.EMPTY;
  }

  private ByteReader createReader(int offset) {
    ByteReader reader = new ByteReader(encoding);
    reader.skipFixed(offset);
    return reader;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Proposal proposal && Arrays.equals(encoding, proposal.encoding);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoding);
  }

  @Override
  public String toString() {
    KeyChange first = decodeFirstChange();
    return "Proposal[%s, %s, %s, %s]".formatted(memberId(), first.type(), first.key(), computeId());
  }

  /** The fields that follow the basic layout in the extended one. */
  private record Extension(List<KeyChange> furtherChanges, String rationale, long effectiveMs)
      implements Encodable {
    static final Extension EMPTY = new Extension(List.of(), "", NO_EFFECTIVE_TIME);

    static Extension read(ByteReader reader) {
      return new Extension(
          reader.readList(Limits.MAX_CHANGES_PER_PROPOSAL - 1, Extension::readChange),
          reader.readString(Limits.MAX_RATIONALE_BYTES),
          reader.readLong());
    }

    private static KeyChange readChange(ByteReader reader) {
      return new KeyChange(
          reader.readString(Limits.MAX_IDENTIFIER_LENGTH),
          reader.readString(Limits.MAX_KEY_BYTES),
          reader.readString(Limits.MAX_VALUE_BYTES),
          reader.readLong());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeCount(furtherChanges.size());
      for (KeyChange change : furtherChanges) {
        writer
            .writeString(change.type())
            .writeString(change.key())
            .writeString(change.value())
            .writeLong(change.expectedVersion());
      }
      writer.writeString(rationale).writeLong(effectiveMs);
    }

    boolean isEmpty() {
      return furtherChanges.isEmpty() && rationale.isEmpty() && effectiveMs == NO_EFFECTIVE_TIME;
    }

    void checkContent(KeyChange first) {
      checkArgument(!isEmpty(), "a proposal with an empty extension must have the basic layout");
      if (effectiveMs != NO_EFFECTIVE_TIME) {
        checkEffectiveTime(effectiveMs);
      }
      // Sorted, because the sender chooses the hash codes of the keys.
      Set<KeyChange> typedKeys =
          new TreeSet<>(Comparator.comparing(KeyChange::key).thenComparing(KeyChange::type));
      typedKeys.add(first);
      for (KeyChange change : furtherChanges) {
        Limits.checkIdentifier("type", change.type());
        checkText("key", change.key(), Limits.MAX_KEY_BYTES);
        checkText("value", change.value(), Limits.MAX_VALUE_BYTES);
        checkExpectedVersion(change.expectedVersion());
        checkArgument(
            typedKeys.add(change),
            "two changes set the key \"%s\" of type %s",
            change.key(),
            change.type());
      }
    }
  }
}
