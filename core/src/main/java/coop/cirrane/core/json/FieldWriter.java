package coop.cirrane.core.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.crypto.EncodedValue;
import java.util.List;
import java.util.function.BiConsumer;

/** Builds one JSON object; the counterpart of {@link FieldReader}. */
final class FieldWriter {
  static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private final ObjectNode object = NODES.objectNode();

  static <T> ObjectNode writeObject(T value, BiConsumer<FieldWriter, T> write) {
    FieldWriter writer = new FieldWriter();
    write.accept(writer, value);
    return writer.object;
  }

  @CanIgnoreReturnValue
  FieldWriter putVersion() {
    return put("version", Json.FORMAT_VERSION);
  }

  @CanIgnoreReturnValue
  FieldWriter put(String name, long value) {
    object.set(name, createNumber(value));
    return this;
  }

  @CanIgnoreReturnValue
  FieldWriter put(String name, boolean value) {
    object.put(name, value);
    return this;
  }

  @CanIgnoreReturnValue
  FieldWriter put(String name, String value) {
    object.put(name, value);
    return this;
  }

  @CanIgnoreReturnValue
  FieldWriter put(String name, Digest value) {
    return put(name, value.toHex());
  }

  @CanIgnoreReturnValue
  FieldWriter put(String name, EncodedValue value) {
    return put(name, value.toHex());
  }

  @CanIgnoreReturnValue
  FieldWriter put(String name, Enum<?> value) {
    return put(name, Json.toName(value));
  }

  @CanIgnoreReturnValue
  FieldWriter putDigests(String name, List<Digest> values) {
    ArrayNode array = object.putArray(name);
    values.forEach(value -> array.add(value.toHex()));
    return this;
  }

  @CanIgnoreReturnValue
  FieldWriter putLongs(String name, List<Long> values) {
    ArrayNode array = object.putArray(name);
    values.forEach(value -> array.add(createNumber(value)));
    return this;
  }

  /** Returns the node that parsing the number gives. */
  private static JsonNode createNumber(long value) {
    return value == (int) value ? NODES.numberNode((int) value) : NODES.numberNode(value);
  }

  @CanIgnoreReturnValue
  <T> FieldWriter putObject(String name, T value, BiConsumer<FieldWriter, T> write) {
    object.set(name, writeObject(value, write));
    return this;
  }

  @CanIgnoreReturnValue
  <T> FieldWriter putObjects(String name, List<T> values, BiConsumer<FieldWriter, T> write) {
    ArrayNode array = object.putArray(name);
    values.forEach(value -> array.add(writeObject(value, write)));
    return this;
  }
}
