package coop.cirrane.node.objectstore;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * The objects under a prefix of an S3-compatible bucket. It contacts only the given endpoint: no
 * profile, proxy setting or instance metadata applies. Only this class uses the SDK, so a process
 * without a bucket never loads that.
 */
final class S3Store implements ObjectStore {
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(15);

  /** A year's restore has about 30,000 requests, and starts again after a failure. */
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** A century of segments. */
  private static final int MAX_OBJECT_COUNT = 1_000_000;

  private final S3Client client;
  private final String bucket;
  private final String prefix;

  private S3Store(S3Client client, String bucket, String prefix) {
    this.client = client;
    this.bucket = bucket;
    this.prefix = prefix;
  }

  /** {@code prefix} is empty or ends with a slash. */
  static ObjectStore open(
      URI endpoint, String region, String bucket, String prefix, Credentials credentials) {
    S3Client client =
        S3Client.builder()
            .endpointOverride(endpoint)
            .region(Region.of(region))
            .forcePathStyle(true)
            .dualstackEnabled(false)
            .fipsEnabled(false)
            .defaultsMode(DefaultsMode.LEGACY)
            .disableS3ExpressSessionAuth(true)
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    credentials.sessionToken.isEmpty()
                        ? AwsBasicCredentials.create(
                            credentials.accessKeyId, credentials.secretAccessKey)
                        : AwsSessionCredentials.create(
                            credentials.accessKeyId,
                            credentials.secretAccessKey,
                            credentials.sessionToken)))
            // Many compatible servers lack the SDK's trailing checksums. Every object is read back.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(settings -> settings.chunkedEncodingEnabled(false))
            .httpClient(UrlConnectionHttpClient.create(S3Store::openConnection))
            .overrideConfiguration(
                settings ->
                    settings
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .apiCallTimeout(READ_TIMEOUT)
                        .retryStrategy(
                            AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(MAX_ATTEMPT_COUNT)
                                .build()))
            .build();
    return new S3Store(client, bucket, prefix);
  }

  /** The SDK's own factory falls back to the JVM's default proxy selector. */
  private static HttpURLConnection openConnection(URI uri) {
    try {
      var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout((int) SOCKET_TIMEOUT.toMillis());
      connection.setReadTimeout((int) SOCKET_TIMEOUT.toMillis());
      return connection;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public NavigableMap<String, Long> listObjects() throws IOException {
    NavigableMap<String, Long> sizesByName = new TreeMap<>();
    try {
      int count = 0;
      for (ListObjectsV2Response page :
          client.listObjectsV2Paginator(
              request -> request.bucket(bucket).prefix(prefix).delimiter("/"))) {
        if (Objects.equals(page.isTruncated(), true)
            && Strings.isNullOrEmpty(page.nextContinuationToken())) {
          throw new IOException(
              "the bucket's listing is truncated and has no continuation token; the server must support ListObjectsV2");
        }
        count += Math.max(1, page.contents().size());
        if (count > MAX_OBJECT_COUNT) {
          throw new IOException(
              "the bucket has more than " + MAX_OBJECT_COUNT + " objects under its prefix");
        }
        for (S3Object object : page.contents()) {
          if (object.key().startsWith(prefix)) {
            sizesByName.put(
                object.key().substring(prefix.length()),
                Objects.requireNonNullElse(object.size(), 0L));
          }
        }
      }
    } catch (SdkException | UncheckedIOException e) {
      throw describeFailure("list the objects", e);
    }
    return sizesByName;
  }

  @Override
  public byte[] readRange(String name, long offset, int byteCount) throws IOException {
    try {
      return client.getObject(
          request ->
              request
                  .bucket(bucket)
                  .key(prefix + name)
                  .range("bytes=" + offset + "-" + (offset + byteCount - 1)),
          (response, input) -> {
            byte[] bytes = readBody(input, byteCount + 1, response.contentLength());
            if (bytes.length > byteCount) {
              input.abort();
              throw new IOException("the server ignores the range");
            }
            return bytes;
          });
    } catch (SdkException | UncheckedIOException e) {
      if (getStatus(e) == 416) {
        return new byte[0];
      }
      throw getErrorCode(e).equals("NoSuchKey")
          ? new NoSuchFileException(name)
          : describeFailure("read " + name, e);
    }
  }

  /** The SDK repeats a request only if the reader of its body throws a retryable exception. */
  private static byte[] readBody(
      InputStream input, int maxByteCount, @Nullable Long contentLength) {
    try {
      byte[] bytes = input.readNBytes(maxByteCount);
      if (contentLength != null && bytes.length < Math.min(maxByteCount, contentLength)) {
        throw new EOFException();
      }
      return bytes;
    } catch (IOException e) {
      throw RetryableException.create("the response is incomplete", e);
    }
  }

  @Override
  public void writeObject(String name, Content content, long byteCount, boolean mayReplace)
      throws IOException {
    // A bucket with Object Lock refuses an upload without a checksum.
    String contentMd5 = Md5Utils.md5AsBase64(content.openStream());
    try (Closer streams = Closer.create()) {
      client.putObject(
          request ->
              request
                  .bucket(bucket)
                  .key(prefix + name)
                  .contentMD5(contentMd5)
                  .ifNoneMatch(mayReplace ? null : "*")
                  .overrideConfiguration(settings -> settings.apiCallTimeout(WRITE_TIMEOUT)),
          RequestBody.fromContentProvider(
              () -> {
                try {
                  return streams.register(content.openTransfer());
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              },
              byteCount,
              "application/octet-stream"));
    } catch (SdkException | UncheckedIOException e) {
      if (mayReplace || getStatus(e) != 501) {
        throw getStatus(e) == 412
            ? new FileAlreadyExistsException(name)
            : describeFailure("write " + name, e);
      }
      writeObject(name, content, byteCount, true); // The server lacks conditional writes.
    }
  }

  private static int getStatus(RuntimeException failure) {
    return failure instanceof S3Exception refusal ? refusal.statusCode() : 0;
  }

  private static String getErrorCode(RuntimeException failure) {
    String code =
        failure instanceof S3Exception refusal && refusal.awsErrorDetails() != null
            ? refusal.awsErrorDetails().errorCode()
            : null;
    return code != null && code.matches("([A-Z][a-z]+){1,8}") ? code : "";
  }

  /**
   * A server's text can repeat the request's credentials, so the result has neither that nor the
   * cause.
   */
  private static IOException describeFailure(String operation, RuntimeException failure) {
    return new IOException(
        "cannot "
            + operation
            + " in the bucket: "
            + (getStatus(failure) != 0
                ? ("HTTP status " + getStatus(failure) + " " + getErrorCode(failure)).strip()
                : Throwables.getRootCause(failure).getClass().getSimpleName()));
  }

  @Override
  public void close() {
    client.close();
  }
}
