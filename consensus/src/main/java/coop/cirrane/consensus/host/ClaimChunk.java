package coop.cirrane.consensus.host;

/** One append to the claim files. */
@SuppressWarnings("ArrayRecordComponent") // It is only passed on, never compared.
public record ClaimChunk(Target target, byte[] bytes) {
  /** The file that receives a chunk. */
  public enum Target {
    CURRENT_GENERATION,
    /** The host first drops the older of its two generations. */
    NEW_GENERATION,
    /** The file that {@link Host#replacePendingClaims} replaces. */
    PENDING
  }
}
