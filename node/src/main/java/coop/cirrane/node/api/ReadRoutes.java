package coop.cirrane.node.api;

/** The routes that read the ledger. Nodes and mirrors serve them alike. */
final class ReadRoutes {
  private ReadRoutes() {}

  static void register(
      Router router,
      LedgerAccess node,
      LedgerGateway gateway,
      LedgerMonitor monitor,
      Subscriptions subscriptions) {
    new ReceiptRoute(node, gateway, subscriptions).register(router);
    new LedgerRoutes(node, gateway, monitor).register(router);
    new HeaderProofRoute(node.archive(), gateway).register(router);
    new EvidenceRoutes(node, gateway).register(router);
    new ValueProofRoutes(node.archive(), gateway, monitor).register(router);
    FilterValidator filters = new FilterValidator(node, gateway, monitor);
    new EntryRoutes(node.archive(), gateway, monitor, filters).register(router);
    new DryRunRoute(node.archive(), gateway, node.scheme()).register(router);
    new OpenProposalRoute(node.archive(), gateway, filters).register(router);
    new AwaitingRoute(gateway, filters).register(router);
    new NotificationRoutes(node.archive(), gateway, filters).register(router);
    new TallyRoute(node.archive(), gateway).register(router);
  }
}
