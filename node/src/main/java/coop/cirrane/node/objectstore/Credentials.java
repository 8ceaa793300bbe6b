package coop.cirrane.node.objectstore;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import coop.cirrane.core.keys.SecretReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The credentials of a bucket. It is no record, whose text would show them. */
final class Credentials {
  final String accessKeyId;
  final String secretAccessKey;

  /** Empty for permanent credentials. */
  final String sessionToken;

  private Credentials(Function<String, @Nullable String> getValue, String origin) {
    accessKeyId = requireValue(getValue, "AWS_ACCESS_KEY_ID", origin);
    secretAccessKey = requireValue(getValue, "AWS_SECRET_ACCESS_KEY", origin);
    sessionToken =
        Strings.isNullOrEmpty(getValue.apply("AWS_SESSION_TOKEN"))
            ? ""
            : requireValue(getValue, "AWS_SESSION_TOKEN", origin);
  }

  private static String requireValue(
      Function<String, @Nullable String> getValue, String name, String origin) {
    String value = Strings.nullToEmpty(getValue.apply(name));
    checkArgument(
        value.matches("[!-~]+"),
        "%s must hold %s, in printable ASCII without spaces",
        origin,
        name);
    return value;
  }

  /** Reads lines of the form NAME=VALUE from {@code file}, or else the environment. */
  static Credentials load(@Nullable Path file) throws IOException {
    if (file == null) {
      return new Credentials(
          System::getenv, "without credentials_file in the archive's URL, the environment");
    }
    Map<String, String> valuesByName = new HashMap<>();
    SecretReader.readText(file)
        .lines()
        .map(line -> line.split("=", 2))
        .filter(parts -> parts.length == 2)
        .forEach(parts -> valuesByName.put(parts[0].strip(), parts[1].strip()));
    return new Credentials(valuesByName::get, file.toString());
  }
}
