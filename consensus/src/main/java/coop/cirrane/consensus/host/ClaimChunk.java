package coop.cirrane.consensus.host;

/**
 * One write to the log of held claims.
 *
 * @param startsGeneration whether the host first drops the older of its two generations
 * @param needsSync whether the host then syncs both generations
 */
@SuppressWarnings("ArrayRecordComponent") // It is only passed on, never compared.
public record ClaimChunk(byte[] bytes, boolean startsGeneration, boolean needsSync) {}
