package coop.cirrane.core.proposal;

import org.jspecify.annotations.Nullable;

/**
 * One change of a proposal. {@link Proposal} checks the limits of the components.
 *
 * @param value JSON text
 * @param expectedVersion the version that the key must have for the proposal to pass, or {@link
 *     Proposal#ANY_VERSION}; a key that was never set has version 0
 */
public record KeyChange(String type, String key, String value, long expectedVersion) {
  public KeyChange(String type, String key, String value) {
    this(type, key, value, Proposal.ANY_VERSION);
  }

  public KeyChange withExpectedVersion(long version) {
    return new KeyChange(type, key, value, version);
  }

  /** A null argument matches everything. */
  public boolean matches(@Nullable String expectedType, @Nullable String expectedKey) {
    return (expectedType == null || expectedType.equals(type))
        && (expectedKey == null || expectedKey.equals(key));
  }
}
