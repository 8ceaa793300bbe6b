package coop.cirrane.node.objectstore;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.base.Throwables;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import coop.cirrane.node.config.SecretFiles;
import coop.cirrane.node.runtime.Resources;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectStoreTest {
  private final Resources resources = new Resources();
  @TempDir private Path directory;

  @AfterEach
  void closeResources() {
    resources.close();
  }

  private static void writeBytes(ObjectStore store, String name, byte[] bytes, boolean mayReplace)
      throws IOException {
    store.writeObject(name, () -> new ByteArrayInputStream(bytes), bytes.length, mayReplace);
  }

  @ParameterizedTest(name = "isBucket={0}")
  @ValueSource(booleans = {false, true})
  void listsReadsAndReplacesObjects(boolean isBucket) throws Exception {
    try (S3Server server = isBucket ? new S3Server(directory) : null;
        ObjectStore store =
            ArchiveUrl.parse(
                    isBucket ? server.getUrl("a/b") : directory.resolve("a/b").toUri().toString())
                .openStore()) {
      assertEquals(Map.of(), store.listObjects());
      assertThrows(NoSuchFileException.class, () -> store.readRange("first", 0, 1));
      byte[] bytes = new byte[8 << 20];
      new Random(1).nextBytes(bytes);
      writeBytes(store, "first", new byte[] {1}, false);
      writeBytes(store, "first", bytes, true);

      assertEquals(Map.of("first", (long) bytes.length), store.listObjects());
      assertArrayEquals(
          Arrays.copyOfRange(bytes, bytes.length - 5, bytes.length),
          store.readRange("first", bytes.length - 5, 100));
      Path copy = directory.resolve("copy");
      store.copyObject("first", copy, bytes.length, _ -> {});
      assertArrayEquals(bytes, Files.readAllBytes(copy));
      assertThrows(IOException.class, () -> store.copyObject("first", copy, 1 << 20, _ -> {}));
      if (!isBucket) {
        assertThrows(
            FileAlreadyExistsException.class, () -> writeBytes(store, "first", bytes, false));
      }
    }
  }

  @Test
  void quotesNoCredentialThatAServerRepeats() throws IOException {
    ObjectStore store =
        openMockBucket(
            exchange -> {
              String header = exchange.getRequestHeaders().getFirst("Authorization");
              byte[] body =
                  "<Error><Code>KEYID</Code><Message>%s</Message></Error>"
                      .formatted(header)
                      .getBytes(StandardCharsets.UTF_8);
              exchange.sendResponseHeaders(403, body.length);
              exchange.getResponseBody().write(body);
            });
    String trace =
        Throwables.getStackTraceAsString(assertThrows(IOException.class, store::listObjects));
    assertTrue(
        trace.contains("HTTP status 403") && !trace.contains("KEYID") && !trace.contains("SECRET"),
        trace);
  }

  @ParameterizedTest(name = "status={0}")
  @ValueSource(ints = {412, 501})
  void writesANewObjectConditionallyIfTheServerCan(int status) throws IOException {
    List<Boolean> conditions = new CopyOnWriteArrayList<>();
    ObjectStore store =
        openMockBucket(
            exchange -> {
              var _ = exchange.getRequestBody().readAllBytes();
              conditions.add("*".equals(exchange.getRequestHeaders().getFirst("If-None-Match")));
              exchange.sendResponseHeaders(conditions.getLast() ? status : 200, -1);
            });
    if (status == 412) {
      assertThrows(
          FileAlreadyExistsException.class, () -> writeBytes(store, "first", new byte[1], false));
    } else {
      writeBytes(store, "first", new byte[1], false);
    }
    assertEquals(status == 412 ? List.of(true) : List.of(true, false), conditions);
  }

  private ObjectStore openMockBucket(HttpHandler handler) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            handler.handle(exchange);
          }
        });
    server.start();
    resources.add(() -> server.stop(0));
    Path file = directory.resolve("credentials");
    SecretFiles.write(file, "AWS_ACCESS_KEY_ID=KEYID\nAWS_SECRET_ACCESS_KEY=SECRET\n");
    return resources.add(
        ArchiveUrl.parse(
                "s3://ledger?endpoint=http://127.0.0.1:"
                    + server.getAddress().getPort()
                    + "&credentials_file="
                    + file)
            .openStore());
  }

  @Test
  void refusesATruncatedListingWithoutAToken() throws IOException {
    byte[] body =
        "<ListBucketResult><IsTruncated>true</IsTruncated><Contents><Key>a</Key></Contents></ListBucketResult>"
            .getBytes(StandardCharsets.UTF_8);
    ObjectStore store =
        openMockBucket(
            exchange -> {
              exchange.sendResponseHeaders(200, body.length);
              exchange.getResponseBody().write(body);
            });
    String message = assertThrows(IOException.class, store::listObjects).getMessage();
    assertTrue(message.contains("truncated"), message);
  }

  @Test
  void repeatsAReadWhoseResponseIsCutTwice() throws IOException {
    byte[] body = {1, 2, 3, 4};
    AtomicInteger requestCount = new AtomicInteger();
    ObjectStore store =
        openMockBucket(
            exchange -> {
              exchange.sendResponseHeaders(206, body.length);
              exchange.getResponseBody().write(body, 0, requestCount.incrementAndGet() > 2 ? 4 : 2);
              exchange.getResponseBody().flush();
            });
    assertArrayEquals(body, store.readRange("first", 0, 100));
  }

  @Test
  void sendsTheChecksumThatObjectLockRequires() throws IOException {
    List<String> checksums = new CopyOnWriteArrayList<>();
    ObjectStore store =
        openMockBucket(
            exchange -> {
              var _ = exchange.getRequestBody().readAllBytes();
              checksums.add(exchange.getRequestHeaders().getFirst("Content-MD5"));
              exchange.sendResponseHeaders(200, -1);
            });
    writeBytes(store, "first", "abc".getBytes(StandardCharsets.UTF_8), false);
    assertEquals(List.of("kAFQmDzST7DWlj99KOF/cg=="), checksums);
  }

  @Test
  void asksNoProxySelector() throws IOException {
    ObjectStore store = openMockBucket(exchange -> exchange.sendResponseHeaders(416, -1));
    List<URI> selectedUrls = new CopyOnWriteArrayList<>();
    ProxySelector original = ProxySelector.getDefault();
    resources.add(() -> ProxySelector.setDefault(original));
    ProxySelector.setDefault(
        new ProxySelector() {
          @Override
          public List<Proxy> select(URI url) {
            selectedUrls.add(url);
            return List.of(Proxy.NO_PROXY);
          }

          @Override
          public void connectFailed(URI url, SocketAddress address, IOException failure) {}
        });
    assertArrayEquals(new byte[0], store.readRange("proxied", 0, 1));
    assertEquals(
        List.of(),
        selectedUrls.stream().filter(url -> url.toString().contains("proxied")).toList());
  }

  @ParameterizedTest
  @CsvSource({
    "s3://id:SECRET@ledger?endpoint=http://127.0.0.1, no user name",
    "s3://ledger?endpoint=http://id:SECRET%40127.0.0.1, needs endpoint",
    "s3://ledger?endpoint=http://127.0.0.1&secret=SECRET, only the parameters",
    "s3://ledger/SECRET, needs endpoint",
    "s3://ledger/../SECRET?endpoint=http://127.0.0.1, prefix",
    "s3://ledger/SECRET x, invalid at index",
    "s3://ledger?endpoint=http://127.0.0.1&credentials_file=SECRET, absolute path",
    "file://SECRET/archive, file:///PATH",
    "SECRET, absolute path"
  })
  void refusesAUrlWithoutQuotingIt(String text, String expectedText) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> ArchiveUrl.parse(text)).getMessage();
    assertTrue(message.contains(expectedText) && !message.contains("SECRET"), message);
  }

  @Test
  void printsEachUrlThatItAcceptsInAFormThatParsesAlike() {
    String text =
        "s3://ledger/a/b?endpoint=https://127.0.0.1:9000&region=eu-1&credentials_file=/etc/a%20b+c";
    assertEquals(
        Path.of("/etc/a b+c"), ((ArchiveUrl.Bucket) ArchiveUrl.parse(text)).credentialsFile());
    Random random = new Random(1);
    for (int count = 0; count < 5_000; count++) {
      StringBuilder mutated = new StringBuilder(text);
      mutated.setCharAt(random.nextInt(text.length()), (char) (' ' + random.nextInt(95)));
      ArchiveUrl url;
      try {
        url = ArchiveUrl.parse(mutated.toString());
      } catch (IllegalArgumentException _) {
        continue;
      }
      assertEquals(url, ArchiveUrl.parse(url.toString()));
    }
  }
}
