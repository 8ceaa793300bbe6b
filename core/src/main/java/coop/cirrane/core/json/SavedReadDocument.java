package coop.cirrane.core.json;

import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.values.ValueProof;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The JSON fields of a {@code SavedRead}, whose package depends on this one. */
public record SavedReadDocument(
    Request request, List<ValueProof> proofs, List<EpochTransition> transitions) {

  /** The values of {@code request.kind}. */
  public enum Kind {
    VALUE,
    KEYS,
    HISTORY
  }

  /** The fields of {@code request}. */
  public record Request(
      Kind kind, @Nullable String type, String key, OptionalLong atMs, OptionalLong minTimeMs) {}
}
