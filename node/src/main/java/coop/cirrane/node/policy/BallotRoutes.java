package coop.cirrane.node.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import coop.cirrane.consensus.Replica;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.OpenPosition;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.api.ApiRequest;
import coop.cirrane.node.api.ApiResponse;
import coop.cirrane.node.api.ReplicaGateway;
import coop.cirrane.node.api.Router;
import coop.cirrane.node.api.ScheduleReader;
import coop.cirrane.node.policy.ManualVoting.Result;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.PolicyJson;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** The operator's HTTP routes for manual voting. */
public record BallotRoutes(
    String nodeId,
    PolicyEngine engine,
    ReplicaGateway gateway,
    DecidedProposals decidedProposals,
    LedgerArchive archive) {
  public static final String PATH = "/v1/operator/ballots";

  public void register(Router router) {
    router.addOperatorRoute("GET", PATH, this::listAwaiting, "after", "offset", "limit");
    router.addOperatorRoute("POST", PATH, this::castVotes);
  }

  private ApiResponse listAwaiting(ApiRequest request) throws InterruptedException {
    BallotCursor after =
        request.findText("after").map(BallotCursor::parse).orElse(BallotCursor.START);
    int offset = (int) request.getInteger("offset", 0, Integer.MAX_VALUE, 0);
    int limit = (int) request.getInteger("limit", 1, ApiLimits.MAX_PAGE_SIZE, 100);
    awaitPolicy();
    ManualVoting voting = engine.getManualVoting();
    ManualVoting.Page page = voting.selectPage(after, offset, limit).join();
    ScheduleReader schedules = new ScheduleReader(archive, gateway.readPresentTime());
    return gateway.runQuery(
        request,
        () -> {
          ManualVoting.Listing listing =
              voting.describePage(page, ballot -> addCancelledValues(ballot, schedules));
          PolicyStatus status = engine.getStatus();
          ObjectNode response = createResponse().put("awaiting_count", page.count());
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

  /** Waits until the policy has been told of every open proposal that a client has seen. */
  private void awaitPolicy() {
    gateway.awaitBarrier();
    if (gateway.readState(LedgerState::hasQueuedWork)) {
      throw new ApiException(ErrorCode.UNAVAILABLE, "an epoch change is in progress");
    }
    if (gateway.call(Replica::hasUnaskedFinalBatches).join()) {
      throw new ApiException(ErrorCode.UNAVAILABLE, "the node is still reading the open proposals");
    }
  }

  private ApiResponse castVotes(ApiRequest request) throws InterruptedException {
    JsonNode body = request.parseBody(JsonNode.class);
    PolicyJson.checkFields("the body", body, List.of("vote", "proposal_ids"));
    Choice choice =
        Action.parse("vote", PolicyJson.getText(body, "vote"), Action.ABSTAIN).toChoice();
    JsonNode ids = body.path("proposal_ids");
    checkArgument(
        ids.isArray() && !ids.isEmpty() && ids.size() <= ApiLimits.MAX_ITEMS_PER_REQUEST,
        "proposal_ids must be an array of 1 to %s IDs",
        ApiLimits.MAX_ITEMS_PER_REQUEST);
    List<Digest> proposalIds =
        ids.valueStream()
            .map(id -> Digest.parseHex("a proposal ID", id.asText()))
            .distinct()
            .toList();
    awaitPolicy();
    RecordedChoices recorded = gateway.readState(state -> new RecordedChoices(state, proposalIds));
    Map<Digest, Optional<OpenPosition>> positions = recorded.getPositions();
    if (positions.containsValue(Optional.empty())) {
      gateway.awaitBarrier(); // The state can hold an outcome that no stored head covers yet.
    }
    Map<Digest, Result> results = new HashMap<>();
    Map<Digest, Choice> recordedChoices = new HashMap<>();
    List<ManualVoting.Target> targets =
        gateway.runQuery(
            request,
            () -> {
              recordedChoices.putAll(recorded.readChoices(archive, nodeId));
              return findTargets(positions, choice, id -> results.put(id, Result.UNAVAILABLE));
            });
    results.putAll(engine.getManualVoting().castVotes(targets, gateway.readPresentTime()).join());
    ObjectNode response = createResponse();
    ArrayNode rows = response.putArray("results");
    for (Digest proposalId : proposalIds) {
      rows.addObject()
          .put("proposal_id", proposalId.toHex())
          .put("result", Json.toName(results.getOrDefault(proposalId, Result.NOT_AWAITING)))
          .put(
              "recorded_choice",
              Optional.ofNullable(recordedChoices.get(proposalId)).map(Json::toName).orElse(null));
    }
    return ApiResponse.createJson(response);
  }

  private List<ManualVoting.Target> findTargets(
      Map<Digest, Optional<OpenPosition>> positions,
      Choice choice,
      Consumer<Digest> onUnavailable) {
    List<ManualVoting.Target> targets =
        engine
            .getManualVoting()
            .createOpenTargets(
                positions.values().stream().flatMap(Optional::stream).toList(), choice);
    for (Digest id : Maps.filterValues(positions, Optional::isEmpty).keySet()) {
      try {
        decidedProposals
            .find(id)
            .ifPresent(
                decision -> targets.add(ManualVoting.createLateTarget(id, decision, choice)));
      } catch (HistoryUnavailableException e) {
        onUnavailable.accept(id);
      }
    }
    return targets;
  }

  private ObjectNode createResponse() {
    return Json.MAPPER.createObjectNode().put("node_id", nodeId);
  }
}
