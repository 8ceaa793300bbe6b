package coop.cirrane.node.policy;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.consensus.Replica;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.api.ApiRequest;
import coop.cirrane.node.api.ApiResponse;
import coop.cirrane.node.api.PresentTime;
import coop.cirrane.node.api.QueryRunner;
import coop.cirrane.node.api.ReplicaGateway;
import coop.cirrane.node.api.Router;
import coop.cirrane.node.api.ScheduleReader;
import coop.cirrane.node.policy.ManualVoting.Result;
import coop.cirrane.node.policy.VoteTargets.Target;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.PolicyJson;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** The operator's HTTP routes for manual voting. */
public record BallotRoutes(
    String nodeId, PolicyEngine engine, ReplicaGateway gateway, LedgerArchive archive) {
  public static final String PATH = "/v1/operator/ballots";
  public static final String RELEASE_PATH = PATH + "/release";

  public void register(Router router) {
    router.addOperatorRoute("GET", PATH, this::listAwaiting, "after", "offset", "limit", "type");
    router.addOperatorRoute("POST", PATH, this::castVotes);
    router.addOperatorRoute("POST", RELEASE_PATH, this::releaseHolds);
  }

  private ApiResponse listAwaiting(ApiRequest request) throws InterruptedException {
    BallotCursor after =
        request.findText("after").map(BallotCursor::parse).orElse(BallotCursor.START);
    int offset = (int) request.getInteger("offset", 0, Integer.MAX_VALUE, 0);
    int limit = (int) request.getInteger("limit", 1, ApiLimits.MAX_PAGE_SIZE, 100);
    Optional<String> type = request.findText("type");
    awaitOpenPages();
    type.ifPresent(name -> engine.replica.getEpoch().getType(name));
    ManualVoting voting = engine.getManualVoting();
    ManualVoting.Selection page = voting.selectPage(after, offset, limit, type).join();
    PresentTime present = gateway.readPresentTime();
    return gateway.runQuery(
        request,
        () -> {
          ManualVoting.Listing listing;
          try (ScheduleReader schedules = new ScheduleReader(archive, present)) {
            listing = voting.describePage(page, ballot -> addCancelledValues(ballot, schedules));
          }
          PolicyStatus status = engine.getStatus();
          ObjectNode response = createResponse().put("awaiting_count", page.count());
          Optional.ofNullable(status.policyHash())
              .ifPresent(hash -> response.put("policy_hash", hash.toHex()));
          Optional.ofNullable(status.policyError())
              .ifPresent(error -> response.put("policy_error", error));
          Optional.ofNullable(status.ruleError())
              .ifPresent(error -> response.put("rule_error", error));
          Optional.ofNullable(status.webhookError())
              .ifPresent(error -> response.put("webhook_error", error));
          listing.next().ifPresent(cursor -> response.put("next_cursor", cursor.toString()));
          response.putArray("ballots").addAll(listing.ballots());
          return ApiResponse.createJson(response);
        });
  }

  /** Adds to each change the scheduled values that it would keep from ever being in force. */
  private static void addCancelledValues(ObjectNode ballot, ScheduleReader schedules) {
    OptionalLong effectiveMs =
        ballot.has("effective_ms")
            ? OptionalLong.of(ballot.get("effective_ms").longValue())
            : OptionalLong.empty();
    for (JsonNode node : ballot.has("changes") ? ballot.get("changes") : List.of(ballot)) {
      if (node instanceof ObjectNode change && change.has("current_effective_ms")) {
        KeySchedule cancelled =
            schedules
                .readSchedule(change.get("type").asText(), change.get("key").asText())
                .selectCancelled(effectiveMs);
        if (!cancelled.versions().isEmpty()) {
          change.set("cancels", Json.MAPPER.valueToTree(cancelled.versions()));
        }
        if (!cancelled.isComplete()) {
          change.put("may_cancel_others", true);
        }
      }
    }
  }

  private ApiResponse castVotes(ApiRequest request) throws InterruptedException {
    JsonNode body = request.parseBody(JsonNode.class);
    PolicyJson.checkFields("the body", body, List.of("vote", "proposal_ids"));
    Choice choice =
        Action.parse("vote", PolicyJson.getText(body, "vote"), Action.ABSTAIN).toChoice();
    List<Digest> proposalIds = parseIds(body.path("proposal_ids"));
    List<Target> targets = findTargets(request, proposalIds, choice);
    Map<Digest, Result> results =
        engine
            .getManualVoting()
            .castVotes(targets, choice, ManualVoting.Authority.OPERATOR, gateway.readPresentTime())
            .join();
    ObjectNode response = createResponse();
    ArrayNode rows = response.putArray("results");
    for (Target target : targets) {
      Choice recorded = target.recordedChoice();
      rows.addObject()
          .put("proposal_id", target.proposalId().toHex())
          .put("result", Json.toName(requireNonNull(results.get(target.proposalId()))))
          .put("recorded_choice", recorded == Choice.BLANK ? null : Json.toName(recorded));
    }
    return ApiResponse.createJson(response);
  }

  private static List<Digest> parseIds(JsonNode ids) {
    checkArgument(
        ids.isArray() && !ids.isEmpty() && ids.size() <= ApiLimits.MAX_ITEMS_PER_REQUEST,
        "proposal_ids must be an array of 1 to %s IDs",
        ApiLimits.MAX_ITEMS_PER_REQUEST);
    return ids.valueStream()
        .map(id -> Digest.parseHex("a proposal ID", id.asText()))
        .distinct()
        .toList();
  }

  private ApiResponse releaseHolds(ApiRequest request) throws InterruptedException {
    JsonNode body = request.parseBody(JsonNode.class);
    PolicyJson.checkFields("the body", body, List.of("proposal_ids", "all"));
    checkArgument(
        body.size() == 1 && (body.has("proposal_ids") || body.path("all").booleanValue()),
        "the body must have either proposal_ids or \"all\": true");
    awaitOpenPages();
    ManualVoting voting = engine.getManualVoting();
    int count =
        body.has("all")
            ? voting.releaseOperatorHolds().join()
            : voting
                .releaseHolds(findTargets(request, parseIds(body.path("proposal_ids")), Choice.NO))
                .join()
                .size();
    return ApiResponse.createJson(createResponse().put("released_count", count));
  }

  private void awaitOpenPages() {
    new VoteGateway(engine, gateway).awaitLedger();
    if (gateway.call(Replica::hasUnvisitedOpenPages).join()) {
      throw new ApiException(ErrorCode.UNAVAILABLE, "the node is still reading the open proposals");
    }
  }

  private List<Target> findTargets(ApiRequest request, List<Digest> proposalIds, Choice choice)
      throws InterruptedException {
    return new VoteGateway(engine, gateway)
        .findTargets(proposalIds, choice, QueryRunner.forRequest(gateway, request));
  }

  private ObjectNode createResponse() {
    return Json.MAPPER.createObjectNode().put("node_id", nodeId);
  }
}
