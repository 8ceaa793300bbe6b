package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.MemberKey;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryParametersTest {
  private static ApiCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ApiCluster(directory);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** Checks the status before it reads the body, which has no end in an event stream. */
  private static void assertRefusal(String method, String target, String expectedText)
      throws IOException {
    HttpResponse<InputStream> response =
        cluster.send(
            cluster
                .startRequest(0, target)
                .header("Authorization", "Bearer " + cluster.readOperatorToken(0))
                .method(method, HttpRequest.BodyPublishers.noBody()),
            HttpResponse.BodyHandlers.ofInputStream());
    try (InputStream body = response.body()) {
      assertEquals(400, response.statusCode(), target);
      String text = new String(body.readAllBytes(), StandardCharsets.UTF_8);
      assertTrue(text.contains(expectedText), target + ": " + text);
    }
  }

  private static void commitProposal(String type, String key, String value) {
    cluster
        .createClient(cluster.getUrl(0))
        .propose(
            cluster.createProposal(cluster.getMemberKey(0), type, key, value, 600_000),
            ApiCluster.TIMEOUT)
        .join();
  }

  private static void commitMembershipChange(String value, int nextEpoch) {
    commitProposal(ProposalType.MEMBERSHIP_CHANGE, "former", value);
    TestSupport.waitUntil(
        "epoch " + nextEpoch + " has started",
        () -> cluster.get(0, "/v1/epochs/" + nextEpoch).statusCode() == 200);
  }

  @Test
  void everyRouteRefusesAnUnknownOrRepeatedParameter() throws IOException {
    for (Router.Route route : cluster.getNode(0).getApi().getRouter().getRoutes()) {
      if (route.template().matches("/v1/.*|/metrics")) {
        String path =
            route
                .template()
                .replace("{proposal_id}", Digest.ZERO.toHex())
                .replaceAll("\\{\\w+}", "0");
        assertRefusal(route.method(), path + "?member=south", "unknown parameter \\\"member\\\"");
        assertRefusal(route.method(), path + "?known_epoch=0&known_epoch=0", "more than once");
      }
    }
    assertRefusal("GET", "/v1/stream?member=south", "unknown parameter");
    assertRefusal("GET", "/v1/epochs/0?epoch=1", "unknown parameter");
    assertRefusal("GET", "/v1/evidence?member_id=member-0", "unknown parameter");
    assertEquals(200, cluster.get(0, "/explorer/?utm_source=mail").statusCode());
  }

  @ParameterizedTest
  @CsvSource({"entries", "events", "proposals/open"})
  void aFilterRefusesAnUnknownMemberOrType(String route) throws IOException {
    assertRefusal("GET", "/v1/" + route + "?member_id=south", "unknown_member");
    assertRefusal("GET", "/v1/" + route + "?member_id=", "unknown_member");
    assertRefusal("GET", "/v1/" + route + "?type=tariff", "unknown_type");
  }

  @Test
  void aFilterAcceptsARemovedMember() {
    commitMembershipChange(
        "{\"action\":\"add_member\",\"key\":\"%s\"}"
            .formatted(MemberKey.generate("former").toPrivateKey().getPublicKey().toHex()),
        1);
    commitMembershipChange("{\"action\":\"remove_member\"}", 2);
    for (String route : List.of("entries", "proposals/open")) {
      assertEquals(200, cluster.get(0, "/v1/" + route + "?member_id=former").statusCode());
    }
  }

  @Test
  void aSearchForAPartOfAKeyIgnoresCaseAndAccents() {
    commitProposal(ProposalType.DISPATCH_RULE, "zone/Z\u00fcrich", "1");
    var _ = cluster.post(0, "/v1/proposals", cluster.createProposal("open/Gene\u0300ve", "1"));
    TestSupport.waitUntil(
        "the proposal is open",
        () -> cluster.get(0, "/v1/proposals/open").body().contains("open/Gen"));
    for (String part : List.of("zurich", "ZU%CC%88RICH", "z%C3%BCr")) {
      assertTrue(cluster.get(0, "/v1/keys?contains=" + part).body().contains("zone/Z"), part);
    }
    for (String part : List.of("geneve", "gen%C3%A8ve")) {
      assertTrue(
          cluster.get(0, "/v1/proposals/open?key_contains=" + part).body().contains("open/Gen"),
          part);
    }
  }
}
