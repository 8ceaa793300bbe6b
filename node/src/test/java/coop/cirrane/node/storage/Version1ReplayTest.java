package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.audit.Auditor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Executes ledgers that the last release of rules version 1 wrote. Each header holds a state hash,
 * so any change to a version 1 row, limit or reason fails here.
 */
class Version1ReplayTest {
  private static final Path ROOT = Path.of(System.getProperty("cirrane.root"));
  private static final Path FIXTURE = ROOT.resolve("node/src/test/fixtures/ledger-v1");
  private static final SignatureScheme SCHEME = NativeSignatureScheme.INSTANCE;

  @TempDir private Path directory;
  private final Genesis genesis = Json.readFile(FIXTURE.resolve("genesis.json"), Genesis.class);
  private final Head head = Json.readFile(FIXTURE.resolve("head.json"), Head.class);

  Version1ReplayTest() throws IOException {}

  @Test
  void auditReproducesEveryHeader() throws IOException {
    Auditor.Report report = auditDirectory(genesis, FIXTURE.resolve("data"));
    assertEquals(head.header().height(), report.blockCount());
    assertEquals(head.header().ledgerRoot(), report.ledgerRoot());
  }

  @ParameterizedTest(name = "rebuildsIndex={0}")
  @ValueSource(booleans = {false, true})
  void buildsTheReceiptsThatTheReleaseBuilt(boolean rebuildsIndex) throws IOException {
    Path data = directory.resolve("data");
    TestFiles.copyDirectory(FIXTURE.resolve("data"), data);
    if (rebuildsIndex) {
      LedgerStorage.deleteDirectory(data.resolve(LedgerStorage.INDEX_DIRECTORY));
    }
    try (LedgerStorage storage = LedgerStorage.open(data, genesis, SCHEME, _ -> {})) {
      assertEquals(20, storage.getLedger().getFinalizedState().getOpenProposalCount());
      assertEquals(
          Files.readString(FIXTURE.resolve("receipts.sha256")).strip(),
          verifyAndHashReceipts(genesis, storage.getArchive(), head));
    }
  }

  @Test
  void opensAndAuditsTheLedgerOfTheTestVectors() throws IOException {
    Genesis vectorGenesis =
        Json.readFile(ROOT.resolve("test-vectors/version-1/genesis.json"), Genesis.class);
    Path data = directory.resolve("data");
    TestFiles.copyDirectory(FIXTURE.resolveSibling("data-v1"), data);
    Auditor.Report report = auditDirectory(vectorGenesis, data);
    try (LedgerStorage storage = LedgerStorage.open(data, vectorGenesis, SCHEME, _ -> {})) {
      LedgerArchive archive = storage.getArchive();
      Head latest = archive.findLatestHead().orElseThrow();
      assertEquals(latest.header().ledgerRoot(), report.ledgerRoot());
      var _ = verifyAndHashReceipts(vectorGenesis, archive, latest);
      EntryFilter filter = EntryFilter.forKeyHistory(ProposalType.DISPATCH_RULE, "reserve");
      assertEquals(3, archive.listEntries(filter, 0, 3).entries().size());
    }
  }

  private static Auditor.Report auditDirectory(Genesis genesis, Path data) throws IOException {
    try (Auditor auditor = Auditor.create(genesis, SCHEME, (_, _) -> {})) {
      auditor.addDirectory(data);
      return auditor.awaitChecks();
    }
  }

  private static String verifyAndHashReceipts(Genesis genesis, LedgerArchive archive, Head head)
      throws IOException {
    ObjectWriter sortedWriter = Json.MAPPER.writer(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS);
    ReceiptVerifier verifier = new ReceiptVerifier(SCHEME, genesis);
    ByteWriter receipts = new ByteWriter();
    for (Entry entry : archive.readEntries(0, LedgerArchive.MAX_PAGE_SIZE)) {
      if (entry.content() instanceof Entry.Decision) {
        Receipt receipt = archive.createReceipt(entry.index(), head, 0);
        assertEquals(entry, verifier.verify(receipt).entry());
        receipts.writeFixed(
            sortedWriter.writeValueAsBytes(Json.parse(Json.toBytes(receipt), Map.class)));
      }
    }
    return receipts.toDigest().toHex();
  }
}
