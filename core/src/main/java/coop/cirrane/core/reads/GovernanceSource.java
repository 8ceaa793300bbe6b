package coop.cirrane.core.reads;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.values.ValueKey;
import java.util.List;

/** The epochs and memberships that decide whether a governance key is in force. */
public interface GovernanceSource {
  /** Returns the epoch of the next block. */
  long getCurrentEpochNumber();

  Epoch getEpoch(long number);

  /** Returns the header that closes an epoch before the current one. */
  BlockHeader getClosingHeader(long epochNumber);

  /** Returns the values that a key got in the entries after {@code afterIndex}, latest first. */
  List<DecidedSetting> listSettingsAfter(ValueKey key, long afterIndex);

  /** Returns the first epoch whose keys are trusted. */
  default long getTrustedEpochNumber() {
    return 0;
  }

  /** Returns the header of the read. Only a source with a trusted epoch above 0 needs one. */
  default BlockHeader getHeader() {
    throw new UnsupportedOperationException("this source trusts every epoch");
  }
}
