package coop.cirrane.core.api;

import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import java.util.List;

/** A head that a response is proved against. It need not be the newest head. */
public record HeadProof(Head head, List<EpochTransition> transitions) {}
