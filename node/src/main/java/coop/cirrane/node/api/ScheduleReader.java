package coop.cirrane.node.api;

import com.google.common.base.Suppliers;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.reads.AnswerSource;
import coop.cirrane.core.reads.KeySelection;
import coop.cirrane.core.reads.ValueReader;
import coop.cirrane.core.values.KeyLeaf;
import coop.cirrane.core.values.ValueAnswer;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueProof;
import coop.cirrane.core.values.ValueQuery;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.values.ValueView;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads keys and their schedules for a node's own report, under one head and at this node's time,
 * within a bound on their size. Not thread-safe.
 */
public final class ScheduleReader implements AutoCloseable {
  /** A search for a text looks at this many keys per request. */
  private static final int MAX_SCANNED_KEY_COUNT = 20_000;

  private final LedgerArchive archive;
  private final PresentTime present;
  private final Supplier<ValueReader> reader = Suppliers.memoize(this::openReader);
  private @Nullable ValueView view;
  private long byteCount;

  public ScheduleReader(LedgerArchive archive, PresentTime present) {
    this.archive = archive;
    this.present = present;
  }

  private ValueReader openReader() {
    view = archive.openValues();
    ViewProver prover = new ViewProver(archive, view);
    AnswerSource source =
        new AnswerSource() {
          @Override
          public ValueAnswer fetchAnswer(ValueQuery query) {
            ValueProof proof = prover.proveQuery(query, OptionalLong.empty());
            byteCount +=
                proof.witness().leaves().stream().mapToLong(KeyLeaf::countValueBytes).sum();
            ValueAnswer answer = prover.deriveAnswer(proof);
            ValueProofRoutes.listStates(answer).forEach(present::checkSelection);
            return answer;
          }

          @Override
          public ValueAnswer fetchLaterAnswer(ValueQuery query, OptionalLong beforeIndex) {
            return prover.fetchLaterAnswer(query, beforeIndex);
          }

          @Override
          public BlockHeader getHeader() {
            return prover.getHeader();
          }

          @Override
          public Epoch getEpoch(long number) {
            return prover.getEpoch(number);
          }

          @Override
          public BlockHeader getClosingHeader(long epochNumber) {
            return prover.getClosingHeader(epochNumber);
          }
        };
    return new ValueReader(
        source,
        present.findClockFault().isPresent()
            ? OptionalLong.empty()
            : OptionalLong.of(present.wallTimeMs()));
  }

  boolean hasCapacity() {
    return byteCount < ApiLimits.MAX_PAGE_VALUE_BYTES;
  }

  /** Past the bound, the result is empty and incomplete. */
  public KeySchedule readSchedule(String type, String key) {
    return hasCapacity()
        ? reader.get().readSchedule(new ValueKey(type, key))
        : new KeySchedule(List.of(), false);
  }

  /** Returns a page of the keys that hold {@code part}, in any letter case, with any accents. */
  KeyList readKeys(KeySelection selection, String part, int pageSize) {
    String foldedPart = SearchText.foldText(part);
    KeyList scanned =
        reader
            .get()
            .readKeys(
                selection, part.isEmpty() ? pageSize : MAX_SCANNED_KEY_COUNT, this::hasCapacity)
            .list();
    List<KeyList.Item> items =
        scanned.keys().stream()
            .filter(item -> SearchText.foldText(item.key()).contains(foldedPart))
            .toList();
    return items.size() > pageSize
        ? new KeyList(items.subList(0, pageSize), items.get(pageSize).toCursor())
        : new KeyList(items, scanned.nextCursor());
  }

  @Override
  public void close() {
    if (view != null) {
      view.close();
    }
  }
}
