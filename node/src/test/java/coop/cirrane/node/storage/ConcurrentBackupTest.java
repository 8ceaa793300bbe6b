package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.io.MoreFiles;
import com.sun.net.httpserver.HttpServer;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.node.audit.ArchiveWriter;
import coop.cirrane.node.audit.Auditor;
import coop.cirrane.node.audit.SegmentSource;
import coop.cirrane.node.objectstore.ArchiveUrl;
import coop.cirrane.node.objectstore.S3Server;
import coop.cirrane.node.storage.segment.SegmentFile;
import coop.cirrane.node.storage.segment.SegmentLog;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups to one prefix of a server that ignores conditional writes. */
class ConcurrentBackupTest {
  private static final SampleLedger SAMPLE = createSample();

  @TempDir private Path directory;
  private S3Server server;
  private LedgerStorage storage;
  private SegmentSource bucket;

  private static SampleLedger createSample() {
    SampleLedger sample = SampleLedger.createModelled();
    sample.addRandomBatches(new Random(1), 40, 400);
    return sample;
  }

  @BeforeEach
  void startServer() throws Exception {
    server = new S3Server(directory);
    bucket = new SegmentSource(ArchiveUrl.parse(server.getUrl("backup")));
    storage = SAMPLE.openFilledStorage(directory.resolve("data"));
  }

  @AfterEach
  void stopServer() throws IOException {
    try (var _ = server;
        var _ = storage) {}
  }

  private ArchiveWriter openWriter(SegmentSource target) throws IOException {
    return new ArchiveWriter(
        target,
        target.findDirectory().orElse(Files.createTempDirectory(directory, "writer")),
        SAMPLE.genesis().ledgerId());
  }

  private void finishBackup(ArchiveWriter writer, long lastHeight) throws IOException {
    try (writer) {
      while (writer.getNextHeight() <= lastHeight) {
        writer.append(storage.getStore().findArchivedBlock(writer.getNextHeight()).orElseThrow());
      }
    }
  }

  private long countAuditedBlocks(SegmentSource source) throws IOException {
    try (Auditor auditor = Auditor.create(SAMPLE.genesis(), SAMPLE.scheme(), (_, _) -> {})) {
      auditor.addSegments(source);
      var _ = auditor.awaitChecks();
      return auditor.getNextHeight() - 1;
    }
  }

  @Test
  void aSlowBackupRemovesNoBlockOfAFasterOne() throws IOException {
    finishBackup(openWriter(bucket), 10);
    ArchiveWriter slow = openWriter(bucket);
    finishBackup(openWriter(bucket), 30);
    finishBackup(slow, 20);
    assertEquals(30, countAuditedBlocks(bucket));
  }

  @Test
  void overlappingBackupsKeepEveryConfirmedBlock() throws IOException {
    Random random = new Random(1);
    List<ArchiveWriter> writers = new ArrayList<>();
    long confirmedHeight = 0;
    while (confirmedHeight < SAMPLE.getHeight() || !writers.isEmpty()) {
      while (confirmedHeight < SAMPLE.getHeight() && writers.size() < 3) {
        writers.add(openWriter(bucket));
      }
      ArchiveWriter writer = writers.remove(random.nextInt(writers.size()));
      long lastHeight = Math.min(SAMPLE.getHeight(), writer.getNextHeight() + random.nextInt(40));
      finishBackup(writer, lastHeight);
      confirmedHeight = Math.max(confirmedHeight, lastHeight);
      try (ArchiveWriter next = openWriter(bucket)) {
        assertEquals(confirmedHeight + 1, next.getNextHeight());
      }
    }
    assertTrue(
        MoreFiles.listFiles(server.getObjectDirectory("backup")).stream()
            .anyMatch(file -> !file.getFileName().toString().startsWith("0000000000000001-")));
    assertEquals(SAMPLE.getHeight(), countAuditedBlocks(bucket));
  }

  /** A directory has the names that earlier releases gave to objects. */
  @Test
  void extendsABackupThatWasCopiedBetweenADirectoryAndABucket() throws IOException {
    Path copy = directory.resolve("copy");
    finishBackup(openWriter(SegmentSource.of(copy)), 10);
    TestFiles.copyDirectory(copy, server.getObjectDirectory("backup"));
    finishBackup(openWriter(bucket), 20);
    finishBackup(openWriter(bucket), 30);
    TestFiles.copyDirectory(server.getObjectDirectory("backup"), copy);
    finishBackup(openWriter(SegmentSource.of(copy)), 40);
    finishBackup(openWriter(SegmentSource.of(copy)), 50);
    assertEquals(50, countAuditedBlocks(SegmentSource.of(copy)));
  }

  @ParameterizedTest(name = "firstLastHeight={0}")
  @ValueSource(ints = {0, 10})
  void readsAnObjectThatAnEarlierReleaseExtendedOverARange(int firstLastHeight) throws IOException {
    Path copy = directory.resolve("copy");
    finishBackup(openWriter(SegmentSource.of(copy)), firstLastHeight);
    TestFiles.copyDirectory(copy, server.getObjectDirectory("backup"));
    finishBackup(openWriter(bucket), 20);
    finishBackup(openWriter(SegmentSource.of(copy)), 30);
    String name = SegmentFile.formatName(1);
    Files.write(
        server.getObjectDirectory("backup").resolve(name), Files.readAllBytes(copy.resolve(name)));
    assertEquals(30, countAuditedBlocks(bucket));
    finishBackup(openWriter(bucket), 40);
    assertEquals(40, countAuditedBlocks(bucket));
  }

  @ParameterizedTest(name = "headlessHeight={0}")
  @ValueSource(ints = {1, 2})
  void acceptsAnotherNodesObjectOfTheSameBlocksIfItEndsWithAHead(int headlessHeight)
      throws IOException {
    Path other = directory.resolve("other.seg");
    SegmentLog.writeSealedFile(
        other,
        1,
        3,
        height -> {
          ArchivedBlock archived = storage.getStore().findArchivedBlock(height).orElseThrow();
          assertTrue(archived.head().isPresent());
          return (height == headlessHeight ? archived.withoutHead() : archived).encode();
        });
    byte[] object = Files.readAllBytes(other);
    // The other run writes between this one's listing and its conditional upload.
    HttpServer mock = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    mock.createContext(
        "/",
        exchange -> {
          try (exchange) {
            var _ = exchange.getRequestBody().readAllBytes();
            if (exchange.getRequestMethod().equals("PUT")) {
              exchange.sendResponseHeaders(412, -1);
              return;
            }
            byte[] body =
                exchange.getRequestURI().getPath().endsWith(".seg")
                    ? object
                    : "<ListBucketResult/>".getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    mock.start();
    try {
      String url =
          server.getUrl("backup").replaceFirst(":[0-9]+&", ":" + mock.getAddress().getPort() + "&");
      ArchiveWriter writer = openWriter(new SegmentSource(ArchiveUrl.parse(url)));
      if (headlessHeight == 2) {
        assertThrows(VerificationException.class, () -> finishBackup(writer, 2));
      } else {
        finishBackup(writer, 2);
      }
    } finally {
      mock.stop(0);
    }
  }
}
