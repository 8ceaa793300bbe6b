package coop.cirrane.core.api;

import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.epoch.Snapshot;
import java.util.List;

/** A snapshot with the transitions that lead to it. */
public record EpochResponse(
    long commitQuorum, long totalWeight, Snapshot snapshot, List<EpochTransition> transitions) {}
