package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.recovery.RecoveryStatus;
import coop.cirrane.core.json.Json;
import java.util.Optional;

/** Shows what a recovering node waits for, and takes the operator's consent to end the wait. */
public final class RecoveryRoutes {
  public static final String PATH = "/v1/operator/recovery";

  private final String nodeId;
  private final ReplicaGateway gateway;

  RecoveryRoutes(String nodeId, ReplicaGateway gateway) {
    this.nodeId = nodeId;
    this.gateway = gateway;
  }

  void register(Router router) {
    router.addOperatorRoute("GET", PATH, _ -> describeRecovery());
    router.addOperatorRoute("POST", PATH, this::takeConsent);
  }

  private ApiResponse describeRecovery() {
    Optional<RecoveryStatus> status = gateway.call(Replica::findRecoveryStatus).join();
    ObjectNode response =
        Json.MAPPER
            .createObjectNode()
            .put("node_id", nodeId)
            .put("is_recovering", status.isPresent());
    status.ifPresent(found -> addStatus(response, found));
    return ApiResponse.createJson(response);
  }

  private static void addStatus(ObjectNode response, RecoveryStatus status) {
    response
        .put("description", status.description())
        .put("has_journal", status.hasJournal())
        .put("is_forced", status.isForced())
        .put("total_weight", status.totalWeight())
        .put("commit_quorum_weight", status.commitQuorumWeight())
        .put("ready_weight", status.readyWeight())
        .put("lost_journal_weight", status.lostJournalWeight())
        .put("silent_weight", status.silentWeight());
    if (status.maxToleratedPercent() >= 0) {
      response.put("max_tolerated_percent", status.maxToleratedPercent());
    }
  }

  private ApiResponse takeConsent(ApiRequest request) {
    JsonNode body = request.parseBody(JsonNode.class);
    JsonNode percent = body.path("tolerated_percent");
    boolean isNewLedger = body.path("new_ledger").equals(BooleanNode.TRUE);
    checkArgument(
        (percent.isInt() || isNewLedger) && body.size() == 1,
        "the body must have one field: the integer tolerated_percent, or new_ledger set to true");
    Optional<String> refusal =
        gateway
            .call(
                replica ->
                    isNewLedger
                        ? replica.allowFirstStart()
                        : replica.forceRecovery(percent.intValue()))
            .join();
    if (refusal.isPresent()) {
      throw new IllegalArgumentException(refusal.get());
    }
    return describeRecovery();
  }
}
