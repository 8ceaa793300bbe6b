package coop.cirrane.ledger.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.table.KeyVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MemoryIndexTest {
  @Test
  void versionCacheNeverReturnsStaleVersion() {
    VersionCache cache = new VersionCache(1 << 17);
    Map<Digest, KeyVersion> expected = new HashMap<>();
    Random random = new Random(1);
    int hitCount = 0;
    for (int ledgerIndex = 0; ledgerIndex < 600_000; ledgerIndex++) {
      Digest keyHash = new ByteWriter().writeInt(random.nextInt(200_000)).toDigest();
      KeyVersion previous = expected.getOrDefault(keyHash, KeyVersion.UNSET);
      KeyVersion cached = cache.findVersion(keyHash);
      if (cached != null) {
        assertEquals(previous, cached);
        hitCount++;
      }
      expected.put(keyHash, new KeyVersion(previous.version() + 1, ledgerIndex));
      cache.putVersion(keyHash, expected.get(keyHash));
    }
    assertTrue(hitCount > 250_000, "hitCount " + hitCount);
  }

  @Test
  void findsEveryOpenedProposalUntilItsDeadline() {
    TestChain chain = new TestChain(TestNetwork.createModelled(1, 1, 1, 1));
    Random random = new Random(1);
    List<SignedProposal> opened = new ArrayList<>();
    List<SignedProposal> unopened = new ArrayList<>();
    for (int round = 0; round < 150; round++) {
      SignedProposal[] proposals = new SignedProposal[40];
      Arrays.setAll(
          proposals,
          _ ->
              chain
                  .network()
                  .createProposal(
                      ProposalType.DISPATCH_RULE,
                      "key",
                      "1",
                      chain.getTimeMs() + random.nextLong(3 * OpenedList.NEAR_INTERVAL_MS)));
      unopened.add(proposals[0]);
      opened.addAll(Arrays.asList(proposals).subList(1, proposals.length));
      chain.approveProposals(Arrays.copyOfRange(proposals, 1, proposals.length));
      if (random.nextInt(20) == 0) {
        chain.restart();
      }
      opened.removeIf(signed -> signed.proposal().deadlineMs() < chain.getTimeMs());
      assertTrue(opened.stream().allMatch(chain.getState()::containsProposal));
      assertTrue(unopened.stream().noneMatch(chain.getState()::containsProposal));
      chain.advanceTime(random.nextInt(8_000));
    }
  }
}
