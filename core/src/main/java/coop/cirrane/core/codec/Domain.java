package coop.cirrane.core.codec;

import java.util.Locale;

/** Separates the kinds of signed and hashed byte strings, so that none is valid as another. */
public enum Domain {
  GENESIS,
  SNAPSHOT,
  NODE_DESCRIPTOR,
  MEMBER_DESCRIPTOR,
  PROPOSAL_ID,
  EXTENDED_PROPOSAL_ID,
  PROPOSAL_SET,
  WITHDRAWAL,
  HEADER,
  BODY,
  VOTE,
  SHEET,
  BALLOT_SET,
  LATE_BALLOTS,
  BALLOTS,
  REJOIN,
  EVIDENCE,
  STATE,
  SCHEDULE,
  STREAM_KEY,
  BLOCK_PART,
  BODY_PARTS,
  RANGE_RECORD,
  FENCE,
  UPGRADE_CONSENT,
  VOTE_INSTRUCTION;

  /** The version of every signed and hashed layout. */
  public static final int FORMAT_VERSION = 1;

  @SuppressWarnings("ImmutableEnumChecker") // Never modified or exposed.
  private final byte[] prefix =
      new ByteWriter()
          .writeString("cirrane/" + name().toLowerCase(Locale.ROOT))
          .writeByte(FORMAT_VERSION)
          .toBytes();

  /** Returns a writer that holds the tag and the format version. */
  public ByteWriter startHashInput() {
    return new ByteWriter().writeFixed(prefix);
  }

  /** Returns a writer that holds the tag, the format version and {@code ledgerId}. */
  public ByteWriter startMessage(Digest ledgerId) {
    return startHashInput().write(ledgerId);
  }

  /** Like {@link #startMessage(Digest)}, in a buffer for exactly {@code byteCount} more bytes. */
  public ByteWriter startMessage(Digest ledgerId, int byteCount) {
    return new ByteWriter(prefix.length + Digest.LENGTH + byteCount)
        .writeFixed(prefix)
        .write(ledgerId);
  }

  public Digest hash(Encodable value) {
    return startHashInput().write(value).toDigest();
  }

  public Digest hashEncoding(byte[] encoding) {
    return Digest.hash(prefix, encoding);
  }
}
