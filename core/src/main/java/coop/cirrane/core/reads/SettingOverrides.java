package coop.cirrane.core.reads;

import com.google.common.base.Suppliers;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.values.ValueKey;
import java.util.function.Supplier;

/**
 * Compares governance keys with the snapshot of one time. A ban, an admission, a removal or another
 * type's threshold changes a setting without a new version of the key that last set it.
 */
public final class SettingOverrides {
  /** {@code snapshot} includes the effects of the first {@code ledgerSize} entries. */
  private record EpochStart(Snapshot snapshot, long ledgerSize) {}

  private final GovernanceSource source;
  private final Supplier<EpochStart> epochStart;

  /** {@code timeMs} is {@link Long#MAX_VALUE} for the present. */
  public SettingOverrides(GovernanceSource source, long timeMs) {
    this.source = source;
    epochStart = Suppliers.memoize(() -> findEpochStart(timeMs));
  }

  /** Returns whether a later decision has ended the {@code value} that an entry gave a key. */
  public boolean isOverridden(ValueKey key, String value, long ledgerIndex) {
    String type = key.type();
    return ProposalType.isGovernance(type, RulesVersion.LATEST)
        && ledgerIndex < epochStart.get().ledgerSize
        && (!SnapshotSettings.hasSetting(epochStart.get().snapshot, type, key.key(), value)
            || ((type.equals(ProposalType.NODE_BAN) || type.equals(ProposalType.WEIGHT_CHANGE))
                && isNodeReplacedAfter(key.key(), ledgerIndex)));
  }

  /**
   * Only an admission can bring back the state that a ban or a weight gave. A threshold cannot
   * return without a new version of its key, since other keys only raise it.
   */
  private boolean isNodeReplacedAfter(String nodeId, long ledgerIndex) {
    return source
        .listValuesBetween(
            new ValueKey(ProposalType.MEMBERSHIP_CHANGE, nodeId),
            ledgerIndex,
            epochStart.get().ledgerSize)
        .stream()
        .anyMatch(SnapshotSettings::addsOrRemovesNode);
  }

  private EpochStart findEpochStart(long timeMs) {
    long high = source.getCurrentEpochNumber();
    long low = timeMs == Long.MAX_VALUE ? high : 0;
    while (low < high) {
      long middle = (low + high) / 2;
      if (source.getClosingHeader(middle).timestampMs() <= timeMs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return new EpochStart(
        source.getEpoch(low).snapshot(),
        low == 0 ? 0 : source.getClosingHeader(low - 1).ledgerSize());
  }
}
