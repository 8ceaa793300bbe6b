package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.ledger.table.StateSnapshot;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.ledger.values.ValueProver;
import coop.cirrane.ledger.values.ValueView;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PinnedViewsTest {
  private final EngineChain chain = EngineChain.createFenced(10, 10, 10, 10);
  private final Deque<Runnable> timers = new ArrayDeque<>();
  private final PinnedViews views = new PinnedViews(timers::add);
  private final Set<Long> openHeights = new HashSet<>();

  /** Starts a list at the next height, and returns that height. */
  private long startList() {
    BlockOutcome block = chain.commitEmptyBlock();
    long height = block.block().header().height();
    openHeights.add(height);
    StateSnapshot snapshot =
        Reflection.newProxy(
            StateSnapshot.class,
            (_, _, _) -> {
              assertTrue(openHeights.remove(height), "the view was closed twice");
              return null;
            });
    ValueView view =
        new ValueView(
            chain.signHead(block.epoch(), block.block().header()),
            ValueProver.load(StateTable.openActive(chain.store())),
            snapshot);
    try (PinnedViews.Pin pin = views.wrapView(view, 0)) {
      views.keepView(pin);
    }
    return height;
  }

  private void runTimers() {
    IntStream.range(0, timers.size()).forEach(_ -> timers.remove().run());
  }

  @Test
  void newListsDisplaceOnlyViewsWithoutALaterPage() {
    long continuedHeight = startList();
    views.findView(continuedHeight).orElseThrow().close();

    long lastHeight = LongStream.range(0, 20).map(_ -> startList()).max().orElseThrow();

    assertEquals(PinnedViews.MAX_VIEW_COUNT, openHeights.size());
    assertTrue(openHeights.containsAll(List.of(continuedHeight, lastHeight)));
  }

  @Test
  void anIdleViewIsClosed() {
    long height = startList();
    runTimers();
    assertEquals(Set.of(), openHeights);
    assertEquals(Optional.empty(), views.findView(height));
  }

  @Test
  void aViewInUseExpiresAfterItsLifetimeAndClosesWithItsLastReader() {
    long height = startList();
    PinnedViews.Pin reader = views.findView(height).orElseThrow();
    for (long ageMs = 0;
        ageMs < PinnedViews.MAX_LIFETIME_MS;
        ageMs += PinnedViews.IDLE_TIMEOUT_MS) {
      views.findView(height).orElseThrow().close();
      runTimers();
    }
    assertEquals(Optional.empty(), views.findView(height));
    assertEquals(Set.of(height), openHeights);
    reader.close();
    assertEquals(Set.of(), openHeights);
  }
}
