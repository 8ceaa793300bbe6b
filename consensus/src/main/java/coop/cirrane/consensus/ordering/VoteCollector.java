package coop.cirrane.consensus.ordering;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.collect.Bisection;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.SignatureScheme;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Turns votes into certificates. It verifies the aggregate, and single votes only if that fails.
 */
public final class VoteCollector {
  /** The votes of one kind in one view: the first of each sender. */
  private static final class Round {
    final Map<Integer, Message.Vote> votesBySender = new HashMap<>();
    final Map<Statement, Long> weights = new HashMap<>();
    boolean isVerifying;
  }

  private record Share(int signerIndex, BlsSignature signature) {}

  private final EpochContext context;
  private final CertificateStore certificates;
  private final VoteRoutes routes;
  private final Consumer<Certificate> onCertificate;
  private final NavigableMap<Long, Map<VoteKind, Round>> roundsByView = new TreeMap<>();

  public VoteCollector(
      EpochContext context, CertificateStore certificates, Consumer<Certificate> onCertificate) {
    this.context = context;
    this.certificates = certificates;
    this.onCertificate = onCertificate;
    routes = new VoteRoutes(context);
  }

  /** Requires a vote that is at most one window ahead of the current one. */
  public void onVote(int senderIndex, Message.Vote vote) {
    Statement statement = vote.statement();
    if (statement.view() < getLowestView() || !certificates.isNeeded(statement)) {
      return;
    }
    Round round =
        roundsByView
            .computeIfAbsent(statement.view(), _ -> new EnumMap<>(VoteKind.class))
            .computeIfAbsent(statement.kind(), _ -> new Round());
    if (round.votesBySender.putIfAbsent(senderIndex, vote) == null) {
      round.weights.merge(statement, (long) context.getWeight(senderIndex), Long::sum);
      aggregateIfComplete(round, statement);
    }
  }

  public void prune() {
    roundsByView.headMap(getLowestView()).clear();
  }

  private long getLowestView() {
    return Math.max(
        certificates.getCommittedView() + 1,
        Views.getFirstView(certificates.getCurrentWindow() - 1));
  }

  private void aggregateIfComplete(Round round, Statement statement) {
    long quorum = context.epoch.getCommitQuorum();
    if (round.isVerifying
        || round.weights.getOrDefault(statement, 0L) < quorum
        || !certificates.isNeeded(statement)) {
      return;
    }
    // The fewest signers make the certificate cheapest for every node to verify.
    List<Share> shares = new ArrayList<>();
    long weight = 0;
    for (int signerIndex : context.schedule.streamNodesByWeight().toArray()) {
      Message.Vote vote = round.votesBySender.get(signerIndex);
      if (weight < quorum
          && vote != null
          && vote.statement().equals(statement)
          && !context.isIgnored(signerIndex)) {
        shares.add(new Share(signerIndex, vote.signature()));
        weight += context.getWeight(signerIndex);
      }
    }
    if (weight < quorum) {
      round.weights.put(statement, weight);
      return;
    }
    // One check takes less time than the worker's queue, which holds whole blocks.
    Optional<Certificate> certificate = aggregate(statement, shares);
    if (certificate.isPresent()) {
      publish(certificate.get());
      return;
    }
    round.isVerifying = true;
    context.offload(
        () -> Bisection.findInvalidElements(shares, part -> aggregate(statement, part).isPresent()),
        invalidShares -> {
          round.isVerifying = false;
          invalidShares.forEach(
              share ->
                  context.ignoreNode(share.signerIndex(), "invalid signature for " + statement));
          aggregateIfComplete(round, statement);
        });
  }

  /** Returns the aggregate of {@code shares} if it is valid, whatever its weight. */
  private Optional<Certificate> aggregate(Statement statement, List<Share> shares) {
    SignatureScheme scheme = context.replica.scheme();
    NodeSet signers =
        NodeSet.of(context.getNodeCount(), shares.stream().mapToInt(Share::signerIndex));
    return scheme
        .aggregate(Lists.transform(shares, Share::signature))
        .filter(
            sum ->
                context.epoch.verifyAggregate(
                    scheme, signers, statement.toSignedBytes(context.epoch.id()), sum))
        .map(sum -> new Certificate(statement, signers, sum));
  }

  private void publish(Certificate certificate) {
    context.send(
        routes.streamCertificateRecipients(certificate.statement()),
        new Message.Certificates(context.getEpochNumber(), List.of(certificate)));
    onCertificate.accept(certificate);
  }
}
