package coop.cirrane.testbed.replay;

import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.testbed.bench.ReferenceProposals;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A member's client of the real node. Its standby is a second stream to that node, since each node
 * of a cluster is also the standby of another.
 */
final class ReplayClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(70);

  private final CirraneClient client;
  private final ReferenceProposals source;
  private final Set<String> heaviestNodeIds;
  private final ReplayStatistics statistics;

  ReplayClient(ReplayNetwork network, ReferenceProposals source, ReplayStatistics statistics) {
    this.source = source;
    heaviestNodeIds =
        IntStream.range(0, EmulatedVoters.PAUSED_VOTER_COUNT)
            .mapToObj(index -> network.getNode(index).nodeId())
            .collect(Collectors.toSet());
    this.statistics = statistics;
    client =
        new CirraneClient(
            new ClientContext(
                new ReceiptVerifier(NativeSignatureScheme.INSTANCE, network.genesis), 1, 2),
            List.of(
                URI.create("http://" + network.apiAddress),
                URI.create("http://" + network.apiAddress.replace("127.0.0.1", "localhost"))));
  }

  /** Records the time from the deciding block's timestamp until the receipt is verified. */
  void submitProposal(SignedProposal proposal) {
    long startMs = System.currentTimeMillis();
    var _ =
        client
            .propose(proposal, TIMEOUT)
            .whenComplete(
                (receipt, failure) -> {
                  if (failure != null) {
                    statistics.addSample("failure_ms", System.currentTimeMillis() - startMs);
                    return;
                  }
                  long decisionMs = receipt.entry().timestampMs();
                  statistics.addSample(
                      receipt.outcome() == Outcome.EXPIRED
                          ? "expiry_to_receipt_ms"
                          : source.isDecidableWithout(proposal, heaviestNodeIds)
                              ? "decision_to_receipt_ms"
                              : "decision_with_heaviest_to_receipt_ms",
                      System.currentTimeMillis() - decisionMs);
                });
  }
}
