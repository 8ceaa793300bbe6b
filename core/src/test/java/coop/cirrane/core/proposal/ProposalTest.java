package coop.cirrane.core.proposal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.base.Utf8;
import com.sun.management.ThreadMXBean;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.json.Json;
import coop.cirrane.crypto.Ed25519PublicKey;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProposalTest {
  private static Ed25519PublicKey createKey(int number) {
    return Ed25519PublicKey.fromBytes(new Digest(0, 0, 0, number).toBytes());
  }

  private static Proposal createProposal(String key, String value) {
    return new Proposal("member", createKey(1), "type", key, value, 7, 8, 9);
  }

  /** "Aa" and "BB" have one hash code. Comparing the keys in pairs allocates for each pair. */
  @Test
  void decodesKeysWithOneHashCodeWithinTheAllocationLimit() {
    List<KeyChange> changes =
        IntStream.range(2_048, 4_096)
            .mapToObj(bits -> Integer.toBinaryString(bits).replace("0", "Aa").replace("1", "BB"))
            .map(key -> new KeyChange("type", key, "1"))
            .toList();
    byte[] encoding =
        new Proposal("member", createKey(1), changes, "", OptionalLong.empty(), 7, 8).encode();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long startByteCount = threads.getCurrentThreadAllocatedBytes();
    Proposal decoded = ByteReader.decode(encoding, Proposal::read);
    long allocatedByteCount = threads.getCurrentThreadAllocatedBytes() - startByteCount;

    assertEquals(changes, decoded.changes());
    assertTrue(allocatedByteCount <= 64L * encoding.length, allocatedByteCount + " bytes");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 63, 64, 8_191, 8_192})
  void returnsItsFieldsFromTheMiddleOfAnEncoding(int characterCount) {
    String value = "é".repeat(characterCount);
    byte[] encoding =
        new ByteWriter()
            .writeList(
                List.of(
                    createProposal("a", "1"),
                    createProposal("süd", value),
                    createProposal("b", "2")))
            .toBytes();

    Proposal proposal =
        ByteReader.decode(encoding, reader -> reader.readList(3, Proposal::read)).get(1);

    assertEquals("süd", proposal.key());
    assertEquals(4, proposal.keyByteCount());
    assertEquals(value, proposal.value());
    assertEquals(Utf8.encodedLength(value), proposal.valueByteCount());
    assertEquals(
        List.of(7L, 8L, 9L),
        List.of(proposal.deadlineMs(), proposal.expectedVersion(), proposal.nonce()));
  }

  @Test
  void distinguishesMoreMembersThanThePrefixCacheHolds() {
    for (int number = 0; number < 20_000; number++) {
      String memberId = "member-" + number % 100;
      String type = "type-" + number % 3;

      Proposal proposal = new Proposal(memberId, createKey(number), type, "key", "1", 1, 0, 0);

      assertEquals(memberId, proposal.memberId());
      assertEquals(createKey(number), proposal.memberKey());
      assertEquals(type, proposal.type());
    }
  }

  @Test
  void refusesMalformedText() {
    assertThrows(IllegalArgumentException.class, () -> createProposal("key", "\ud800"));
    assertThrows(IllegalArgumentException.class, () -> createProposal("", "1"));
    byte[] encoding = createProposal("key", "1").encode();
    encoding[encoding.length - 3 * Long.BYTES - 1] = (byte) 0xff;
    assertThrows(DecodingException.class, () -> ByteReader.decode(encoding, Proposal::read));
  }

  private static Proposal createExtended(
      List<KeyChange> changes, String rationale, OptionalLong effectiveMs) {
    return new Proposal("member", createKey(1), changes, rationale, effectiveMs, 7, 9);
  }

  private static List<KeyChange> createChanges(int count, String value) {
    return IntStream.range(0, count)
        .mapToObj(index -> new KeyChange("type", "key-" + index, value, index - 1))
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"1,why,-1", "1,'',0", "2,'',-1", "2048,süd,253402300799999"})
  void keepsTheExtendedFieldsInBothEncodings(int changeCount, String rationale, long timeMs) {
    OptionalLong effectiveMs = timeMs < 0 ? OptionalLong.empty() : OptionalLong.of(timeMs);
    List<KeyChange> changes = createChanges(changeCount, "1");
    Proposal original = createExtended(changes, rationale, effectiveMs);

    for (Proposal copy :
        List.of(
            ByteReader.decode(original.encode(), Proposal::read),
            Json.parse(Json.toBytes(original), Proposal.class))) {
      assertTrue(copy.isExtended());
      assertEquals(changes, copy.changes());
      assertEquals(rationale, copy.rationale());
      assertEquals(effectiveMs, copy.effectiveMs());
      assertEquals(Domain.EXTENDED_PROPOSAL_ID.hash(original), copy.computeId());
    }
  }

  @Test
  void givesOnePlainChangeTheBasicLayoutOnly() {
    Proposal proposal =
        createExtended(List.of(new KeyChange("type", "key", "1", 8)), "", OptionalLong.empty());
    assertEquals(createProposal("key", "1"), proposal);
    assertEquals(Domain.PROPOSAL_ID.hash(proposal), proposal.computeId());

    byte[] padded =
        new ByteWriter()
            .writeByte(0)
            .write(proposal)
            .writeCount(0)
            .writeString("")
            .writeLong(-1)
            .toBytes();
    assertThrows(DecodingException.class, () -> ByteReader.decode(padded, Proposal::read));
  }

  @Test
  void refusesAnExtensionOutsideItsLimits() {
    KeyChange change = new KeyChange("type", "key", "1");
    for (List<KeyChange> changes :
        List.of(
            List.<KeyChange>of(),
            createChanges(Limits.MAX_CHANGES_PER_PROPOSAL + 1, "1"),
            createChanges(8, "1".repeat(Limits.MAX_VALUE_BYTES)),
            List.of(change, new KeyChange("type", "key", "2")),
            List.of(change, new KeyChange("no type", "key", "2")),
            List.of(change, new KeyChange("type", "\ud800", "2")),
            List.of(change, new KeyChange("type", "other", "2", -2)))) {
      assertThrows(
          IllegalArgumentException.class, () -> createExtended(changes, "", OptionalLong.empty()));
    }
    assertThrows(
        IllegalArgumentException.class,
        () ->
            createExtended(
                List.of(change), "x".repeat(Limits.MAX_RATIONALE_BYTES + 1), OptionalLong.empty()));
    for (long timeMs : new long[] {-1, Limits.MAX_EFFECTIVE_TIME_MS + 1}) {
      assertThrows(
          IllegalArgumentException.class,
          () -> createExtended(List.of(change), "", OptionalLong.of(timeMs)));
    }
  }

  @Test
  void hidesNoChangeBehindTheAccessorsOfASingleChange() {
    Proposal proposal = createExtended(createChanges(2, "1"), "", OptionalLong.empty());
    assertThrows(IllegalStateException.class, proposal::type);
    assertThrows(IllegalStateException.class, proposal::key);
    assertThrows(IllegalStateException.class, proposal::value);
    assertThrows(IllegalStateException.class, proposal::expectedVersion);
  }
}
