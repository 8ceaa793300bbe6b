package coop.cirrane.node.signer;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RocksChoiceStoreTest {
  @ParameterizedTest(name = "fillByte={0}")
  @ValueSource(bytes = {0, -1})
  void setsAStoreAsideWhoseManifestPointerIsDamaged(byte fillByte, @TempDir Path directory)
      throws IOException {
    Path store = directory.resolve("choices");
    new RocksChoiceStore(store).close();
    byte[] content = new byte[16];
    Arrays.fill(content, fillByte);
    Files.write(store.resolve("CURRENT"), content);
    new RocksChoiceStore(store).close();
    assertArrayEquals(content, Files.readAllBytes(directory.resolve("choices.orphan/CURRENT")));
  }
}
