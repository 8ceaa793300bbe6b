package coop.cirrane.consensus.recovery;

import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.Digest;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * This node's sheets of one epoch that peers hold and its journal lacks. A rolled-back node would
 * contradict them if its policy now decides differently, so they bind it.
 */
final class ExposedSheets {
  private static final int MAX_BATCH_COUNT = 32_768;

  private final Map<Digest, ChoiceVector> choicesByBatch = new LinkedHashMap<>();

  /** Requires a verified signature of this node. */
  void add(Sheet sheet) {
    if (choicesByBatch.size() < MAX_BATCH_COUNT) {
      choicesByBatch.merge(
          sheet.openingHash(),
          sheet.choices(),
          (first, second) -> {
            int size = Math.max(first.size(), second.size());
            return first.resize(size).fillBlanks(second.resize(size));
          });
    }
  }

  Map<Digest, ChoiceVector> getChoicesByBatch() {
    return choicesByBatch;
  }
}
