package coop.cirrane.consensus.recovery;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.Batch;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * This node's sheets of one epoch that peers hold and its journal lacks. A rolled-back node would
 * contradict them if its policy now decides differently. So they bind it, and it makes no new
 * choice for an earlier batch while a peer that has not answered may still hold such a sheet.
 */
final class ExposedSheets {
  private static final int MAX_BATCH_COUNT = 1_024;

  /** Within this time, a reachable honest peer has answered or has had the sheet recorded. */
  private static final long DISCOVERY_MS = 6_000;

  private final EpochContext context;
  private final Map<Digest, ChoiceVector> choicesByBatch = new LinkedHashMap<>();
  private long discoveryEndMs;
  private long lastEarlierView = Views.BASE_VIEW;

  ExposedSheets(EpochContext context) {
    this.context = context;
    discoveryEndMs = context.getNowMs() + DISCOVERY_MS;
  }

  /** Requires a verified signature of this node. */
  void add(Sheet sheet) {
    if (choicesByBatch.size() < MAX_BATCH_COUNT) {
      choicesByBatch.merge(
          sheet.openingHash(),
          sheet.choices(),
          (first, second) -> first.size() == second.size() ? first.fillBlanks(second) : first);
    }
  }

  Map<Digest, ChoiceVector> getChoicesByBatch() {
    return choicesByBatch;
  }

  /** Notes the last view whose batch this node may have voted on before it started. */
  void onRecovered(long view) {
    lastEarlierView = view;
  }

  void endDiscovery() {
    discoveryEndMs = ReplicaContext.NEVER_MS;
  }

  boolean isDiscovering() {
    return context.getNowMs() < discoveryEndMs;
  }

  boolean mayBeIncomplete(Batch batch) {
    return isDiscovering() && batch.openingHeader().view() <= lastEarlierView;
  }
}
