package coop.cirrane.node.api;

import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.ledger.archive.LedgerArchive;

/** The route that lists the proposals without an outcome. */
record OpenProposalRoute(LedgerArchive archive, LedgerGateway gateway, FilterValidator filters) {
  void register(Router router) {
    router.addPublicRoute(
        "GET",
        "/v1/proposals/open",
        this::listOpenProposals,
        "from",
        "limit",
        "member_id",
        "type",
        "key",
        "key_prefix",
        "before",
        "cursors",
        "key_contains",
        "id_prefix",
        ReadPoints.PARAMETER);
  }

  private ApiResponse listOpenProposals(ApiRequest request) throws InterruptedException {
    OpenProposalSearch search = new OpenProposalSearch(request);
    filters.checkNames(request);
    ReadPoint point = new ReadPoints(archive, gateway).awaitPoint(request);
    OpenProposalSearch.StateBatches present =
        gateway.readState(state -> search.listBatches(state, point));
    return gateway.runQuery(
        request, () -> ApiResponse.createJson(search.readPage(archive, present, point)));
  }
}
