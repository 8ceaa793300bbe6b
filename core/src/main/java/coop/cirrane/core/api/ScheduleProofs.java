package coop.cirrane.core.api;

import coop.cirrane.core.values.ValueProof;
import java.util.List;

/** The proofs for the first keys of a request, under one head. Only the first has transitions. */
public record ScheduleProofs(List<ValueProof> proofs) {}
