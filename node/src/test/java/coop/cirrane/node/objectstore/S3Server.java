package coop.cirrane.node.objectstore;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.Addresses;
import coop.cirrane.node.config.SecretFiles;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A real S3 server on loopback: {@code rclone serve s3}, which .ci/run installs. Tests are skipped
 * without it.
 */
public final class S3Server implements AutoCloseable {
  public static final String ACCESS_KEY_ID = "TESTACCESSKEYID";
  public static final String SECRET_ACCESS_KEY = "test-secret-access-key";

  private final Resources resources = new Resources();
  private final Path directory;
  private final String address;
  private final Process process;

  public S3Server(Path directory) throws IOException, InterruptedException {
    assumeTrue(
        new ProcessBuilder("bash", "-c", "rclone serve s3 --help 2>&1 | grep -q -e --auth-key")
                .start()
                .waitFor()
            == 0,
        "PATH has no rclone 1.65 or later");
    this.directory = directory;
    Files.createDirectories(getObjectDirectory(""));
    address = TestSupport.reserveAddress(resources);
    SecretFiles.write(
        getCredentialsFile(),
        "AWS_ACCESS_KEY_ID="
            + ACCESS_KEY_ID
            + "\nAWS_SECRET_ACCESS_KEY="
            + SECRET_ACCESS_KEY
            + "\n");
    Path log = directory.resolve("rclone.log");
    process =
        new ProcessBuilder(
                "rclone",
                "serve",
                "s3",
                directory.resolve("buckets").toString(),
                "--addr",
                address,
                "--auth-key",
                ACCESS_KEY_ID + "," + SECRET_ACCESS_KEY,
                "--config",
                "/dev/null",
                "--cache-dir",
                directory.resolve("cache").toString(),
                "--dir-cache-time",
                "0s",
                "--etag-hash",
                "")
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    resources.add(() -> process.destroyForcibly().waitFor());
    TestSupport.waitUntil(
        "the S3 server listens",
        () -> {
          assertTrue(process.isAlive(), "see " + log);
          try (var _ = new Socket("127.0.0.1", Addresses.resolve(address).getPort())) {
            return true;
          } catch (IOException _) {
            return false;
          }
        });
  }

  public Path getCredentialsFile() {
    return directory.resolve("credentials");
  }

  /** Returns where the server keeps the objects under {@code prefix}. */
  public Path getObjectDirectory(String prefix) {
    return directory.resolve("buckets/ledger").resolve(prefix);
  }

  public String getUrl(String prefix) {
    return "s3://ledger/"
        + prefix
        + "?endpoint=http://"
        + address
        + "&credentials_file="
        + getCredentialsFile();
  }

  public void sendSignal(String name) throws IOException, InterruptedException {
    assertEquals(
        0,
        new ProcessBuilder("bash", "-c", "kill -" + name + " " + process.pid()).start().waitFor());
  }

  @Override
  public void close() {
    resources.close();
  }
}
