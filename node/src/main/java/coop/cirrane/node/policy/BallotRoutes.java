package coop.cirrane.node.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.api.ApiRequest;
import coop.cirrane.node.api.ApiResponse;
import coop.cirrane.node.api.ReplicaGateway;
import coop.cirrane.node.api.Router;
import coop.cirrane.node.policy.ManualVoting.Result;
import java.util.List;

/** The operator's HTTP routes for manual voting. */
public record BallotRoutes(
    String nodeId, PolicyEngine engine, ReplicaGateway gateway, LedgerArchive archive) {
  public static final String PATH = "/v1/operator/ballots";

  public void register(Router router) {
    router.addOperatorRoute("GET", PATH, this::listAwaiting);
    router.addOperatorRoute("POST", PATH, this::castVotes);
  }

  private ApiResponse listAwaiting(ApiRequest request) {
    int offset = (int) request.getInteger("offset", 0, Integer.MAX_VALUE, 0);
    int limit = (int) request.getInteger("limit", 1, ApiLimits.MAX_PAGE_SIZE, 100);
    gateway.awaitBarrier();
    ManualVoting.Listing listing = engine.getManualVoting().listAwaiting(offset, limit).join();
    ObjectNode response = createResponse().put("awaiting_count", listing.count());
    engine.findPolicyError().ifPresent(error -> response.put("policy_error", error));
    engine.findWebhookError().ifPresent(error -> response.put("webhook_error", error));
    response.putArray("ballots").addAll(listing.ballots());
    return ApiResponse.createJson(response);
  }

  private ApiResponse castVotes(ApiRequest request) {
    JsonNode body = request.parseBody(JsonNode.class);
    PolicyJson.checkFields("the body", body, List.of("vote", "proposal_ids"));
    Action vote = Action.parse("vote", PolicyJson.getText(body, "vote"), Action.ABSTAIN);
    JsonNode ids = body.path("proposal_ids");
    checkArgument(
        ids.isArray() && !ids.isEmpty() && ids.size() <= ApiLimits.MAX_ITEMS_PER_REQUEST,
        "proposal_ids must be an array of 1 to %s IDs",
        ApiLimits.MAX_ITEMS_PER_REQUEST);
    List<Digest> proposalIds =
        ids.valueStream().map(id -> Digest.parseHex("a proposal ID", id.asText())).toList();
    gateway.awaitBarrier();
    ObjectNode response = createResponse();
    ArrayNode results = response.putArray("results");
    engine
        .getManualVoting()
        .castVotes(proposalIds, vote.toChoice())
        .join()
        .forEach(
            (proposalId, result) -> {
              boolean isDecided =
                  result == Result.NOT_AWAITING
                      && archive.findDecisionIndex(proposalId).isPresent();
              results
                  .addObject()
                  .put("proposal_id", proposalId.toHex())
                  .put("result", Json.toName(isDecided ? Result.DECIDED : result));
            });
    return ApiResponse.createJson(response);
  }

  private ObjectNode createResponse() {
    return Json.MAPPER.createObjectNode().put("node_id", nodeId);
  }
}
