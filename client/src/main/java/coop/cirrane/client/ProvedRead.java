package coop.cirrane.client;

import coop.cirrane.core.block.Head;
import coop.cirrane.core.reads.SavedRead;
import java.util.Optional;

/**
 * An answer that one node has proved under {@code head}.
 *
 * @param saved its proofs for an offline verifier, if the call asked to keep them
 */
public record ProvedRead<T>(T answer, Head head, Optional<SavedRead> saved) {}
