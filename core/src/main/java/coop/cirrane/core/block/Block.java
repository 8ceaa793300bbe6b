package coop.cirrane.core.block;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A header with the body bytes that it commits to. The body is decoded on first use, so that a
 * relay forwards a block without decoding it. Instances are thread-safe.
 */
public final class Block implements Encodable {
  /**
   * A decoded body can take 30 times the bytes of its encoding, and memory limits count only those.
   * From this size on, the garbage collector may therefore take the result of decoding.
   */
  private static final int MIN_SOFT_BODY_BYTES = 128 << 10;

  public static final Digest EMPTY_BODY_HASH = hashBody(BlockBody.EMPTY.encode());

  private final BlockHeader header;
  private final Digest hash;
  private final byte[] bodyBytes;
  private volatile @Nullable BlockBody body;
  private volatile @Nullable SoftReference<BlockBody> softBody;
  private volatile @Nullable SoftReference<List<BodyPart>> softParts;

  private Block(BlockHeader header, byte[] bodyBytes, @Nullable BlockBody body) {
    this.header = header;
    this.hash = header.computeHash();
    this.bodyBytes = bodyBytes;
    this.body = body;
  }

  /** Encodes {@code body} once, and passes its hash to {@code createHeader}. */
  public static Block create(BlockBody body, Function<Digest, BlockHeader> createHeader) {
    byte[] bodyBytes = body.encode();
    return new Block(createHeader.apply(hashBody(bodyBytes)), bodyBytes, body);
  }

  /** Like {@link #create(BlockBody, Function)}, from rules version 4 on. */
  public static Block create(List<BodyPart> parts, Function<Digest, BlockHeader> createHeader) {
    byte[] bodyBytes = PartsBody.encode(parts);
    Block block = new Block(createHeader.apply(hashBody(bodyBytes)), bodyBytes, null);
    block.softParts = new SoftReference<>(List.copyOf(parts));
    return block;
  }

  /**
   * Returns the block of {@code header} if that commits to {@code body}. Requires lists of no more
   * items than {@link BlockBody#read} accepts.
   */
  public static Optional<Block> assemble(BlockHeader header, BlockBody body) {
    byte[] bodyBytes = body.encode();
    if (bodyBytes.length > Limits.MAX_BODY_BYTES
        || !hashBody(bodyBytes).equals(header.bodyHash())) {
      return Optional.empty();
    }
    Block block = new Block(header, bodyBytes, null);
    // A larger body could exceed the decoder's limit on opening hashes, so it must pass the
    // decoder.
    if (bodyBytes.length < Limits.MAX_BODY_BYTES / 2) {
      block.keepBody(body);
    }
    return Optional.of(block);
  }

  /** Returns the block of {@code header} if that commits to {@code parts}, and they fit a body. */
  public static Optional<Block> assemble(BlockHeader header, List<BodyPart> parts) {
    if (parts.size() > PartsBody.MAX_PART_COUNT) {
      return Optional.empty();
    }
    byte[] bodyBytes = PartsBody.encode(parts);
    if (bodyBytes.length > Limits.MAX_BODY_BYTES
        || !hashBody(bodyBytes).equals(header.bodyHash())) {
      return Optional.empty();
    }
    Block block = new Block(header, bodyBytes, null);
    block.softParts = new SoftReference<>(List.copyOf(parts));
    return Optional.of(block);
  }

  public static Block read(ByteReader reader) {
    BlockHeader header = BlockHeader.read(reader);
    byte[] bodyBytes = reader.readBytes(Limits.MAX_BODY_BYTES);
    checkArgument(
        hashBody(bodyBytes).equals(header.bodyHash()),
        "body of the block at view %s does not match bodyHash",
        header.view());
    return new Block(header, bodyBytes, null);
  }

  /** Reads what {@link #writeBody} wrote, and passes its hash to {@code createHeader}. */
  public static Block readBody(ByteReader reader, Function<Digest, BlockHeader> createHeader) {
    byte[] bodyBytes = reader.readBytes(Limits.MAX_BODY_BYTES);
    return new Block(createHeader.apply(hashBody(bodyBytes)), bodyBytes, null);
  }

  public void writeBody(ByteWriter writer) {
    writer.writeBytes(bodyBytes);
  }

  private static Digest hashBody(byte[] bodyBytes) {
    return PartsBody.hasMarker(bodyBytes)
        ? PartsBody.computeHash(bodyBytes)
        : Domain.BODY.hash(Digest.hash(bodyBytes));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(header).writeBytes(bodyBytes);
  }

  /** Returns the encoding in consecutive parts, without copying the body. */
  List<ByteBuffer> encodeToBuffers() {
    return List.of(
        new ByteWriter().write(header).writeCount(bodyBytes.length).asByteBuffer(),
        ByteBuffer.wrap(bodyBytes).asReadOnlyBuffer());
  }

  public BlockHeader header() {
    return header;
  }

  public Digest hash() {
    return hash;
  }

  public long view() {
    return header.view();
  }

  /** Returns an equal block that does not keep the decoded body, which is larger, in memory. */
  public Block withoutDecodedBody() {
    return new Block(header, bodyBytes, null);
  }

  /** Requires a block that is known to be valid. Before rules version 4, it holds no inputs. */
  public EncodedBody getEncodedBody() {
    return new EncodedBody(bodyBytes);
  }

  public int getBodyByteCount() {
    return bodyBytes.length;
  }

  /** Returns the body, or throws {@link DecodingException} if the leader signed malformed bytes. */
  public BlockBody getBody() {
    SoftReference<BlockBody> reference = softBody;
    BlockBody decoded = reference == null ? body : reference.get();
    if (decoded == null) {
      decoded = ByteReader.decode(bodyBytes, BlockBody::read);
      keepBody(decoded);
    }
    return decoded;
  }

  /** Like {@link #getBody}, from rules version 4 on. */
  public List<BodyPart> getParts() {
    SoftReference<List<BodyPart>> reference = softParts;
    List<BodyPart> decoded = reference == null ? null : reference.get();
    if (decoded == null) {
      decoded = PartsBody.decode(bodyBytes);
      softParts = new SoftReference<>(decoded);
    }
    return decoded;
  }

  /** Returns whether {@link #getParts} applies to the body, and {@link #getBody} does not. */
  public boolean hasParts() {
    return PartsBody.hasMarker(bodyBytes);
  }

  /** Returns the proposals in the body, under any rules version. */
  public List<SignedProposal> listProposals() {
    if (!hasParts()) {
      return getBody().proposals();
    }
    List<SignedProposal> proposals = new ArrayList<>(header.batchSize());
    for (BodyPart part : getParts()) {
      if (part instanceof BodyPart.Proposals(List<SignedProposal> inputs)) {
        proposals.addAll(inputs);
      }
    }
    return proposals;
  }

  /** Like {@link #listProposals}, but decodes no other input. Requires {@link #hasParts}. */
  public List<SignedProposal> readProposals() {
    SoftReference<List<BodyPart>> reference = softParts;
    return reference == null || reference.get() == null
        ? getEncodedBody().readProposals()
        : listProposals();
  }

  /** Decodes no other part of the body, and so requires a block that is known to be valid. */
  public List<RangeRecord> listRecords() {
    SoftReference<List<BodyPart>> reference = softParts;
    List<BodyPart> parts = reference == null ? null : reference.get();
    if (parts == null) {
      return getEncodedBody().readRecords();
    }
    List<RangeRecord> records = new ArrayList<>();
    for (BodyPart part : parts) {
      if (part instanceof BodyPart.Records(List<RangeRecord> inputs)) {
        records.addAll(inputs);
      }
    }
    return records;
  }

  /** Returns whether the body has a part of the given kind. */
  public boolean hasPart(Class<? extends BodyPart> kind) {
    return hasParts() && getParts().stream().anyMatch(kind::isInstance);
  }

  private void keepBody(BlockBody decoded) {
    if (bodyBytes.length < MIN_SOFT_BODY_BYTES) {
      body = decoded;
    } else {
      softBody = new SoftReference<>(decoded);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Block block && hash.equals(block.hash);
  }

  @Override
  public int hashCode() {
    return hash.hashCode();
  }

  @Override
  public String toString() {
    return "Block[" + header.epochView() + ", " + hash + "]";
  }
}
