package coop.cirrane.ledger.table;

import java.util.Arrays;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one state, under a one-byte namespace of the store's state table. A checkpoint is
 * staged in a spare namespace and then activated by rewriting the directory row.
 */
public record StateTable(StateReader reader, byte namespace) implements StateReader {
  public static final int FORMAT_VERSION = 1;

  public static StateTable openActive(StateReader reader) {
    return new StateTable(reader, Namespaces.read(reader).active());
  }

  @Override
  public byte @Nullable [] getState(byte[] key) {
    return reader.getState(qualifyKey(key));
  }

  @Override
  public void scanState(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    reader.scanState(
        qualifyKey(fromKey),
        qualifyKey(toKey),
        (key, value) -> visitor.test(Arrays.copyOfRange(key, 1, key.length), value));
  }

  public StateChange createPut(byte[] key, byte[] value) {
    return new StateChange.Put(qualifyKey(key), value);
  }

  public StateChange createDelete(byte[] key) {
    return new StateChange.Delete(qualifyKey(key));
  }

  public StateChange createDeleteRange(byte[] fromKey, byte[] toKey) {
    return new StateChange.DeleteRange(qualifyKey(fromKey), qualifyKey(toKey));
  }

  private byte[] qualifyKey(byte[] key) {
    byte[] qualified = new byte[key.length + 1];
    qualified[0] = namespace;
    System.arraycopy(key, 0, qualified, 1, key.length);
    return qualified;
  }
}
