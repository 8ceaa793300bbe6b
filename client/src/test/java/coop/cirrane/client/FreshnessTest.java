package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.vote.Views;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FreshnessTest {
  private static final long HEAD_TIME_MS = 1_800_000_000_000L;
  private static final BlockHeader HEADER =
      new BlockHeader(
          0,
          Digest.ZERO,
          0,
          1,
          Views.BASE_VIEW,
          Digest.ZERO,
          0,
          HEAD_TIME_MS,
          Digest.ZERO,
          0,
          Digest.ZERO,
          0,
          Digest.ZERO,
          Digest.ZERO,
          Digest.ZERO,
          Digest.ZERO);

  @ParameterizedTest
  @CsvSource({"1, before, 2027-01-15T08:00:30.001Z", "-1, after, 2027-01-15T07:59:29.999Z"})
  void refusesAHeadBeyondTheMaximumAgeAndNamesBothTimes(
      int sign, String relation, String clientTime) {
    Freshness.DEFAULT.checkHead(HEADER, HEAD_TIME_MS + sign * 30_000L);
    Freshness.STALE.checkHead(HEADER, HEAD_TIME_MS + sign * 1_000_000_000L);

    assertEquals(
        "the head's time 2027-01-15T08:00:00Z is 30001 ms %s this client's time %s, which exceeds the maximum age of 30000 ms"
            .formatted(relation, clientTime),
        assertThrows(
                VerificationException.class,
                () -> Freshness.DEFAULT.checkHead(HEADER, HEAD_TIME_MS + sign * 30_001L))
            .getMessage());
  }

  @Test
  void aLedgerWithoutABlockIsNotRecent() {
    assertThrows(
        VerificationException.class, () -> Freshness.DEFAULT.checkResponse(HeadResponse.EMPTY));
    assertEquals(HeadResponse.EMPTY, Freshness.STALE.checkResponse(HeadResponse.EMPTY));
  }
}
