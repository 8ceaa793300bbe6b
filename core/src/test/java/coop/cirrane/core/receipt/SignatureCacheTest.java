package coop.cirrane.core.receipt;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class SignatureCacheTest {
  private final SignatureCache cache = new SignatureCache();

  /** Negative items are invalid. */
  private boolean verifyAll(List<Long> items, Runnable onCheck) {
    return cache.verifyAll(
        items,
        (item, writer) -> writer.writeLong(item),
        chunk -> {
          onCheck.run();
          return chunk.stream().allMatch(item -> item >= 0);
        });
  }

  @Test
  void anInvalidItemOfAnotherThreadRefusesNoValidItemOfItsList() throws Exception {
    FutureTask<Boolean> validResult = new FutureTask<>(() -> verifyAll(List.of(1L), () -> {}));
    assertFalse(
        verifyAll(
            List.of(1L, -1L),
            () -> {
              Thread other = Thread.ofPlatform().daemon().start(validResult);
              while (other.isAlive() && other.getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
              }
            }));
    assertTrue(validResult.get());
    assertFalse(verifyAll(List.of(-1L), () -> {}));
    assertTrue(verifyAll(List.of(1L), () -> fail("item 1 was checked again")));
  }
}
