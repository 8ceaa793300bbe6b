package coop.cirrane.node.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** JSON configuration files with defaults, whose paths are relative to the file's directory. */
public final class ConfigFiles {
  private ConfigFiles() {}

  /** Reads {@code file} on top of {@code defaults}. An error names the file and the field. */
  public static <T> T read(Path file, Class<T> type, Map<String, Object> defaults)
      throws IOException {
    ObjectMapper mapper = createMapper(file);
    ObjectNode merged = mapper.valueToTree(defaults);
    ObjectNode content = Json.readFile(file, ObjectNode.class);
    JsonNode version = content.remove("version");
    checkArgument(
        version != null && version.isInt() && version.intValue() == Json.FORMAT_VERSION,
        "%s: version must be %s, got %s",
        file,
        Json.FORMAT_VERSION,
        version);
    merge(merged, content);
    try {
      return mapper.treeToValue(merged, type);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(file + ": " + describeError(e), e);
    }
  }

  private static void merge(ObjectNode target, ObjectNode overrides) {
    overrides.forEachEntry(
        (name, value) -> {
          if (value instanceof ObjectNode object && target.get(name) instanceof ObjectNode base) {
            merge(base, object);
          } else if (!value.isNull()) {
            target.set(name, value);
          }
        });
  }

  private static String describeError(JacksonException error) {
    String path =
        error instanceof JsonMappingException mapping
            ? mapping.getPath().stream()
                .map(
                    step ->
                        Objects.requireNonNullElse(
                            step.getFieldName(), String.valueOf(step.getIndex())))
                .collect(Collectors.joining("."))
            : "";
    if (error instanceof UnrecognizedPropertyException unknown) {
      return "unknown field " + path + "; expected one of " + unknown.getKnownPropertyIds();
    }
    String reason =
        error instanceof ValueInstantiationException && error.getCause() != null
            ? error.getCause().getMessage()
            : error.getOriginalMessage();
    return (path.isEmpty() ? "" : path + ": ") + reason;
  }

  /** Writes the fields of {@code value} that differ from {@code defaults}. */
  public static void write(Path file, Object value, Map<String, Object> defaults)
      throws IOException {
    ObjectMapper mapper = createMapper(file);
    ObjectNode content = mapper.createObjectNode().put("version", Json.FORMAT_VERSION);
    content.setAll(mapper.<ObjectNode>valueToTree(value));
    removeDefaults(content, mapper.valueToTree(defaults));
    Json.writeFile(file, content);
  }

  private static void removeDefaults(ObjectNode content, ObjectNode defaults) {
    defaults.forEachEntry(
        (name, value) -> {
          if (value.equals(content.get(name))) {
            content.remove(name);
          } else if (value instanceof ObjectNode base
              && content.get(name) instanceof ObjectNode object) {
            removeDefaults(object, base);
          }
        });
  }

  /** For record constructors, to which Jackson passes null for an absent field. */
  public static void checkPresent(String fieldName, @Nullable Object value) {
    checkArgument(value != null, "%s is missing", fieldName);
  }

  private static ObjectMapper createMapper(Path file) {
    Path directory = DurableFiles.getParent(file).normalize();
    SimpleModule paths = new SimpleModule("relative-paths");
    paths.addSerializer(
        Path.class,
        new JsonSerializer<>() {
          @Override
          public void serialize(Path path, JsonGenerator generator, SerializerProvider provider)
              throws IOException {
            generator.writeString(
                directory.relativize(directory.resolve(path).normalize()).toString());
          }
        });
    paths.addDeserializer(
        Path.class,
        new JsonDeserializer<>() {
          @Override
          public Path deserialize(JsonParser parser, DeserializationContext context)
              throws IOException {
            String path = context.readValue(parser, String.class);
            if (path.isBlank()) {
              throw JsonMappingException.from(parser, "a path must not be empty");
            }
            return directory.resolve(path).normalize();
          }
        });
    return Json.MAPPER
        .copy()
        .registerModule(paths)
        .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);
  }
}
