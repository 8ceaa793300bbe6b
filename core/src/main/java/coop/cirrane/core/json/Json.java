package coop.cirrane.core.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Throwables;
import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * The JSON forms of docs/reference/protocol.md. {@link #MAPPER} reads and writes the ledger's types
 * strictly, also as components of other records, whose names it converts to snake_case. Enum
 * constants are lowercase, and hashes, keys and signatures are lowercase hex.
 */
public final class Json {
  public static final int FORMAT_VERSION = 1;
  public static final int MAX_DOCUMENT_BYTES = 256 << 20;
  public static final int MAX_NESTING_DEPTH = 64;

  public static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  // The default pool is per thread, and each API request has a new virtual thread.
                  .recyclerPool(JsonRecyclerPools.newBoundedPool(16))
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxDocumentLength(MAX_DOCUMENT_BYTES)
                          .maxNestingDepth(MAX_NESTING_DEPTH)
                          .build())
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .build())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .annotationIntrospector(new EnumNameIntrospector())
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .addModule(LedgerForms.createModule())
          .build();

  /** Jackson's WRITE_ENUMS_TO_LOWERCASE uses the default locale, which can have a dotless i. */
  private static final class EnumNameIntrospector extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public String[] findEnumValues(
        MapperConfig<?> config, AnnotatedClass type, Enum<?>[] values, String[] names) {
      return super.findEnumValues(
          config, type, values, Arrays.stream(values).map(Json::toName).toArray(String[]::new));
    }
  }

  private Json() {}

  /** Parses {@code json}, or throws {@link JsonFormatException}. */
  public static <T> T parse(byte[] json, Class<T> type) {
    T value;
    try {
      value = MAPPER.readValue(json, type);
    } catch (ValueInstantiationException e) {
      throw new JsonFormatException(String.valueOf(Throwables.getRootCause(e).getMessage()), e);
    } catch (IOException e) {
      throw new JsonFormatException(
          String.valueOf(
              e instanceof JacksonException cause ? cause.getOriginalMessage() : e.getMessage()),
          e);
    }
    if (value == null) {
      throw new JsonFormatException("expected " + type.getSimpleName() + ", got null");
    }
    return value;
  }

  public static <T> T parse(String json, Class<T> type) {
    return parse(json.getBytes(StandardCharsets.UTF_8), type);
  }

  /** Parses a file. A {@link JsonFormatException} names it. */
  public static <T> T readFile(Path file, Class<T> type) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return parse(readUtf8(input), type);
    } catch (JsonFormatException e) {
      throw new JsonFormatException(file + ": " + e.getMessage(), e);
    }
  }

  /**
   * Reads a document in UTF-8, or in UTF-16 with a byte order mark, and returns it in UTF-8.
   * Jackson by itself would accept malformed and further encodings, which other verifiers refuse.
   */
  public static byte[] readUtf8(InputStream input) throws IOException {
    byte[] bytes = input.readNBytes(MAX_DOCUMENT_BYTES + 1);
    if (bytes.length > MAX_DOCUMENT_BYTES) {
      throw new JsonFormatException("the document exceeds " + MAX_DOCUMENT_BYTES + " bytes");
    }
    int mark = bytes.length < 2 ? 0 : ByteBuffer.wrap(bytes).getChar();
    try {
      byte[] utf8 =
          mark == 0xfeff || mark == 0xfffe
              ? StandardCharsets.UTF_16
                  .newDecoder()
                  .decode(ByteBuffer.wrap(bytes))
                  .toString()
                  .getBytes(StandardCharsets.UTF_8)
              : bytes;
      boolean hasSecondMark =
          (mark == 0xfeff || mark == 0xfffe)
              && bytes.length >= 4
              && ByteBuffer.wrap(bytes).getChar(2) == mark;
      if (hasSecondMark || !Utf8.isWellFormed(utf8) || Bytes.contains(utf8, (byte) 0)) {
        throw new CharacterCodingException();
      }
      return utf8;
    } catch (CharacterCodingException e) {
      throw new JsonFormatException("not JSON in UTF-8, or in UTF-16 with a byte order mark", e);
    }
  }

  /** Returns compact UTF-8 JSON. */
  public static byte[] toBytes(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes indented JSON. */
  public static void writeFile(Path file, Object value) throws IOException {
    Files.writeString(
        file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
    syncFile(file);
  }

  /** Makes a written file and its directory entry durable. A pipe or a device needs neither. */
  private static void syncFile(Path file) throws IOException {
    if (Files.isRegularFile(file)) {
      Path realFile = file.toRealPath();
      for (Path path : List.of(realFile, requireNonNull(realFile.getParent()))) {
        try (FileChannel channel = FileChannel.open(path)) {
          channel.force(true);
        }
      }
    }
  }

  /** Returns the JSON name of an enum constant. */
  public static String toName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
