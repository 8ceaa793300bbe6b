package coop.cirrane.core.codec;

import java.util.Locale;

/** Separates the kinds of signed and hashed byte strings, so that none is valid as another. */
public enum Domain {
  GENESIS,
  SNAPSHOT,
  NODE_DESCRIPTOR,
  MEMBER_DESCRIPTOR,
  PROPOSAL_ID,
  PROPOSAL_SET,
  WITHDRAWAL,
  HEADER,
  BODY,
  VOTE,
  SHEET,
  BALLOTS,
  REJOIN,
  EVIDENCE,
  STATE,
  SCHEDULE;

  /** The version of every signed and hashed layout. */
  public static final int FORMAT_VERSION = 1;

  private final String tag = "cirrane/" + name().toLowerCase(Locale.ROOT);

  /** Returns a writer that holds the tag and the format version. */
  public ByteWriter startHashInput() {
    return new ByteWriter().writeString(tag).writeByte(FORMAT_VERSION);
  }

  /** Returns a writer that holds the tag, the format version and {@code ledgerId}. */
  public ByteWriter startMessage(Digest ledgerId) {
    return startHashInput().write(ledgerId);
  }

  public Digest hash(Encodable value) {
    return startHashInput().write(value).toDigest();
  }
}
