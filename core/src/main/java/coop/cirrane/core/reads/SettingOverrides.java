package coop.cirrane.core.reads;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.values.ValueKey;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Compares governance keys with the snapshot of one time. A ban, an admission, a removal or another
 * type's threshold changes a setting without a new version of the key that last set it.
 *
 * <p>It never uses the header that closed the epoch before the trusted one, which retired keys
 * sign. If the answer depends on that header, it throws {@link IllegalArgumentException}.
 */
public final class SettingOverrides {
  /** {@code isApplied} tests whether {@code snapshot} includes the effect of a decision. */
  private record EpochStart(Snapshot snapshot, Predicate<DecidedSetting> isApplied) {}

  private final GovernanceSource source;
  private final Supplier<EpochStart> epochStart;

  /** {@code timeMs} is {@link Long#MAX_VALUE} for the present. */
  public SettingOverrides(GovernanceSource source, long timeMs) {
    this.source = source;
    epochStart = Suppliers.memoize(() -> findEpochStart(timeMs));
  }

  /** Returns whether a later decision has ended the {@code setting} that an entry gave a key. */
  public boolean isOverridden(ValueKey key, DecidedSetting setting) {
    String type = key.type();
    return ProposalType.isGovernance(type, RulesVersion.LATEST)
        && epochStart.get().isApplied.test(setting)
        && (!SnapshotSettings.hasSetting(
                epochStart.get().snapshot, type, key.key(), setting.value())
            || ((type.equals(ProposalType.NODE_BAN) || type.equals(ProposalType.WEIGHT_CHANGE))
                && isNodeReplacedAfter(key.key(), setting.ledgerIndex())));
  }

  /**
   * Only an admission can bring back the state that a ban or a weight gave. A threshold cannot
   * return without a new version of its key, since other keys only raise it.
   */
  private boolean isNodeReplacedAfter(String nodeId, long ledgerIndex) {
    return source
        .listSettingsAfter(new ValueKey(ProposalType.MEMBERSHIP_CHANGE, nodeId), ledgerIndex)
        .stream()
        .filter(setting -> SnapshotSettings.addsOrRemovesNode(setting.value()))
        .anyMatch(epochStart.get().isApplied);
  }

  private EpochStart findEpochStart(long timeMs) {
    long trustedNumber = source.getTrustedEpochNumber();
    long high = source.getCurrentEpochNumber();
    long low = timeMs == Long.MAX_VALUE ? high : trustedNumber;
    while (low < high) {
      long middle = (low + high) / 2;
      if (source.getClosingHeader(middle).timestampMs() <= timeMs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    Snapshot snapshot = source.getEpoch(low).snapshot();
    if (low == 0) {
      return new EpochStart(snapshot, _ -> false);
    }
    if (low > trustedNumber) {
      long ledgerSize = source.getClosingHeader(low - 1).ledgerSize();
      return new EpochStart(snapshot, setting -> setting.ledgerIndex() < ledgerSize);
    }
    checkArgument(
        timeMs == Long.MAX_VALUE,
        "no verdict: only retired keys tell whether the trusted epoch %s had begun at that time; verify it from the genesis",
        trustedNumber);
    return new EpochStart(snapshot, setting -> isAppliedAt(source.getHeader(), setting));
  }

  /**
   * The block after a passed change is a boundary. So under a {@code header} that closes no epoch,
   * only a change of that block itself is pending. Consecutive blocks can have one time.
   */
  private static boolean isAppliedAt(BlockHeader header, DecidedSetting setting) {
    if (setting.ledgerIndex() >= header.ledgerSize()) {
      return false;
    }
    checkArgument(
        setting.changedMs() < header.timestampMs(),
        "no verdict: only retired keys tell whether entry %s precedes the trusted epoch %s; verify it from the genesis, or read again",
        setting.ledgerIndex(),
        header.epoch());
    return true;
  }
}
