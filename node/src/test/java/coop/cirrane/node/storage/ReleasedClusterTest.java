package coop.cirrane.node.storage;

import static coop.cirrane.node.storage.ReleasedCluster.NODE_COUNT;
import static coop.cirrane.node.storage.ReleasedCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.LegacyReceipt;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.audit.Auditor;
import coop.cirrane.node.audit.LedgerRestorer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens and continues what released builds wrote. bin/write-cluster-fixture has the history. */
class ReleasedClusterTest {
  private static final String VERSION_1 = "d5b40f0";
  private static final String VERSION_2 = "a46afe3";
  private static final String LAST_VERSION_2 = "2ccc73b";
  private static final String VERSION_3 = "12e0197";
  private static final SignatureScheme SCHEME = NativeSignatureScheme.INSTANCE;

  @TempDir private Path directory;

  @ParameterizedTest(name = "commit={0}")
  @ValueSource(strings = {VERSION_1, VERSION_2, LAST_VERSION_2, VERSION_3})
  void rebuildsEveryReceiptWithTheStoredIndexAndWithANewOne(String commit) throws IOException {
    try (ReleasedCluster cluster = new ReleasedCluster(commit, directory)) {
      // The index of node 0 is behind its segments. That of node 3 is complete, but lacks the end.
      LedgerStorage.deleteDirectory(
          cluster.getDataDirectory(1).resolve(LedgerStorage.INDEX_DIRECTORY));
      List<Receipt> receipts = cluster.readReceipts();
      assertEquals(commit.equals(VERSION_1) ? 22 : 23, receipts.size());
      for (int nodeIndex : new int[] {0, 1, 3}) {
        try (LedgerStorage storage =
            LedgerStorage.open(
                cluster.getDataDirectory(nodeIndex), cluster.genesis, SCHEME, _ -> {})) {
          assertEquals(
              nodeIndex == 3 ? 6 : 7,
              storage.getLedger().getFinalizedState().getOpenProposalCount());
          for (Receipt receipt : receipts) {
            assertSameProof(cluster, receipt, storage.getArchive(), nodeIndex == 3);
          }
        }
      }
    }
  }

  private static void assertSameProof(
      ReleasedCluster cluster, Receipt saved, LedgerArchive archive, boolean isBehind) {
    ReceiptVerifier verifier = new ReceiptVerifier(SCHEME, cluster.genesis);
    Entry entry = verifier.verify(saved).entry();
    if (isBehind && saved.proposal().id().equals(cluster.getProposalId("yes/last"))) {
      return;
    }
    assertEquals(OptionalLong.of(entry.index()), archive.findDecisionIndex(saved.proposal().id()));
    Head head = isBehind ? archive.findLatestHead().orElseThrow() : saved.head();
    LegacyReceipt rebuilt = archive.createLegacyReceipt(entry.index(), head, 0);
    assertEquals(entry, verifier.verify(rebuilt).entry());
    assertEquals(((LegacyReceipt) saved).ballots(), rebuilt.ballots());
  }

  @ParameterizedTest(name = "commit={0}")
  @ValueSource(strings = {VERSION_1, VERSION_2, LAST_VERSION_2, VERSION_3})
  void continuesWithItsOpenProposalsAndItsEarlierChoices(String commit) throws IOException {
    try (ReleasedCluster cluster = new ReleasedCluster(commit, directory)) {
      cluster.startNodes();
      CirraneClient client = cluster.getClient(3);
      SignedProposal proposal = cluster.createProposal(ProposalType.DISPATCH_RULE, "new", "1");
      assertEquals(Outcome.PASSED, client.propose(proposal, TIMEOUT).join().outcome());
      Head latestHead = client.getHead(TIMEOUT).join().head();
      assertTrue(latestHead.header().extension().isPresent(), "the ledger is not upgraded");
      for (Receipt saved : cluster.readReceipts()) {
        VerifiedReceipt proved = client.proveAgainstHead(saved, latestHead, TIMEOUT).join();
        assertEquals(List.of(saved.entry(), latestHead), List.of(proved.entry(), proved.head()));
      }
      for (int epoch = 0; epoch <= 1; epoch++) {
        // The threshold needs the yes of node 0, whose policy would now vote no.
        assertPassed(cluster, "webhook/open/" + epoch);
        String name = "manual/open/" + epoch;
        assertEquals("conflicting", cluster.castVote(0, "no", name));
        assertEquals("accepted", cluster.castVote(1, "yes", name));
        assertEquals("accepted", cluster.castVote(2, "yes", name));
        assertPassed(cluster, name);
        Head savedHead = cluster.readHead(String.valueOf(epoch));
        var _ = client.getConsistencyProof(savedHead, latestHead, TIMEOUT).join();
      }
      for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
        String result = cluster.castVote(nodeIndex, "no", "manual/unvoted/0");
        assertTrue(Set.of("accepted", "late", "decided").contains(result), result);
      }
      assertEquals(Outcome.REJECTED, awaitDecision(cluster, "manual/unvoted/0").outcome());
      if (!commit.equals(VERSION_1)) {
        assertLateBallotsAndSchedule(cluster);
      }
    }
    Genesis genesis = Json.readFile(directory.resolve("genesis.json"), Genesis.class);
    try (Auditor auditor = Auditor.create(genesis, SCHEME, (_, _) -> {})) {
      auditor.addDirectory(directory.resolve("data/node-003"));
      Auditor.Report report = auditor.awaitChecks();
      assertEquals(0, report.offenseCount());
      assertEquals(
          report,
          LedgerRestorer.restore(
              directory.resolve("data/node-003"),
              directory.resolve("restored"),
              genesis,
              SCHEME,
              (_, _) -> {}));
    }
  }

  private static void assertLateBallotsAndSchedule(ReleasedCluster cluster) {
    CirraneClient client = cluster.getClient(0);
    for (int epoch = 0; epoch <= 1; epoch++) {
      Tally tally = client.getTally(cluster.getProposalId("late/voted/" + epoch), TIMEOUT).join();
      assertEquals(Choice.NO, tally.votes().get(3).lateChoice());
    }
    String type = ProposalType.TARIFF_PARAMETER;
    assertEquals(
        cluster.getProposalId("price"),
        client.getValue(type, "price", TIMEOUT).join().decision().proposalId());
    Instant laterTime = Instant.parse("2100-01-02T00:00:00Z");
    assertEquals(
        cluster.getProposalId("scheduled"),
        client.getValueAt(type, "price", laterTime, TIMEOUT).join().decision().proposalId());
  }

  private static void assertPassed(ReleasedCluster cluster, String name) {
    assertEquals(Outcome.PASSED, awaitDecision(cluster, name).outcome(), name);
  }

  private static Entry.Decision awaitDecision(ReleasedCluster cluster, String name) {
    return cluster
        .getClient(3)
        .awaitOutcome(cluster.getProposalId(name), TIMEOUT)
        .join()
        .decision();
  }
}
