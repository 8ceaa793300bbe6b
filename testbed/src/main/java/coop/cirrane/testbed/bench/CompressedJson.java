package coop.cirrane.testbed.bench;

import coop.cirrane.core.json.Json;
import coop.cirrane.core.json.JsonFormatException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/** Reads and writes gzip files of one JSON value. */
final class CompressedJson {
  private CompressedJson() {}

  static <T> T read(Path file, Class<T> type, String writerName) throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
      return Json.parse(input.readNBytes(Json.MAX_DOCUMENT_BYTES + 1), type);
    } catch (ZipException | EOFException | JsonFormatException e) {
      throw new IllegalArgumentException(
          file + " is not a complete file from " + writerName + ": " + e.getMessage(), e);
    }
  }

  static void write(Path file, Object value) throws IOException {
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file), 1 << 16)) {
      Json.MAPPER.writeValue(output, value);
    }
  }
}
