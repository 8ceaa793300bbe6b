package coop.cirrane.node.disk;

import com.google.common.collect.AbstractIterator;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** A sequence of records that is read once. */
interface RecordSource {
  /** Returns the next record, or null at the end. */
  byte @Nullable [] readRecord() throws IOException;

  /** The iteration consumes the records, and throws {@link UncheckedIOException}. */
  default Iterable<byte[]> asIterable() {
    return () ->
        new AbstractIterator<>() {
          @Override
          protected byte @Nullable [] computeNext() {
            try {
              byte[] record = readRecord();
              return record == null ? endOfData() : record;
            } catch (IOException e) {
              throw new UncheckedIOException(e.getMessage(), e);
            }
          }
        };
  }
}
