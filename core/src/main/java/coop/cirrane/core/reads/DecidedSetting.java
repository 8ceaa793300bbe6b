package coop.cirrane.core.reads;

import coop.cirrane.core.values.ValueAnswer.VersionedValue;

/**
 * The value that a passed entry gave a governance key.
 *
 * @param changedMs the time of that entry, or 0 for one of rules version 1
 */
public record DecidedSetting(String value, long ledgerIndex, long changedMs) {
  static DecidedSetting fromValue(VersionedValue value) {
    return new DecidedSetting(
        value.value(), value.version().ledgerIndex(), value.version().changedMs());
  }
}
