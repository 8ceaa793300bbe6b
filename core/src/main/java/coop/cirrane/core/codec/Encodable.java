package coop.cirrane.core.codec;

/** A value with exactly one binary encoding. Its type has a matching static {@code read} method. */
@FunctionalInterface
public interface Encodable {
  void write(ByteWriter writer);

  default byte[] encode() {
    ByteWriter writer = new ByteWriter();
    write(writer);
    return writer.toBytes();
  }
}
