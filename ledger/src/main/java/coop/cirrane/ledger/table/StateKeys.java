package coop.cirrane.ledger.table;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.OffenseKind;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The key layout of the state table. Rows from {@link #forCommittedStart} to {@link
 * #forCommittedEnd} are covered by the {@link StateLog}. The others follow from those or from the
 * tip's header. {@link EngineKeys} has the further rows of rules version 4.
 */
public final class StateKeys {
  private static final byte TIP = 0x01;
  private static final byte LOG_SEGMENT = 0x02;
  private static final byte OPENED_ID = 0x03;
  private static final byte IMPORTED_BLOCK = 0x04;
  private static final byte EXPECTED_HASH = 0x05;
  private static final byte OPEN_PROPOSAL = 0x06;
  private static final byte LEGACY_TERMS = 0x07;
  private static final byte TERMS = 0x08;
  // Release 0.3.0 left rows under 0x0a.

  private static final byte BACKFILL_ANCHOR = 0x0f;
  private static final byte BATCH = 0x10;
  private static final byte CARRIED_PROPOSALS = 0x11;
  private static final byte BALLOT_RECORDS = 0x12;
  private static final byte NEAR_OPENED_LIST = 0x13;
  private static final byte VALUE = 0x14;
  private static final byte OFFENSE = 0x15;
  private static final byte OFFENDER = 0x16;
  private static final byte REJOIN = 0x17;
  private static final byte SNAPSHOT = 0x18;
  private static final byte FAR_OPENED_LIST = 0x19;
  private static final byte NODE_ADMISSION = 0x1a;
  private static final byte MEMBER_ADMISSION = 0x1b;
  private static final byte REJOIN_HEIGHT = 0x1c;
  private static final byte SIGNER_BUDGETS = 0x1d;
  private static final byte LATE_BALLOT_COUNT = 0x1e;
  private static final byte BUDGETS = 0x1f;

  public static byte[] forCommittedStart() {
    return new byte[] {BATCH};
  }

  public static byte[] forCommittedEnd() {
    return new byte[] {0x30};
  }

  private StateKeys() {}

  public static byte[] forTip() {
    return new byte[] {TIP};
  }

  public static byte[] forLogSegment(long height) {
    return createKey(LOG_SEGMENT, height);
  }

  /** The deadline comes first, so that one range deletion drops the IDs that cannot recur. */
  public static byte[] forOpenedId(OpenedId id) {
    return new ByteWriter(1 + OpenedId.BYTE_COUNT).writeByte(OPENED_ID).write(id).toBytes();
  }

  public static byte[] forImportedBlock(long height) {
    return createKey(IMPORTED_BLOCK, height);
  }

  public static boolean isImportedBlock(byte[] key) {
    return key.length == 9 && key[0] == IMPORTED_BLOCK;
  }

  /** Holds the hash that a row must have, while a checkpoint is staged. */
  public static byte[] forExpectedHash(byte[] key) {
    return ByteBuffer.allocate(1 + key.length).put(EXPECTED_HASH).put(key).array();
  }

  /** Holds the hash of a checkpoint's block or ancestor, in the state that is being backfilled. */
  public static byte[] forBackfillAnchor(long height) {
    return createKey(BACKFILL_ANCHOR, height);
  }

  public static byte[] forOpenProposal(Digest proposalId) {
    return new ByteWriter(1 + Digest.LENGTH).writeByte(OPEN_PROPOSAL).write(proposalId).toBytes();
  }

  public static byte[] forTerms(long height) {
    return createKey(TERMS, height);
  }

  /** Releases before 0.3.0 stored a batch's terms here, without the numbers of changes. */
  public static byte[] forLegacyTerms(long height) {
    return createKey(LEGACY_TERMS, height);
  }

  public static byte[] forNodeAdmission(String nodeId) {
    return startKey(NODE_ADMISSION, nodeId).toBytes();
  }

  public static byte[] forMemberAdmission(String memberId) {
    return startKey(MEMBER_ADMISSION, memberId).toBytes();
  }

  /**
   * From rules version 5 on, holds the first proposal number after a member's admission. The key of
   * the empty ID is the prefix of these keys, and is below that of any other admission.
   */
  public static byte[] forMemberFirstNumber(String memberId) {
    return startKey(MEMBER_ADMISSION, "")
        .writeFixed(memberId.getBytes(StandardCharsets.US_ASCII))
        .toBytes();
  }

  /** Returns the rows of {@link #forMemberFirstNumber}, by member ID. */
  public static Map<String, Long> readMemberFirstNumbers(StateReader rows) {
    Map<String, Long> numbersByMember = new HashMap<>();
    byte[] prefix = forMemberFirstNumber("");
    rows.scanState(
        prefix,
        new byte[] {MEMBER_ADMISSION, 1},
        (key, row) -> {
          numbersByMember.put(
              new String(key, prefix.length, key.length - prefix.length, StandardCharsets.US_ASCII),
              ByteBuffer.wrap(row).getLong());
          return true;
        });
    return numbersByMember;
  }

  public static byte[] forBudgets() {
    return new byte[] {BUDGETS};
  }

  public static byte[] forEpochRequests() {
    return new byte[] {BUDGETS, 1};
  }

  /** Holds the block time at which any node last used its reserved epoch request. */
  public static byte[] forLastReservedRequest() {
    return new byte[] {BUDGETS, 2};
  }

  public static byte[] forReservedRequest(String nodeId) {
    return new ByteWriter(64).writeFixed(forLastReservedRequest()).writeString(nodeId).toBytes();
  }

  public static byte[] forBatch(long height) {
    return createKey(BATCH, height);
  }

  public static byte[] forCarriedProposals(long height) {
    return createKey(CARRIED_PROPOSALS, height);
  }

  public static byte[] forBallotRecords(long height, int rowIndex) {
    return ByteBuffer.allocate(13).put(BALLOT_RECORDS).putLong(height).putInt(rowIndex).array();
  }

  public static byte[] forOpenedList(boolean isNear, long lastDeadlineMs, long height) {
    return ByteBuffer.allocate(17)
        .put(isNear ? NEAR_OPENED_LIST : FAR_OPENED_LIST)
        .putLong(lastDeadlineMs)
        .putLong(height)
        .array();
  }

  /** Returns whether the row lists only proposals whose deadline is before {@code timestampMs}. */
  public static boolean isObsolete(byte[] key, long timestampMs) {
    return (key[0] == NEAR_OPENED_LIST || key[0] == FAR_OPENED_LIST)
        && ByteBuffer.wrap(key).getLong(1) < timestampMs;
  }

  public static byte[] forValue(String type, String key) {
    return forValue(type, ByteBuffer.wrap(key.getBytes(StandardCharsets.UTF_8)));
  }

  /** {@code key} holds UTF-8. */
  public static byte[] forValue(String type, ByteBuffer key) {
    return new ByteWriter(2 + type.length() + key.remaining())
        .writeByte(VALUE)
        .writeString(type)
        .writeFixed(key)
        .toBytes();
  }

  public static byte[] forOffense(String nodeId, long epoch, OffenseKind kind) {
    return startKey(OFFENSE, nodeId).writeLong(epoch).writeEnum(kind).toBytes();
  }

  public static long readOffenseEpoch(byte[] offenseKey) {
    return ByteBuffer.wrap(offenseKey).getLong(offenseKey.length - 1 - Long.BYTES);
  }

  public static byte[] forOffender(String nodeId) {
    return startKey(OFFENDER, nodeId).toBytes();
  }

  public static byte[] forRejoin(String nodeId) {
    return startKey(REJOIN, nodeId).toBytes();
  }

  public static byte[] forRejoinHeight(String nodeId, long epoch) {
    return startKey(REJOIN_HEIGHT, nodeId).writeLong(epoch).toBytes();
  }

  /** From rules version 3 on, this row holds the height of the last block with a late record. */
  public static byte[] forLateRecordHeight() {
    return new byte[] {LATE_BALLOT_COUNT};
  }

  public static byte[] forSignerBudgets() {
    return new byte[] {SIGNER_BUDGETS};
  }

  public static byte[] forLateBallotCount(String nodeId) {
    return startKey(LATE_BALLOT_COUNT, nodeId).toBytes();
  }

  public static byte[] forSnapshot() {
    return new byte[] {SNAPSHOT};
  }

  /** Returns whether only rules versions 1 to 3 use the hashed row, and it holds no value. */
  public static boolean isLegacyBallotRow(byte[] key) {
    return switch (key[0]) {
      case BATCH, BALLOT_RECORDS, REJOIN, REJOIN_HEIGHT, SIGNER_BUDGETS, LATE_BALLOT_COUNT -> true;
      case BUDGETS -> key.length > 1;
      default -> false;
    };
  }

  /** Returns the type and the key that {@link #forValue} encodes, or empty for another row. */
  public static Optional<Map.Entry<String, String>> readValueKey(byte[] key) {
    if (key[0] != VALUE) {
      return Optional.empty();
    }
    ByteReader reader = new ByteReader(key);
    reader.skipFixed(1);
    String type = reader.readString(Limits.MAX_IDENTIFIER_LENGTH);
    return Optional.of(
        Map.entry(
            type,
            new String(
                key, reader.getOffset(), reader.getRemainingCount(), StandardCharsets.UTF_8)));
  }

  /** Returns the least key above {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Returns the number that follows the prefix of a batch, block or log segment key. */
  public static long readHeight(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }

  private static byte[] createKey(byte prefix, long number) {
    return ByteBuffer.allocate(9).put(prefix).putLong(number).array();
  }

  private static ByteWriter startKey(byte prefix, String identifier) {
    return new ByteWriter(64).writeByte(prefix).writeString(identifier);
  }
}
