package coop.cirrane.consensus.read;

/**
 * The end of a read barrier. If it is complete, the store's latest head covers every commit that
 * any client saw before the barrier was requested.
 */
public record BarrierResult(boolean isComplete, Reachability reachability) {}
