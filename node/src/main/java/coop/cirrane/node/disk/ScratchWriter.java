package coop.cirrane.node.disk;

import coop.cirrane.core.codec.ByteWriter;

/** Gives each platform thread one buffer for large encodings, which would otherwise be garbage. */
public final class ScratchWriter {
  private static final int MAX_KEPT_BYTES = 2 << 20;

  @SuppressWarnings("ThreadLocalUsage") // Each instance is in a static field.
  private final ThreadLocal<ByteWriter> writers = ThreadLocal.withInitial(ByteWriter::new);

  /** Returns an empty writer, which is the caller's until its thread calls this method again. */
  public ByteWriter take() {
    if (writers.get().size() > MAX_KEPT_BYTES) {
      writers.remove();
    }
    return writers.get().clear();
  }
}
