package coop.cirrane.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.api.Provenance;
import java.net.URI;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Collects how far the answers of one command are proved, for its output. */
public final class Provenances {
  private @Nullable Provenance combined;

  public void addAnswer(@Nullable Provenance provenance) {
    if (provenance != null) {
      combined = combined == null ? provenance : combined.combineWith(provenance);
    }
  }

  public boolean isProved() {
    return combined != null && combined.isProved();
  }

  /** Adds nothing if there was no answer. */
  @CanIgnoreReturnValue
  public ObjectNode addFields(ObjectNode report) {
    return combined == null ? report : addFields(report, combined);
  }

  @CanIgnoreReturnValue
  public static ObjectNode addFields(ObjectNode report, Provenance provenance) {
    report.put("height", provenance.height());
    String unproved = provenance.unproved();
    return unproved == null
        ? report.put("proved", true)
        : addUnproved(report, unproved, provenance.reportedBy());
  }

  /** Says that {@code unproved} rests on the reports of {@code nodeUrls}. */
  @CanIgnoreReturnValue
  public static ObjectNode addUnproved(
      ObjectNode report, String unproved, Collection<URI> nodeUrls) {
    ArrayNode nodes = report.put("proved", false).put("unproved", unproved).putArray("reported_by");
    nodeUrls.forEach(node -> nodes.add(node.toString()));
    return report;
  }

  /** Says on stderr what is only reported, for an output format without fields for it. */
  public void printUnproved(Output output) {
    if (combined != null && !combined.isProved()) {
      output.printProgress(
          "cirrane: not proved, only reported by "
              + combined.reportedBy()
              + ": "
              + combined.unproved());
    }
  }
}
