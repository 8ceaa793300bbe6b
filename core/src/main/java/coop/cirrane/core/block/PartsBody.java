package coop.cirrane.core.block;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The body of a block from rules version 4 on: a marker, then each part with its length. Its hash
 * covers the hashes of the parts, so a node that receives them singly hashes each byte once. A body
 * without parts has the one empty encoding of all versions.
 */
public final class PartsBody {
  public static final int MAX_PART_COUNT = Limits.MAX_PARTS_PER_BLOCK;

  /** What the marker and the lengths of the parts add at most. */
  public static final int MAX_FRAMING_BYTES = 2 + 4 * MAX_PART_COUNT;

  /** No body of an earlier version starts with this count. */
  private static final byte[] MARKER =
      new ByteWriter().writeCount(Limits.MAX_BATCH_SIZE + 2).toBytes();

  private static final byte[] EMPTY = BlockBody.EMPTY.encode();

  private PartsBody() {}

  static boolean hasMarker(byte[] bodyBytes) {
    return bodyBytes.length > MARKER.length
        && Arrays.equals(bodyBytes, 0, MARKER.length, MARKER, 0, MARKER.length);
  }

  public static byte[] encode(List<BodyPart> parts) {
    if (parts.isEmpty()) {
      return EMPTY.clone();
    }
    int[] byteCounts = parts.stream().mapToInt(BodyPart::byteCount).toArray();
    int bodyByteCount =
        MARKER.length
            + Arrays.stream(byteCounts)
                .map(count -> ByteWriter.getCountLength(count) + count)
                .sum();
    ByteWriter writer = new ByteWriter(bodyByteCount).writeFixed(MARKER);
    for (int index = 0; index < byteCounts.length; index++) {
      writer.writeCount(byteCounts[index]).write(parts.get(index));
    }
    checkState(
        writer.size() == bodyByteCount,
        "expected a body of %s bytes, got %s",
        bodyByteCount,
        writer.size());
    return writer.toBytes();
  }

  /** Throws {@code DecodingException} for any other bytes than {@link #encode} returns. */
  public static List<BodyPart> decode(byte[] bodyBytes) {
    if (Arrays.equals(bodyBytes, EMPTY)) {
      return List.of();
    }
    return ByteReader.decode(
        bodyBytes,
        reader -> {
          checkArgument(hasMarker(bodyBytes), "the body is not a list of parts");
          reader.skipFixed(MARKER.length);
          List<BodyPart> parts = new ArrayList<>();
          while (reader.hasRemaining()) {
            int endOffset = readPartLength(reader, parts.size()) + reader.getOffset();
            parts.add(BodyPart.read(reader));
            checkArgument(
                reader.getOffset() == endOffset, "part %s has a wrong length", parts.size() - 1);
          }
          return List.copyOf(parts);
        });
  }

  /** Passes a reader at the inputs of each part with {@code tag}, which must all be consumed. */
  static void visitParts(byte[] bodyBytes, int tag, Consumer<ByteReader> visitor) {
    scanParts(
        bodyBytes,
        tag,
        reader -> {
          visitor.accept(reader);
          return true;
        });
  }

  /**
   * Like {@link #visitParts}, but it stops, also inside a part, when {@code visitor} returns false.
   */
  static void scanParts(byte[] bodyBytes, int tag, Predicate<ByteReader> visitor) {
    if (!hasMarker(bodyBytes)) {
      return;
    }
    ByteReader reader = new ByteReader(bodyBytes);
    reader.skipFixed(MARKER.length);
    for (int partIndex = 0; reader.hasRemaining(); partIndex++) {
      int endOffset = readPartLength(reader, partIndex) + reader.getOffset();
      if (reader.readByte() == tag) {
        if (!visitor.test(reader)) {
          return;
        }
        checkArgument(reader.getOffset() == endOffset, "part %s has a wrong length", partIndex);
      } else {
        reader.skipFixed(endOffset - reader.getOffset());
      }
    }
  }

  /** Requires {@link #hasMarker}. Throws {@code DecodingException} if a length is wrong. */
  static Digest computeHash(byte[] bodyBytes) {
    return ByteReader.decode(
        bodyBytes,
        reader -> {
          reader.skipFixed(MARKER.length);
          List<Digest> partHashes = new ArrayList<>();
          while (reader.hasRemaining()) {
            int length = readPartLength(reader, partHashes.size());
            reader.skipFixed(length);
            partHashes.add(Digest.hash(bodyBytes, reader.getOffset() - length, length));
          }
          return computeHash(partHashes);
        });
  }

  static Digest computeHash(List<Digest> partHashes) {
    return Domain.BODY_PARTS.hash(writer -> writer.writeList(partHashes));
  }

  private static int readPartLength(ByteReader reader, int partIndex) {
    checkArgument(partIndex < MAX_PART_COUNT, "a body must have <= %s parts", MAX_PART_COUNT);
    return reader.readCount(Limits.MAX_BODY_BYTES);
  }
}
