package coop.cirrane.core.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.google.common.base.Ascii;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.merkle.MerkleProofs;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Reads the fields of one JSON object strictly: exact types, no nulls and no unknown fields. */
final class FieldReader {

  private final JsonNode object;
  private final String path;
  private final Set<String> consumedNames = new HashSet<>();

  private FieldReader(JsonNode object, String path) {
    this.object = object;
    this.path = path;
  }

  /** Applies {@code read} to {@code node}, and refuses the fields that it did not read. */
  static <T> T readObject(JsonNode node, String path, Function<FieldReader, T> read) {
    if (node instanceof POJONode decoded) {
      @SuppressWarnings("unchecked") // Only ProofTree adds one, of its list's element type.
      T element = (T) decoded.getPojo();
      return element;
    }
    checkValue(node.isObject(), path, "an object", node);
    FieldReader reader = new FieldReader(node, path);
    T value;
    try {
      value = read.apply(reader);
    } catch (JsonFormatException e) {
      throw e;
    } catch (IllegalArgumentException e) {
      throw new JsonFormatException(path + ": " + e.getMessage(), e);
    }
    for (Map.Entry<String, JsonNode> field : node.properties()) {
      if (!reader.consumedNames.contains(field.getKey())) {
        throw new JsonFormatException(
            path
                + " has the unknown field "
                + abbreviate(FieldWriter.NODES.textNode(field.getKey())));
      }
    }
    return value;
  }

  boolean has(String name) {
    return object.has(name);
  }

  void checkVersion() {
    JsonNode node = getNode("version");
    checkValue(
        node.isInt() && node.intValue() == Json.FORMAT_VERSION,
        getPath("version"),
        String.valueOf(Json.FORMAT_VERSION),
        node);
  }

  long getLong(String name) {
    return getInteger(name, -1, Limits.MAX_JSON_INTEGER);
  }

  int getInt(String name) {
    return (int) getInteger(name, 0, Integer.MAX_VALUE);
  }

  long getInteger(String name, long minimum, long maximum) {
    return parseInteger(getNode(name), getPath(name), minimum, maximum);
  }

  boolean getBoolean(String name) {
    JsonNode node = getNode(name);
    checkValue(node.isBoolean(), getPath(name), "true or false", node);
    return node.booleanValue();
  }

  List<Long> getLongs(String name, int maxCount, long minimum) {
    return getArray(
        name,
        maxCount,
        (node, elementPath) -> parseInteger(node, elementPath, minimum, Limits.MAX_JSON_INTEGER));
  }

  /** Reads an array that is not empty. */
  List<Long> getPositiveLongs(String name, int maxCount) {
    checkValue(
        !getNode(name).isEmpty(), getPath(name), "an array that is not empty", getNode(name));
    return getLongs(name, maxCount, 1);
  }

  private static long parseInteger(JsonNode node, String path, long minimum, long maximum) {
    if (!node.isIntegralNumber()
        || !node.canConvertToLong()
        || node.longValue() < minimum
        || node.longValue() > maximum) {
      throw createMismatch(path, "an integer in " + minimum + ".." + maximum, node);
    }
    return node.longValue();
  }

  String getText(String name) {
    JsonNode node = getNode(name);
    // An unpaired surrogate has no UTF-8 encoding, and would be hashed as '?'.
    checkValue(
        node.isTextual()
            && node.textValue()
                .codePoints()
                .noneMatch(point -> Character.getType(point) == Character.SURROGATE),
        getPath(name),
        "a Unicode string",
        node);
    return node.textValue();
  }

  byte[] getBytes(String name, int byteCount) {
    return parseHex(getNode(name), getPath(name), byteCount);
  }

  Digest getDigest(String name) {
    return Digest.fromBytes(getBytes(name, Digest.LENGTH));
  }

  <E extends Enum<E>> E getEnum(String name, E[] values) {
    String text = getText(name);
    return Arrays.stream(values)
        .filter(value -> Json.toName(value).equals(text))
        .findFirst()
        .orElseThrow(
            () ->
                createMismatch(
                    getPath(name),
                    "one of " + Arrays.stream(values).map(Json::toName).toList(),
                    getNode(name)));
  }

  <T> T getObject(String name, Function<FieldReader, T> read) {
    return readObject(getNode(name), getPath(name), read);
  }

  <T> Optional<T> findObject(String name, Function<FieldReader, T> read) {
    return has(name) ? Optional.of(getObject(name, read)) : Optional.empty();
  }

  <T> List<T> getObjects(String name, int maxCount, Function<FieldReader, T> read) {
    return getArray(name, maxCount, (node, elementPath) -> readObject(node, elementPath, read));
  }

  List<Digest> getDigests(String name) {
    return getArray(
        name,
        MerkleProofs.MAX_PATH_LENGTH,
        (node, elementPath) -> Digest.fromBytes(parseHex(node, elementPath, Digest.LENGTH)));
  }

  private <T> List<T> getArray(
      String name, int maxCount, BiFunction<JsonNode, String, T> readElement) {
    JsonNode array = getNode(name);
    checkValue(
        array.isArray() && array.size() <= maxCount,
        getPath(name),
        "an array of at most " + maxCount + " elements",
        array);
    return IntStream.range(0, array.size())
        .mapToObj(index -> readElement.apply(array.get(index), getPath(name) + "[" + index + "]"))
        .toList();
  }

  static byte[] parseHex(JsonNode node, String path, int byteCount) {
    String text = node.isTextual() ? node.textValue() : "?";
    boolean isValid = text.length() == 2 * byteCount;
    for (int index = 0; isValid && index < text.length(); index++) {
      char digit = text.charAt(index);
      isValid = (digit >= '0' && digit <= '9') || (digit >= 'a' && digit <= 'f');
    }
    if (!isValid) {
      throw createMismatch(path, 2 * byteCount + " lowercase hex digits", node);
    }
    return HexFormat.of().parseHex(text);
  }

  private JsonNode getNode(String name) {
    JsonNode node = object.get(name);
    if (node == null) {
      throw new JsonFormatException(getPath(name) + " is missing");
    }
    consumedNames.add(name);
    return node;
  }

  private String getPath(String name) {
    return path + "." + name;
  }

  private static void checkValue(boolean isValid, String path, String expected, JsonNode node) {
    if (!isValid) {
      throw createMismatch(path, expected, node);
    }
  }

  private static JsonFormatException createMismatch(String path, String expected, JsonNode node) {
    return new JsonFormatException(path + " must be " + expected + ", got " + abbreviate(node));
  }

  private static String abbreviate(JsonNode node) {
    return Ascii.truncate(node.toString(), 80, "...");
  }
}
