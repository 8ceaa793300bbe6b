package coop.cirrane.node.api;

import coop.cirrane.core.api.QuotaStatus;
import coop.cirrane.core.api.VersionStatus;
import coop.cirrane.core.epoch.Release;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reports the versions in use and the members' use of their quotas. */
record CharterStatusRoutes(NodeAccess node, ReplicaGateway gateway) {
  private static final int MAX_LISTED_REFUSAL_COUNT = 10;

  void register(Router router) {
    router.addPublicRoute("GET", "/v1/version", _ -> ApiResponse.createJson(collectVersions()));
    router.addPublicRoute("GET", "/v1/quotas", _ -> ApiResponse.createJson(collectQuotas()));
  }

  VersionStatus collectVersions() {
    return gateway.readState(
        state -> {
          Map<String, Release> releases = new HashMap<>(node.peerReleases().get());
          releases.put(node.nodeId(), Release.CURRENT);
          return VersionStatus.create(state.epoch(), Release.CURRENT, releases);
        });
  }

  private QuotaStatus collectQuotas() {
    return gateway.readState(state -> state.getQuotaStatus(System.currentTimeMillis()));
  }

  List<String> listExhaustedQuotas() {
    return collectQuotas().members().stream()
        .flatMap(member -> member.refusals().stream())
        .limit(MAX_LISTED_REFUSAL_COUNT)
        .toList();
  }

  /** Returns the sentences to append to a status explanation, each after a space. */
  static String explainLimits(List<String> exhaustedQuotas) {
    return exhaustedQuotas.isEmpty()
        ? ""
        : " A quota refuses proposals: " + exhaustedQuotas.getFirst() + ".";
  }
}
