package coop.cirrane.consensus.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.mempool.SubmissionRouter;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a started node may sign again. Any disk may have been rolled back, so the node
 * prefers to rejoin: once a finalization covers its fresh nonce, it cannot have signed beyond that
 * finalization's window. Only if the cluster cannot progress without it does it trust its journal,
 * and then only if a commit quorum has exposed no signature that the journal lacks.
 */
public final class Recovery {
  private static final long QUERY_INTERVAL_MS = 500;
  private static final long REJOIN_INTERVAL_MS = 1_000;

  /** How long the rest of the nodes get to answer after a quorum has. */
  private static final long ANSWER_GRACE_MS = 500;

  /** The time without a commit that shows that the cluster needs this node. */
  private static final long STALL_MS = 4_000;

  private static final int MAX_NONCE_COUNT = 64;

  /** The parts of the current epoch that recovery uses. */
  private record EpochParts(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      SubmissionRouter submissions,
      ExposedSheets exposedSheets) {}

  private final ReplicaContext replica;

  private SigningHistory history;

  /** The view of the first finalization that covers a nonce of this start. */
  private @Nullable EpochView rejoinView;

  private boolean isComplete;
  private final LinkedHashSet<Digest> nonces = new LinkedHashSet<>();
  private boolean isRejoinCommitted;
  private long rejoinMs;
  private long commitMs;

  private long queryNonce;
  private long queryMs;
  private long quorumAnsweredMs;
  private final BitSet answeredNodes = new BitSet();
  private final BitSet readyNodes = new BitSet();

  private @Nullable EpochParts parts;

  public Recovery(ReplicaContext replica, List<JournalRecord> journalRecords) {

    this.replica = replica;

    history = new SigningHistory(journalRecords);
  }

  public boolean isComplete() {
    return isComplete;
  }

  /** Returns what this node signed before it started. */
  public SigningHistory getHistory() {
    return history;
  }

  /** Returns the choices that this node is known to have signed before it started. */
  public ChoiceVector getSignedChoices(Batch batch) {
    ChoiceVector blank = ChoiceVector.createBlank(batch.size());
    ChoiceVector exposed =
        getExposedSheets().getChoicesByBatch().getOrDefault(batch.openingHash(), blank);
    return history
        .findChoices(batch.openingHash())
        .orElse(blank)
        .fillBlanks(exposed.size() == batch.size() ? exposed : blank);
  }

  /** Returns whether a new choice could still contradict one that a peer has yet to expose. */
  public boolean isAwaitingSheets(Batch batch) {
    return getExposedSheets().mayBeIncomplete(batch)
        && getSignedChoices(batch).countBallots() < batch.size();
  }

  public void onEpochStarted(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      SubmissionRouter submissions) {
    parts = new EpochParts(context, certificates, tree, submissions, new ExposedSheets(context));
    if (isComplete) {
      getExposedSheets().endDiscovery();
      return;
    }
    nonces.clear();
    answeredNodes.clear();
    readyNodes.clear();

    queryNonce = context.nextRandomLong();
    queryMs = ReplicaContext.NEVER_MS;
    rejoinMs = ReplicaContext.NEVER_MS;
    quorumAnsweredMs = Long.MAX_VALUE;
    commitMs = replica.getNowMs();
    if (isActive()) {
      replica.getFinalizedState().getBatches().forEach(this::checkBatch);
      certificates.getHighestCertificates().forEach(this::checkCertificate);
    }
  }

  /** Must be called before the block's epoch is closed. */
  public void onCommitted(ExecutedBlock executed, Optional<Head> head) {
    if (!isActive()) {
      return;
    }
    commitMs = replica.getNowMs();
    Block block = executed.block();
    int selfIndex = getContext().selfIndex;
    if (block.header().leaderIndex() == selfIndex) {
      checkStatement(new Statement(VoteKind.PROPOSE, block.view(), block.hash()));
    }
    block
        .getBody()
        .ballots()
        .forEach(
            ballots ->
                executed.state().findBatch(ballots.openingHash()).ifPresent(this::checkBatch));
    isRejoinCommitted |=
        block.getBody().rejoins().stream()
            .anyMatch(rejoin -> rejoin.nodeIndex() == selfIndex && nonces.contains(rejoin.nonce()));
    if (isRejoinCommitted && rejoinView == null && head.isPresent()) {
      rejoinView = head.get().header().epochView();
      rejoinMs = replica.getNowMs();
    }
  }

  /** Requires a verified certificate of the current epoch. */
  public void checkCertificate(Certificate certificate) {
    if (isActive() && certificate.signers().contains(getContext().selfIndex)) {
      checkStatement(certificate.statement());
    }
  }

  /**
   * Requires a reply of the current epoch. Returns whether it counts, in which case the caller adds
   * its certificates.
   */
  public boolean onReply(int senderIndex, Message.RecoveryReply reply) {
    if (!isQuerying() || reply.nonce() != queryNonce) {
      return false;
    }
    EpochContext context = getContext();
    for (SignedClaim claim :
        Iterables.concat(
            reply.claims(),
            Lists.transform(reply.certificates(), SignedClaim.OfVote::fromCertificate))) {
      if (claim instanceof SignedClaim.OfVote vote
          && isActive()
          && vote.attestation().hasSigner(context.selfIndex)
          && isMissing(vote.statement())) {
        if (!vote.verify(replica.scheme(), context.epoch)) {
          context.ignoreNode(senderIndex, "invalid signature in a recovery reply");
          return false;
        }
        checkStatement(vote.statement());
      } else if (claim instanceof SignedClaim.OfSheet signed
          && signed.attestation().hasSigner(context.selfIndex)
          && !history.contains(signed.sheet())
          && signed.verify(replica.scheme(), context.epoch)) {
        getExposedSheets().add(signed.sheet());
      }
    }

    answeredNodes.set(senderIndex);
    readyNodes.set(senderIndex, reply.isReady());
    if (answeredNodes.cardinality() == context.getNodeCount()) {
      getExposedSheets().endDiscovery();
    }
    return true;
  }

  /** Returns the first signable view if this call completes the recovery. */
  public OptionalLong tick() {
    if (!isQuerying()) {
      return OptionalLong.empty();
    }
    EpochContext context = getContext();
    long nowMs = replica.getNowMs();
    if (nowMs - queryMs >= QUERY_INTERVAL_MS) {
      queryMs = nowMs;
      context.send(
          context.schedule.streamNodesByWeight().filter(index -> !readyNodes.get(index)),
          new Message.RecoveryQuery(context.getEpochNumber(), queryNonce));
    }
    if (isComplete) {
      return OptionalLong.empty();
    }
    if (sumWeight(answeredNodes) >= context.epoch.getCommitQuorum()) {
      quorumAnsweredMs = Math.min(quorumAnsweredMs, nowMs);
    }
    checkExposedSheets();
    if (isNeededByCluster() && history.isUsable() && isCaughtUp()) {
      return complete(
          0,
          "resuming from the signing journal, because the cluster cannot progress without this node");
    } else if (sumWeight(readyNodes) >= context.epoch.getCommitQuorum()
        && !getParts().certificates().isLagging()
        && nowMs - rejoinMs >= REJOIN_INTERVAL_MS) {
      submitRejoin();
    }
    return OptionalLong.empty();
  }

  /** Completes a rejoin once its window has ended, and then returns the first signable view. */
  public OptionalLong onWindowChanged() {
    if (!isActive() || rejoinView == null) {
      return OptionalLong.empty();
    }
    EpochContext context = getContext();
    EpochView floor = new EpochView(rejoinView.epoch(), rejoinView.view() + 1);
    EpochView nextWindow =
        new EpochView(
            rejoinView.epoch(), Views.getFirstView(Views.getWindow(rejoinView.view()) + 1));
    if (new EpochView(context.getEpochNumber(), getParts().certificates().getCurrentView())
        .isBefore(nextWindow)) {
      return OptionalLong.empty();
    }
    checkExposedSheets();
    if (!history.isUsable()) {
      replica.host().sign(new SigningRequest.RaiseFloor(floor, List.of()), _ -> {});
      history = new SigningHistory(List.of(new JournalRecord.Floor(floor)));
    }
    return complete(
        nextWindow.epoch() == context.getEpochNumber() ? nextWindow.view() : 0,
        "rejoined at " + nextWindow);
  }

  private OptionalLong complete(long firstView, String description) {
    isComplete = true;
    getExposedSheets()
        .onRecovered(
            Math.max(
                getParts().certificates().getNotarizedView(),
                getParts().tree().getTipState().view()));
    getContext().log(description);
    return OptionalLong.of(firstView);
  }

  private boolean isNeededByCluster() {
    Epoch epoch = getContext().epoch;
    long nowMs = replica.getNowMs();
    if (nowMs < quorumAnsweredMs) {
      return false;
    }
    long readyWeight = sumWeight(readyNodes);
    long recoveringWeight = sumWeight(answeredNodes) - readyWeight;
    long waitMs = nowMs - Math.max(quorumAnsweredMs, commitMs);
    return epoch.snapshot().totalWeight() - recoveringWeight < epoch.getCommitQuorum()
        || waitMs >= (readyWeight < epoch.getCommitQuorum() ? ANSWER_GRACE_MS : STALL_MS);
  }

  private boolean isCaughtUp() {
    CertificateStore certificates = getParts().certificates();
    return certificates.getFinalizedView() == certificates.getCommittedView();
  }

  /** A repeated record goes to all nodes, so that they replace a leader that ignores it. */
  private void submitRejoin() {
    EpochContext context = getContext();
    boolean isRepeated = !nonces.isEmpty() && rejoinView == null;
    Digest nonce =
        new Digest(
            context.nextRandomLong(),
            context.nextRandomLong(),
            context.nextRandomLong(),
            context.nextRandomLong());
    rejoinMs = replica.getNowMs();
    nonces.add(nonce);
    if (nonces.size() > MAX_NONCE_COUNT) {
      nonces.removeFirst();
    }
    context.sign(
        new SigningRequest.SignRejoin(context.epoch.id(), nonce),
        result -> {
          Rejoin rejoin = new Rejoin(context.selfIndex, nonce, result.ed25519().orElseThrow());
          getParts().submissions().submitRejoin(rejoin, isRepeated);
        });
  }

  /** The journal may have pruned an exposed sheet, unless its batch shows otherwise. */
  private void checkExposedSheets() {
    LedgerState tip = getParts().tree().getTipState();
    getExposedSheets()
        .getChoicesByBatch()
        .forEach(
            (openingHash, choices) ->
                tip.findBatch(openingHash).ifPresent(batch -> checkChoices(batch, choices)));
  }

  private void checkBatch(Batch batch) {
    checkChoices(batch, batch.getRecordedChoices(getContext().selfIndex));
  }

  private void checkChoices(Batch batch, ChoiceVector signedChoices) {
    if (signedChoices.countBallots() > 0
        && history.covers(batch.openingHeader().epochView(), batch.openingHash())
        && !history.contains(new Sheet(batch.openingHash(), signedChoices))) {
      markStale("a sheet for the batch of view " + batch.openingHeader().view());
    }
  }

  private void checkStatement(Statement statement) {
    if (isMissing(statement)) {
      markStale(statement.kind() + " at view " + statement.view());
    }
  }

  private boolean isMissing(Statement statement) {
    long epochNumber = getContext().getEpochNumber();
    return history.covers(new EpochView(epochNumber, statement.view()))
        && !history.contains(epochNumber, statement);
  }

  private void markStale(String missingSignature) {
    getContext().log("the signing journal is stale: it lacks " + missingSignature);
    history.add(new JournalRecord.Stale());
    replica.host().sign(new SigningRequest.MarkStale(), _ -> {});
  }

  private boolean isActive() {
    return !isComplete && getContext().selfIndex >= 0;
  }

  private boolean isQuerying() {
    return getContext().selfIndex >= 0 && (!isComplete || getExposedSheets().isDiscovering());
  }

  private ExposedSheets getExposedSheets() {
    return getParts().exposedSheets();
  }

  private long sumWeight(BitSet nodes) {
    return nodes.stream().mapToLong(getContext()::getWeight).sum();
  }

  private EpochContext getContext() {
    return getParts().context();
  }

  private EpochParts getParts() {
    return requireNonNull(parts, "no epoch has started");
  }
}
