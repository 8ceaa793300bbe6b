package coop.cirrane.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.node.policy.BallotCursor;
import java.util.List;

/** Checks a node's list of awaiting ballots. A vote names an ID, so the content must hash to it. */
final class AwaitingBallots {
  private static final ImmutableList<String> CHANGE_FIELDS =
      ImmutableList.of("type", "key", "value", "expected_version");

  /** The command adds these itself, as it does names with a space. */
  private static final ImmutableList<String> RESERVED_FIELDS =
      ImmutableList.of("deadline", "effective", "node_ids", "warning", "conflict");

  private AwaitingBallots() {}

  /**
   * Throws {@link IllegalArgumentException}, or returns {@code answer} without the fields that only
   * this check needs.
   */
  static JsonNode verifyListing(JsonNode answer) {
    checkArgument(answer.isObject(), "the answer is not an object");
    if (answer.has("next_cursor")) {
      var _ = BallotCursor.parse(answer.path("next_cursor").asText());
    }
    for (JsonNode item : answer.path("ballots")) {
      checkArgument(item.isObject(), "a ballot is not an object");
      var _ = BallotCursor.parse(item.path("cursor").asText());
      ObjectNode ballot = (ObjectNode) item;
      String proposalId = ballot.path("proposal_id").asText();
      checkArgument(
          parseProposal(ballot).computeId().toHex().equals(proposalId)
              && ballot
                  .propertyStream()
                  .allMatch(
                      field ->
                          field.getKey().matches("[a-z_]+")
                              && !RESERVED_FIELDS.contains(field.getKey())),
          "the listed content is not that of proposal %s",
          proposalId);
      ballot.remove(List.of("member_key", "nonce"));
    }
    return answer;
  }

  private static Proposal parseProposal(ObjectNode ballot) {
    ObjectNode document =
        ballot.deepCopy().retain("member_key", "nonce", "deadline_ms", "effective_ms", "rationale");
    document.set("member_id", ballot.get("proposer"));
    document.setAll(ballot.deepCopy().retain(CHANGE_FIELDS));
    checkArgument(
        !ballot.has("changes") || CHANGE_FIELDS.stream().noneMatch(ballot::has),
        "a ballot has both changes and the fields of one change");
    for (JsonNode change : ballot.path("changes")) {
      checkArgument(change.isObject(), "a change is not an object");
      document
          .withArrayProperty("changes")
          .add(((ObjectNode) change).deepCopy().retain(CHANGE_FIELDS));
    }
    return Json.parse(Json.toBytes(document), Proposal.class);
  }
}
