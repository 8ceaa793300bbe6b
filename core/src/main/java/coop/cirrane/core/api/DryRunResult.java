package coop.cirrane.core.api;

import org.jspecify.annotations.Nullable;

/**
 * What a node expects of a proposal that it would accept. It is a forecast, and has no proof.
 *
 * @param currentValue null if the key was never set
 * @param supersededReason why an approval would have no effect now; null if it would have one
 */
public record DryRunResult(
    long epoch,
    long requiredWeight,
    long totalWeight,
    long currentVersion,
    @Nullable String currentValue,
    @Nullable String supersededReason) {}
