package coop.cirrane.node.api;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.reads.DecidedSetting;
import coop.cirrane.core.reads.GovernanceSource;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.table.KeyValue;
import java.util.ArrayList;
import java.util.List;

/** The epochs and memberships of a node's archive, up to the epoch {@code currentEpochNumber}. */
record GovernedSettings(LedgerArchive archive, long currentEpochNumber)
    implements GovernanceSource {
  @Override
  public long getCurrentEpochNumber() {
    return currentEpochNumber;
  }

  @Override
  public Epoch getEpoch(long number) {
    return archive
        .findEpoch(number)
        .orElseThrow(
            () -> new HistoryUnavailableException("epoch " + number + " is just starting"));
  }

  @Override
  public BlockHeader getClosingHeader(long epochNumber) {
    return archive.readTransitions(epochNumber, epochNumber + 1).getFirst().closingHead().header();
  }

  @Override
  public List<DecidedSetting> listSettingsAfter(ValueKey key, long afterIndex) {
    List<DecidedSetting> values = new ArrayList<>();
    KeyValue change = archive.findLatestValue(key.type(), key.key()).orElse(null);
    while (change != null && change.ledgerIndex() > afterIndex) {
      values.add(new DecidedSetting(change.value(), change.ledgerIndex(), change.changedMs()));
      change =
          archive.findValueAtSize(key.type(), key.key(), change, change.ledgerIndex()).orElse(null);
    }
    return values;
  }
}
