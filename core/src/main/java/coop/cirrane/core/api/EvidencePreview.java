package coop.cirrane.core.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node would submit for a {@link Request}. No signature covers {@code isBlameless}.
 *
 * @param evidence for two records, it names the current epoch
 * @param isBlameless whether it yields only conflict entries
 */
public record EvidencePreview(Evidence evidence, boolean isBlameless) {
  /** Either {@code evidence}, or two records that the node {@code nodeId} has signed. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Request(
      @Nullable Evidence evidence,
      @Nullable String nodeId,
      @Nullable EpochRecord first,
      @Nullable EpochRecord second) {
    public Request {
      checkArgument(
          Stream.of(nodeId, first, second).allMatch(field -> (field == null) == (evidence != null)),
          "expected either evidence, or node_id, first and second");
    }

    /** Returns whether {@code answer} holds the signatures of this request. */
    public boolean isAnsweredBy(Evidence answer) {
      if (!(answer instanceof Evidence.OfRecords pair)) {
        return answer.equals(evidence);
      }
      List<@Nullable EpochRecord> expected =
          evidence instanceof Evidence.OfRecords given
              ? Arrays.asList(given.first(), given.second())
              : Arrays.asList(first, second);
      return expected.containsAll(List.of(pair.first(), pair.second()));
    }

    public static Request forEvidence(Evidence evidence) {
      return new Request(evidence, null, null, null);
    }
  }
}
