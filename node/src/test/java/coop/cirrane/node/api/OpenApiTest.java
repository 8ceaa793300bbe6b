package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.JsonSchemaFactory;
import com.networknt.schema.SpecVersion;
import coop.cirrane.client.MemberSigner;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.board.VoteInstruction;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.node.TestSupport;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the OpenAPI document against the routes and the answers of a running node. */
class OpenApiTest {
  private final Set<String> calledOperations = new TreeSet<>();
  private ApiCluster cluster;
  private JsonNode document;

  @Test
  void describesEveryRouteAndItsMessages(@TempDir Path directory) throws IOException {
    try (ApiCluster started = new ApiCluster(directory)) {
      cluster = started;
      document = Json.parse(cluster.get(0, "/v1/openapi.json").body(), JsonNode.class);
      Map<String, Boolean> documented = new TreeMap<>();
      document
          .get("paths")
          .forEachEntry(
              (path, operations) ->
                  operations.forEachEntry(
                      (method, operation) ->
                          documented.put(
                              method.toUpperCase(Locale.ROOT) + " " + path,
                              operation.has("security"))));
      assertFalse(documented.remove("GET " + ApiLimits.STREAM_PATH));
      // Only a mirror serves it.
      assertFalse(documented.remove("GET /v1/report"));
      Map<String, Boolean> served = new TreeMap<>();
      cluster.getNode(0).getApi().getRouter().getRoutes().stream()
          .filter(
              route -> route.template().startsWith("/v1/") || route.template().equals("/metrics"))
          .forEach(
              route -> served.put(route.method() + " " + route.template(), route.isOperatorOnly()));
      assertEquals(served, documented);
      cluster.getNode(0).getApi().getRouter().getRoutes().stream()
          .filter(route -> route.queryNames() != null)
          .forEach(this::assertQueryIsDocumented);
      callEveryOperation();
      assertEquals(documented.keySet(), calledOperations);
    }
  }

  private void assertQueryIsDocumented(Router.Route route) {
    assertEquals(
        route.queryNames().stream().sorted().toList(),
        document
            .path("paths")
            .path(route.template())
            .path(route.method().toLowerCase(Locale.ROOT))
            .path("parameters")
            .valueStream()
            .map(
                item ->
                    item.has("$ref") ? document.at(item.get("$ref").asText().substring(1)) : item)
            .filter(item -> item.path("in").asText().equals("query"))
            .map(item -> item.get("name").asText())
            .sorted()
            .toList(),
        route.template());
  }

  private void callEveryOperation() throws IOException {
    SignedProposal open = cluster.createProposal("open", "1");
    SignedProposal change =
        cluster.createProposal(
            cluster.getMemberKey(1), ProposalType.WEIGHT_CHANGE, "node-4", "11", 600_000);
    call(202, "/v1/evidence", cluster.createEvidence());
    call(200, "/v1/proposals/dry-run", change.proposal());
    call(200, "/v1/proposals?wait_ms=60000&known_epoch=0", change);
    TestSupport.waitUntil(
        "epoch 1 has started", () -> cluster.get(0, "/v1/epochs/1").statusCode() == 200);
    SignedProposal extended =
        MemberSigner.load(cluster.getGenesis(), cluster.getMemberKeyFile(0))
            .signProposal(
                List.of(
                    new KeyChange(ProposalType.DISPATCH_RULE, "a", "1", 0),
                    new KeyChange(ProposalType.DISPATCH_RULE, "b", "1")),
                "why",
                Instant.parse("2200-01-01T00:00:00Z"),
                Duration.ofMinutes(10));
    call(200, "/v1/proposals/dry-run", extended.proposal());
    call(200, "/v1/proposals?wait_ms=60000", extended);
    call(200, "/v1/schedules", List.of(Map.of("type", ProposalType.DISPATCH_RULE, "key", "a")));
    call(
        200,
        "/v1/proofs/schedules",
        List.of(Map.of("type", ProposalType.DISPATCH_RULE, "key", "a")));
    call(202, "/v1/proposals", open);
    call(
        202,
        "/v1/proposals/batch",
        List.of(cluster.createProposal("key", "1"), cluster.createProposal("key", "{")));
    call(400, "/v1/proposals", cluster.createProposal("key", "{"));
    TestSupport.waitUntil(
        "node-1 has voted",
        () ->
            cluster
                .get(0, "/v1/proposals/" + open.id() + "/tally")
                .body()
                .contains("\"yes_weight\":25"));
    for (String target :
        List.of(
            "/v1/proposals/open?from=0&limit=5&member_id=member-0&type=dispatch_rule&key=open",
            "/v1/proposals/" + open.id() + "/tally",
            "/v1/proposals/" + change.id() + "/tally",
            "/v1/proposals/" + change.id() + "/receipt?wait_ms=1",
            "/v1/notifications?after=0-0-0-0-0",
            "/v1/members/member-0/awaiting?order=deadline&type=dispatch_rule",
            "/v1/evidence",
            "/v1/head",
            "/v1/entries",
            "/v1/entries?kind=decision&outcome=expired",
            "/v1/entries?before=99&since_ms=1&until_ms=9000000000000&ballots=true",
            "/v1/entries?id_prefix=" + extended.id().toHex().substring(0, 12),
            "/v1/keys?prefix=&contains=&limit=2",
            "/v1/keys?type=weight_change&from=weight_change%20a",
            "/v1/values?type=dispatch_rule&key=b&at_ms=9000000000000",
            "/v1/history?type=dispatch_rule&key=b&before=99&limit=5",
            "/v1/head?max_age_ms=60000&allow_stale=false",
            "/v1/proofs/value?type=dispatch_rule&key=b&time_ms=9000000000000",
            "/v1/proofs/keys?type=dispatch_rule&prefix=&schedules=true&limit=2",
            "/v1/proofs/history?type=dispatch_rule&key=b&allow_stale=true",
            "/v1/events?from=0",
            "/v1/values?type=weight_change&key=node-4",
            "/v1/proofs/inclusion?index=0&size=2",
            "/v1/proofs/consistency?old_size=1&new_size=2",
            "/v1/proofs/header?index=0&size=1",
            "/v1/epochs/current",
            "/v1/blocks?from_height=1",
            "/v1/genesis",
            "/v1/status",
            "/v1/version",
            "/v1/quotas",
            "/v1/diagnostics",
            "/v1/health",
            "/v1/ready",
            "/v1/openapi.json",
            "/metrics",
            "/v1/operator/ballots?offset=0")) {
      call(200, target, null);
    }
    call(404, "/v1/epochs/5", null);
    call(404, "/v1/epochs/0/nullifications/999999", null);
    call(200, "/v1/evidence/preview", Map.of("evidence", cluster.createEvidence()));
    call(
        200,
        "/v1/evidence/"
            + Json.MAPPER
                .readTree(cluster.get(0, "/v1/evidence").body())
                .at("/entries/0/entry/index")
            + "/proof?known_epoch=1",
        null);
    call(200, "/v1/operator/recovery", null);
    call(200, "/v1/operator/ballots/release", Map.of("proposal_ids", List.of(change.id())));
    call(
        200,
        "/v1/operator/policy/diff",
        Map.of("policy", "version: 2", "from", 0, "recent_count", 9));
    call(200, "/v1/operator/instructions/" + open.id(), null);
    VoteInstruction instruction =
        VoteInstruction.sign(
            cluster.getGenesis().ledgerId(),
            "member-0",
            open.id(),
            Choice.NO,
            "why",
            "ann",
            cluster.getMemberKey(0).toPrivateKey());
    call(403, "/v1/instructions", new VoteInstruction.Document(1, List.of(instruction)));
    call(403, "/v1/instructions/dry-run", new VoteInstruction.Document(1, List.of(instruction)));
    call(400, "/v1/operator/recovery", Map.of("tolerated_percent", 10));
    call(
        200, "/v1/operator/ballots", Map.of("vote", "abstain", "proposal_ids", List.of(open.id())));
    call(
        202,
        "/v1/withdrawals",
        Withdrawal.sign(
            cluster.getGenesis().ledgerId(), open.id(), cluster.getMemberKey(0).toPrivateKey()));
  }

  private void call(int expectedStatus, String target, Object body) throws IOException {
    String method = body == null ? "GET" : "POST";
    QueryStringDecoder decoder = new QueryStringDecoder(target);
    String template =
        cluster.getNode(0).getApi().getRouter().match(method, decoder.rawPath()).route().template();
    calledOperations.add(method + " " + template);
    JsonNode operation = document.get("paths").get(template).get(method.toLowerCase(Locale.ROOT));
    List<String> parameterNames =
        operation
            .path("parameters")
            .valueStream()
            .map(parameter -> resolveReference(parameter).get("name").asText())
            .toList();
    assertTrue(parameterNames.containsAll(decoder.parameters().keySet()), target);
    HttpRequest.Builder request =
        cluster
            .startRequest(0, target)
            .header("Authorization", "Bearer " + cluster.readOperatorToken(0));
    if (body != null) {
      assertValid(
          operation.at("/requestBody/content/application~1json/schema"),
          Json.toBytes(body),
          target);
      request.POST(HttpRequest.BodyPublishers.ofByteArray(Json.toBytes(body)));
    }
    HttpResponse<InputStream> response =
        cluster.send(request, HttpResponse.BodyHandlers.ofInputStream());
    try (InputStream input = response.body()) {
      assertEquals(expectedStatus, response.statusCode(), target);
      String contentType =
          response.headers().firstValue("content-type").orElseThrow().split(";")[0];
      JsonNode content =
          resolveReference(
                  operation
                      .get("responses")
                      .get(expectedStatus < 400 ? Integer.toString(expectedStatus) : "default"))
              .get("content")
              .get(contentType);
      assertNotNull(content, target);
      if (content.has("schema")) {
        assertValid(content.get("schema"), input.readAllBytes(), target);
      }
    }
  }

  private JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? document.at(node.get("$ref").asText().substring(1)) : node;
  }

  private void assertValid(JsonNode schema, byte[] json, String target) {
    ObjectNode root = schema.<ObjectNode>deepCopy().set("components", document.get("components"));
    assertEquals(
        Set.of(),
        JsonSchemaFactory.getInstance(SpecVersion.VersionFlag.V202012)
            .getSchema(root)
            .validate(Json.parse(json, JsonNode.class)),
        target);
  }
}
