package coop.cirrane.node.api;

import com.google.common.base.Suppliers;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.governance.GovernedValues;
import coop.cirrane.ledger.table.KeyValue;
import java.util.function.Supplier;

/**
 * The nodes, the weights and the charter at one time. A ban, an admission, a removal or another
 * type's threshold changes them without a new version of the key that last set them.
 */
final class GovernedSettings {
  /** {@code snapshot} includes the effects of the first {@code ledgerSize} entries. */
  private record EpochStart(Snapshot snapshot, long ledgerSize) {}

  private final LedgerArchive archive;
  private final Supplier<EpochStart> epochStart;

  /** {@code timeMs} is {@link Long#MAX_VALUE} for the present. */
  GovernedSettings(LedgerArchive archive, long currentEpochNumber, long timeMs) {
    this.archive = archive;
    epochStart = Suppliers.memoize(() -> findEpochStart(currentEpochNumber, timeMs));
  }

  /** Returns whether a later decision has ended the {@code value} that an entry gave a key. */
  boolean isOverridden(String type, String key, String value, long ledgerIndex) {
    return ProposalType.isGovernance(type, RulesVersion.LATEST)
        && ledgerIndex < epochStart.get().ledgerSize
        && (!GovernedValues.hasSetting(epochStart.get().snapshot, type, key, value)
            || ((type.equals(ProposalType.NODE_BAN) || type.equals(ProposalType.WEIGHT_CHANGE))
                && isNodeReplacedAfter(key, ledgerIndex)));
  }

  /**
   * Only an admission can bring back the state that a ban or a weight gave. A threshold cannot
   * return without a new version of its key, since other keys only raise it.
   */
  private boolean isNodeReplacedAfter(String nodeId, long ledgerIndex) {
    String type = ProposalType.MEMBERSHIP_CHANGE;
    KeyValue latest = archive.findLatestValue(type, nodeId).orElse(null);
    if (latest == null || latest.ledgerIndex() <= ledgerIndex) {
      return false;
    }
    KeyValue change =
        archive.findValueAtSize(type, nodeId, latest, epochStart.get().ledgerSize).orElse(null);
    while (change != null && change.ledgerIndex() > ledgerIndex) {
      if (GovernedValues.addsOrRemovesNode(change.value())) {
        return true;
      }
      change = archive.findValueAtSize(type, nodeId, change, change.ledgerIndex()).orElse(null);
    }
    return false;
  }

  private EpochStart findEpochStart(long currentEpochNumber, long timeMs) {
    long low = timeMs == Long.MAX_VALUE ? currentEpochNumber : 0;
    long high = currentEpochNumber;
    while (low < high) {
      long middle = (low + high) / 2;
      if (readClosingHeader(middle).timestampMs() <= timeMs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return new EpochStart(
        archive.findEpoch(low).orElseThrow().snapshot(),
        low == 0 ? 0 : readClosingHeader(low - 1).ledgerSize());
  }

  private BlockHeader readClosingHeader(long epochNumber) {
    return archive.readTransitions(epochNumber, epochNumber + 1).getFirst().closingHead().header();
  }
}
