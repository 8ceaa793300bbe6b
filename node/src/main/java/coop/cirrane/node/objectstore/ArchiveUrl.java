package coop.cirrane.node.objectstore;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.net.PercentEscaper;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The location of an {@link ObjectStore}. It holds no credential, and no error of its parser quotes
 * the text.
 */
public sealed interface ArchiveUrl {
  ObjectStore openStore() throws IOException;

  /** A directory, by its absolute path. */
  record Directory(Path path) implements ArchiveUrl {
    @Override
    public ObjectStore openStore() {
      return new DirectoryStore(path);
    }

    @Override
    public String toString() {
      return path.toString();
    }
  }

  /** {@code prefix} is empty or ends with a slash. */
  record Bucket(
      String name, String prefix, URI endpoint, String region, @Nullable Path credentialsFile)
      implements ArchiveUrl {
    @Override
    public ObjectStore openStore() throws IOException {
      return S3Store.open(endpoint, region, name, prefix, Credentials.load(credentialsFile));
    }

    @Override
    public String toString() {
      return "s3://%s/%s?endpoint=%s&region=%s%s"
          .formatted(
              name,
              prefix,
              escapeValue(endpoint),
              region,
              credentialsFile == null ? "" : "&credentials_file=" + escapeValue(credentialsFile));
    }

    private static String escapeValue(Object value) {
      return new PercentEscaper("-._~/:", false).escape(value.toString());
    }
  }

  static boolean isUrl(String text) {
    return text.startsWith("s3://") || text.startsWith("file://");
  }

  /** Parses an absolute path, {@code file:///PATH} or {@code s3://BUCKET/PREFIX?endpoint=URL}. */
  static ArchiveUrl parse(String text) {
    if (text.startsWith("/")) {
      return new Directory(Path.of(text).normalize());
    }
    checkArgument(
        isUrl(text),
        "an archive must be an absolute path, file:///PATH or s3://BUCKET/PREFIX?endpoint=URL");
    if (text.startsWith("file:")) {
      URI url = parseUri("the archive's URL", text);
      checkArgument(
          text.startsWith("file:///") && url.getRawQuery() == null && url.getRawFragment() == null,
          "a file URL must have the form file:///PATH");
      return new Directory(Path.of(url).normalize());
    }
    return parseBucket(text);
  }

  private static ArchiveUrl parseBucket(String text) {
    checkArgument(
        !text.contains("@"),
        "the archive's URL must hold no user name or password; use credentials_file or the environment");
    URI url = parseUri("the archive's URL", text);
    String name = Strings.nullToEmpty(url.getRawAuthority());
    checkArgument(
        name.matches("[a-z0-9][a-z0-9._-]{1,62}") && url.getRawFragment() == null,
        "the archive's URL must have the form s3://BUCKET/PREFIX?endpoint=URL");
    List<String> parts = Splitter.on('/').omitEmptyStrings().splitToList(url.getRawPath());
    checkArgument(
        url.getRawPath().length() <= 512
            && parts.stream().allMatch(part -> part.matches("[\\w-][\\w.-]*")),
        "the archive's prefix must have at most 512 letters, digits and characters of '_-./', and no part may start with '.'");

    Map<String, List<String>> parameters =
        QueryStringDecoder.builder()
            .semicolonIsNormalChar(true)
            .htmlQueryDecoding(false)
            .build(url)
            .parameters();
    checkArgument(
        Set.of("endpoint", "region", "credentials_file").containsAll(parameters.keySet())
            && parameters.values().stream().allMatch(values -> values.size() == 1),
        "the archive's URL takes only the parameters endpoint, region and credentials_file, each once");
    Map<String, String> values = Maps.transformValues(parameters, List::getFirst);
    String endpointText = values.getOrDefault("endpoint", "");
    checkArgument(
        endpointText.matches("https?://[^/?#@]+/?"),
        "the archive's URL needs endpoint=https://HOST[:PORT], or the same with http");
    URI endpoint = parseUri("the archive's endpoint", endpointText);
    checkArgument(
        endpoint.getHost() != null && endpoint.getPort() <= 65_535,
        "the archive's endpoint has an invalid host or port");
    String region = values.getOrDefault("region", "us-east-1");
    checkArgument(
        region.matches("[a-z0-9-]{1,63}"),
        "the archive's region must be lowercase letters, digits and '-'");
    String credentialsFile = values.get("credentials_file");
    checkArgument(
        credentialsFile == null || credentialsFile.startsWith("/"),
        "the archive's credentials_file must be an absolute path");
    return new Bucket(
        name,
        parts.stream().map(part -> part + "/").collect(Collectors.joining()),
        endpoint,
        region,
        credentialsFile == null ? null : Path.of(credentialsFile));
  }

  @SuppressWarnings("UnusedException") // The parser's message quotes the text.
  private static URI parseUri(String subject, String text) {
    try {
      return new URI(text);
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(
          subject + " is invalid at index " + e.getIndex() + ": " + e.getReason());
    }
  }
}
