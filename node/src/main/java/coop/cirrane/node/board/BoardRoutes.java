package coop.cirrane.node.board;

import coop.cirrane.core.board.VoteInstruction;
import coop.cirrane.node.api.ApiRequest;
import coop.cirrane.node.api.ApiResponse;
import coop.cirrane.node.api.ReplicaGateway;
import coop.cirrane.node.api.Router;
import java.util.List;
import java.util.Map;

/** The HTTP routes for instructions. An officer's signature authorizes a submission. */
public record BoardRoutes(BoardService service, ReplicaGateway gateway) {
  public static final String SUBMIT_PATH = "/v1/instructions";
  public static final String LIST_PATH = "/v1/operator/instructions/";

  public void register(Router router) {
    router.addPublicRoute("POST", SUBMIT_PATH, this::submitInstructions);
    router.addPublicRoute("POST", SUBMIT_PATH + "/dry-run", this::checkInstructions);
    router.addOperatorRoute("GET", LIST_PATH + "{proposal_id}", this::listInstructions);
  }

  private ApiResponse submitInstructions(ApiRequest request) throws InterruptedException {
    return ApiResponse.createJson(service.submitInstructions(readInstructions(request)));
  }

  private ApiResponse checkInstructions(ApiRequest request) throws InterruptedException {
    service.checkInstructions(readInstructions(request));
    return ApiResponse.createJson(Map.of());
  }

  private List<VoteInstruction> readInstructions(ApiRequest request) throws InterruptedException {
    return gateway.runQuery(
        request,
        () -> {
          List<VoteInstruction> parsed =
              request.parseBody(VoteInstruction.Document.class).instructions();
          parsed.forEach(service::verifyInstruction);
          return parsed;
        });
  }

  private ApiResponse listInstructions(ApiRequest request) {
    return ApiResponse.createJson(
        Map.of("instructions", service.listInstructions(request.getDigest("proposal_id"))));
  }
}
