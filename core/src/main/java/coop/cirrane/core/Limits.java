package coop.cirrane.core;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.regex.Pattern;

/** Size limits that are part of the ledger format. */
public final class Limits {
  public static final int MIN_NODE_COUNT = 4;
  public static final int MAX_NODE_COUNT = 2_048;
  public static final int MAX_MEMBER_COUNT = 2_048;
  public static final int MAX_TYPE_COUNT = 64;
  public static final int MAX_WEIGHT = 10_000;
  public static final int MAX_IDENTIFIER_LENGTH = 64;
  public static final int MAX_ADDRESS_LENGTH = 261;
  public static final int MAX_KEY_BYTES = 256;
  public static final int MAX_VALUE_BYTES = 16_384;
  public static final int MAX_RATIONALE_BYTES = 4_096;

  /** Lets one proposal set the weight of every node. */
  public static final int MAX_CHANGES_PER_PROPOSAL = MAX_NODE_COUNT;

  /** The encoded size of a proposal, without its signature. */
  public static final int MAX_PROPOSAL_BYTES = 128 << 10;

  /** The end of the year 9999, the last that ISO 8601 writes with four digits. */
  public static final long MAX_EFFECTIVE_TIME_MS = 253_402_300_799_999L;

  /** Proposals that one member signature may cover. */
  public static final int MAX_PROPOSAL_SET_SIZE = 4_096;

  /** Proposals that one block may open. */
  public static final int MAX_BATCH_SIZE = 4_096;

  public static final int MAX_BODY_BYTES = 4 << 20;
  public static final int MAX_BALLOT_RECORDS_PER_BLOCK = 4_096;
  public static final int MAX_WITHDRAWALS_PER_BLOCK = 256;
  public static final int MAX_EVIDENCE_PER_BLOCK = 8;
  public static final int MAX_PARTS_PER_BLOCK = 256;

  /** From rules version 5 on, so that evidence can hold the whole part of a record. */
  public static final int MAX_RECORD_BYTES_PER_PART = 64 << 10;

  public static final int MAX_REJOINS_PER_BLOCK = 256;

  /** The longest interval from the time of a proposal's opening block to its deadline. */
  public static final long MAX_DEADLINE_INTERVAL_MS = (30 * 24 + 1) * 3_600_000L;

  /** The largest integer that every JSON parser represents exactly. */
  public static final long MAX_JSON_INTEGER = (1L << 53) - 1;

  private static final Pattern IDENTIFIER = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");

  private Limits() {}

  /** Checks a number that counts up from 0, and that JSON must represent exactly. */
  public static void checkCounter(String parameterName, long value) {
    if (value < 0 || value > MAX_JSON_INTEGER) {
      throw new IllegalArgumentException(
          "%s must be in 0..%s, got %s".formatted(parameterName, MAX_JSON_INTEGER, value));
    }
  }

  /** Checks a node ID, member ID, region or type name. */
  public static void checkIdentifier(String parameterName, String value) {
    checkArgument(
        value.length() <= MAX_IDENTIFIER_LENGTH && IDENTIFIER.matcher(value).matches(),
        "%s must be 1 to %s ASCII letters, digits, '.', '_' or '-' and start with a letter or digit, got \"%s\"",
        parameterName,
        MAX_IDENTIFIER_LENGTH,
        value);
  }
}
