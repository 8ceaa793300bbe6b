package coop.cirrane.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.api.Provenance;
import coop.cirrane.core.api.TimeRange;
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
    addHeadTime(report.put("height", provenance.height()), provenance.headTimeMs());
    String unproved = provenance.unproved();
    return unproved == null
        ? report.put("proved", true)
        : addUnproved(report, unproved, provenance.reportedBy());
  }

  /** Adds the time of the head at which {@code report} holds, and its age. */
  @CanIgnoreReturnValue
  public static ObjectNode addHeadTime(ObjectNode report, long headTimeMs) {
    return report
        .put("head_time", Times.formatTime(headTimeMs))
        .put("head_age_ms", System.currentTimeMillis() - headTimeMs);
  }

  /**
   * Like {@link #addFields(ObjectNode)}, and says whether a bounded period can get more entries.
   */
  @CanIgnoreReturnValue
  public ObjectNode addFields(ObjectNode report, TimeRange period) {
    return addFields(combined == null ? report : addPeriod(report, period, combined.headTimeMs()));
  }

  /** Says whether a bounded {@code period} has ended at {@code headTimeMs}. */
  public static ObjectNode addPeriod(ObjectNode report, TimeRange period, long headTimeMs) {
    return period.untilMs() == Long.MAX_VALUE
        ? report
        : report.put("period_complete", headTimeMs >= period.untilMs());
  }

  /** Says on stderr that the period can get more entries, if it can. */
  public void printIncompletePeriod(Output output, TimeRange period) {
    if (combined != null
        && period.untilMs() != Long.MAX_VALUE
        && combined.headTimeMs() < period.untilMs()) {
      output.printProgress(
          "cirrane: the period has not ended; the result covers it up to "
              + Times.formatTime(combined.headTimeMs()));
    }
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
