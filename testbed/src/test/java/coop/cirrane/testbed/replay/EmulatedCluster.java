package coop.cirrane.testbed.replay;

import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.consensus.protocol.Terms;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plays every other node of the cluster, on one thread. It holds their keys, so it forms each
 * certificate by itself after a fixed delay, and nullifies the windows of leaders that the options
 * exclude. It executes every block on a ledger of its own.
 */
final class EmulatedCluster {
  static final String VOTE_EVENT = "vote";

  private static final int STEP_MS = 4;
  private static final int NOTARIZATION_DELAY_MS = 90;
  private static final int FINALIZATION_DELAY_MS = 160;
  private static final int HEARTBEAT_INTERVAL_MS = 500;
  private static final int LEADER_TIMEOUT_MS = 2_000;

  /** A vote that takes longer was cast in a replay, and does not show that the node is back. */
  private static final int TIMELY_VOTE_MS = 1_000;

  private record SentBlock(BlockHeader header, BlockOutcome outcome, long sentMs) {}

  private final ReplayNetwork network;
  private final ReplayOptions options;
  private final ReplayStatistics statistics;
  private final ScheduledExecutorService thread;
  private final Ledger ledger;
  private final InputPool pool;
  private final Deque<SentBlock> unnotarizedBlocks = new ArrayDeque<>();
  private final Deque<SentBlock> unfinalizedBlocks = new ArrayDeque<>();
  private final Map<Digest, Long> sentMsByBlockHash = new HashMap<>();
  private final Map<Long, Long> sentMsByHeight = new HashMap<>();
  private final Set<Statement> votes = new HashSet<>();

  /** The highest notarization, and the nullifications after it. */
  private final List<Certificate> justification = new ArrayList<>();

  final EmulatedPeers peers;
  final EmulatedVoters voters;
  private BlockAssembler assembler;
  private Epoch epoch;
  private Schedule schedule;
  private EngineState tip;
  private Certificate finalization;
  private long nextView;
  private long windowStartMs;
  private long blockMs;

  /** The time of the last block with inputs, which renews a term. */
  private long inputMs;

  private long heartbeatMs;

  /** The lowest view of this window that the real node has nullified. */
  private long nullifiedView;

  private boolean hasFenceInWindow;
  private boolean mayLead;
  private volatile boolean isRealLeader;

  EmulatedCluster(
      ReplayNetwork network,
      ReplayOptions options,
      ReplayStatistics statistics,
      Ledger ledger,
      Resources resources,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.network = network;
    this.options = options;
    this.statistics = statistics;
    this.ledger = ledger;
    thread = ReplayBenchmark.startThread("cluster", onFailure);
    voters =
        new EmulatedVoters(
            network,
            ReplayBenchmark.startThread("voters", onFailure),
            () -> isRealLeader || (options.isAlternating && mayLead),
            this::addRecords);
    pool = new InputPool(network, statistics, voters::releaseRecords);
    peers =
        new EmulatedPeers(
            network,
            resources,
            (index, message) -> {
              long receivedMs = System.currentTimeMillis();
              thread.execute(() -> onMessage(index, message, receivedMs));
            },
            onFailure);
    thread.execute(this::startEpoch);
    thread.scheduleWithFixedDelay(this::runStep, STEP_MS, STEP_MS, TimeUnit.MILLISECONDS);
  }

  private void addRecords(List<EmulatedVoters.PendingRecord> records) {
    thread.execute(() -> records.forEach(pool::addRecord));
  }

  /** Thread-safe. */
  void addProposals(List<SignedProposal> proposals) {
    thread.execute(() -> proposals.forEach(pool::addProposal));
  }

  /** Refuses the proposals of a member with a backlog. Thread-safe. */
  void offerProposals(List<SignedProposal> proposals) {
    thread.execute(() -> proposals.forEach(pool::offerProposal));
  }

  /** Thread-safe. */
  int countPendingProposals() {
    return CompletableFuture.supplyAsync(pool::countProposals, thread).join();
  }

  /** Sets whether the real node gets the windows that the options give it. Thread-safe. */
  void allowLeading(boolean isAllowed) {
    thread.execute(() -> mayLead = isAllowed && (options.isLeader || options.isAlternating));
  }

  private void startEpoch() {
    tip = (EngineState) ledger.getFinalizedState();
    epoch = tip.epoch();
    schedule = new Schedule(epoch);
    assembler = new BlockAssembler();
    justification.clear();
    finalization = null;
    nextView = 0;
    heartbeatMs = 0;
    startWindow();
  }

  private int getLeader(long view) {
    return schedule.getLeader(Views.getWindow(view));
  }

  private boolean isContinued(long view) {
    return schedule.getTerms().isContinued(Views.getWindow(view));
  }

  private boolean isUsable(long view) {
    if (isContinued(view)) {
      return false;
    }
    boolean isReal = getLeader(view) == network.realIndex;
    if (!mayLead || pool.hasFences()) {
      return !isReal;
    }
    return isReal
        || (options.isAlternating && getLeader(view + Views.WINDOW_LENGTH) == network.realIndex);
  }

  private void startWindow() {
    while (!isUsable(nextView)) {
      nullifyWindow();
    }
    if (!isRealLeader) {
      pool.resetSendTimes();
    }
    isRealLeader = getLeader(nextView) == network.realIndex;
    windowStartMs = System.currentTimeMillis();
    nullifiedView = Long.MAX_VALUE;
    hasFenceInWindow = false;
    if (isRealLeader && options.isAlternating) {
      peers.send(
          network.selectPeer(30, Integer.MAX_VALUE),
          new Message.Objection(epoch.number(), Views.getWindow(nextView)));
    }
  }

  private void nullifyWindow() {
    justification.add(sendCertificate(Statement.createNullify(nextView)));
    nextView = Views.getFirstView(Views.getWindow(nextView) + 1);
  }

  private Certificate sendCertificate(Statement statement) {
    Certificate certificate = network.createCertificate(epoch, statement);
    // One collector sends all, so that the certificates of skipped windows keep their order.
    peers.send(
        network.selectPeer(30, Integer.MAX_VALUE),
        new Message.Certificates(epoch.number(), List.of(certificate)));
    return certificate;
  }

  private void runStep() {
    long nowMs = System.currentTimeMillis();
    while (!unnotarizedBlocks.isEmpty()
        && nowMs - unnotarizedBlocks.getFirst().sentMs >= NOTARIZATION_DELAY_MS) {
      SentBlock sent = unnotarizedBlocks.removeFirst();
      justification.clear();
      justification.add(sendCertificate(createStatement(VoteKind.NOTARIZE, sent)));
      unfinalizedBlocks.add(sent);
    }
    while (!unfinalizedBlocks.isEmpty()
        && nowMs - unfinalizedBlocks.getFirst().sentMs >= FINALIZATION_DELAY_MS) {
      commitBlock(unfinalizedBlocks.removeFirst());
    }
    if (tip.epoch().number() > epoch.number()) {
      return;
    }
    if (nowMs - heartbeatMs >= HEARTBEAT_INTERVAL_MS) {
      heartbeatMs = nowMs;
      sendHeartbeats();
    }
    boolean isWindowOver =
        (Views.isWindowStart(nextView)
                && blockMs > windowStartMs
                && Terms.isCycleStart(Views.getWindow(nextView)))
            || (isRealLeader
                ? nextView >= nullifiedView
                    || nowMs - Math.max(blockMs, windowStartMs) > LEADER_TIMEOUT_MS
                : nowMs
                        - (hasFenceInWindow || mayLead
                            ? windowStartMs
                            : Math.max(windowStartMs, inputMs))
                    >= (hasFenceInWindow ? Tuning.MIN_WINDOW_MS : Tuning.TERM_WORK_MS));
    boolean isRealSuccessor =
        mayLead
            && !isRealLeader
            && getLeader(nextView + Views.WINDOW_LENGTH) == network.realIndex
            && nowMs - windowStartMs >= Tuning.TERM_WORK_MS - Tuning.HANDOFF_MS;
    if (isRealLeader || isRealSuccessor) {
      pool.sendInputs(peers, tip);
    }
    // The finalization of a renewal view decides who leads the next window.
    if (isWindowOver
        && unnotarizedBlocks.isEmpty()
        && (unfinalizedBlocks.isEmpty() || !Terms.isRenewalView(nextView - 1))) {
      if (!Views.isWindowStart(nextView) || blockMs <= windowStartMs) {
        nullifyWindow();
      }
      startWindow();
    } else if (!isWindowOver && isRealLeader) {
      executeRealBlock();
    } else if (!isWindowOver && nowMs - blockMs >= options.blockIntervalMs) {
      List<Certificate> certificates = justification.stream().limit(8).toList();
      addBlock(
          new EmulatedLeader(network, peers, ledger, tip, nextView, getLeader(nextView))
              .proposeBlock(pool, certificates),
          nowMs);
    }
  }

  private static Statement createStatement(VoteKind kind, SentBlock sent) {
    return new Statement(kind, sent.header.view(), sent.header.computeHash());
  }

  private void sendHeartbeats() {
    IntStream.rangeClosed(0, Tuning.HEARTBEAT_WINDOW_COUNT)
        .map(offset -> getLeader(nextView + (long) offset * Views.WINDOW_LENGTH))
        .filter(index -> index != network.realIndex)
        .distinct()
        .forEach(
            index ->
                peers.send(
                    index,
                    new Message.Status(
                        epoch.number(),
                        ledger.getFinalizedState().height(),
                        List.of(),
                        Optional.empty())));
  }

  private void executeRealBlock() {
    Block block = assembler.findBlock(nextView);
    if (block != null) {
      long nowMs = System.currentTimeMillis();
      statistics.addSample(
          Views.isWindowStart(nextView) && !isContinued(nextView)
              ? "leader_handover_gap_ms"
              : "leader_block_gap_ms",
          nowMs - blockMs);
      try {
        addBlock((BlockOutcome) ledger.execute(tip, block), nowMs);
      } catch (InvalidBlockException e) {
        throw new IllegalStateException("the real leader's block is invalid", e);
      }
    }
  }

  private void addBlock(BlockOutcome outcome, long startMs) {
    Block block = outcome.block();
    long nowMs = System.currentTimeMillis();
    blockMs = Math.max(startMs, windowStartMs + 1);
    inputMs = block.header().hasEmptyBody() ? inputMs : nowMs;
    tip = outcome.state();
    nextView++;
    hasFenceInWindow |= block.hasPart(BodyPart.Fences.class);
    unnotarizedBlocks.add(new SentBlock(block.header(), outcome, nowMs));
    if (!isRealLeader) {
      sentMsByBlockHash.put(block.hash(), nowMs);
    }
    sentMsByHeight.put(block.header().height(), nowMs);
    pool.removeInputs(block);
    voters.onBlock(block);
  }

  private void commitBlock(SentBlock sent) {
    finalization = sendCertificate(createStatement(VoteKind.FINALIZE, sent));
    ledger.commit(sent.outcome, Optional.of(Head.create(sent.header, finalization)));
    schedule.getTerms().onFinalized(sent.header.view());
    schedule.getTerms().onCommitted(sent.header.view(), sent.header.leaderIndex());
    statistics.addCount("blocks", 1);
    statistics.addCount("proposals", sent.header.batchSize());
    statistics.addCount("decisions", sent.outcome.decisions().size());
    statistics.addCount("ballots", sent.outcome.ballotCount());
    statistics.addCount("body_kb", sent.outcome.block().getBodyByteCount() / 1_000);
    if (sent.header.closesEpoch()) {
      statistics.addEvent("boundary");
      startEpoch();
    }
  }

  private void onMessage(int index, Message message, long receivedMs) {
    long epochNumber = epoch.number();
    boolean isCurrent = message.epoch() == epochNumber;
    switch (message) {
      case Message.Vote vote when isCurrent -> onVote(vote.statement(), receivedMs);
      case Message.Decline decline when isCurrent && isRealLeader -> {
        if (decline.window() >= Views.getWindow(nextView)) {
          statistics.addCount("declines", nullifiedView > nextView ? 1 : 0);
          nullifiedView = nextView;
        }
      }
      case Message.Part part
          when isCurrent && getLeader(part.part().id().view()) == network.realIndex -> {
        assembler.addPart(part.part());
        if (part.gatewayPath() >= 0 && part.part().id().isOutline()) {
          peers.send(index, new Message.RelayAck(epochNumber, part.part().id().view()));
        }
      }
      case Message.BlockProposal proposal when isCurrent -> {
        assembler.addBlock(proposal.block().block());
        if (proposal.gatewayPath() >= 0) {
          peers.send(index, new Message.RelayAck(epochNumber, proposal.block().block().view()));
        }
      }
      case Message.Records records -> {
        statistics.addEvent("ballot");
        for (SubmittedRecord sent : records.records()) {
          // The anchor is the newest opening that the record votes on.
          long lagMs =
              receivedMs - sentMsByHeight.getOrDefault(sent.record().anchor().height(), receivedMs);
          if (lagMs < TIMELY_VOTE_MS) {
            statistics.addEvent("ballot_on_new_block");
          }
        }
        records
            .records()
            .forEach(sent -> pool.addRecord(new EmulatedVoters.PendingRecord(sent.record(), null)));
      }
      case Message.InputSubmission(_, Inputs inputs) -> {
        inputs.fences().forEach(pool::addFence);
        inputs.proposals().forEach(pool::addProposal);
      }
      case Message.InputEscalation(_, Inputs inputs) -> inputs.fences().forEach(pool::addFence);
      case Message.RecoveryQuery query ->
          peers.send(
              index,
              new Message.RecoveryReply(
                  epochNumber,
                  query.nonce(),
                  true,
                  Views.getWindow(nextView),
                  listCertificates(),
                  List.of()));
      case Message.BarrierQuery query ->
          peers.send(
              index,
              new Message.BarrierReply(
                  epochNumber,
                  query.nonce(),
                  justification.stream()
                      .filter(certificate -> certificate.kind() == VoteKind.NOTARIZE)
                      .findFirst()));
      case Message.ClockQuery query ->
          peers.send(
              index,
              new Message.ClockReply(
                  query.epoch(),
                  query.nonce(),
                  System.currentTimeMillis(),
                  100,
                  Integer.MAX_VALUE));
      case Message.CertificateRequest _ ->
          peers.send(index, new Message.Certificates(epochNumber, listCertificates()));
      case Message.ChainRequest request ->
          ForkJoinPool.commonPool()
              .execute(
                  () ->
                      peers.send(
                          index,
                          new Message.ChainResponse(
                              epochNumber,
                              ledger.readChain(
                                  request.fromHeight(), 2 << 20, request.blockCount()))));
      default -> {}
    }
  }

  private List<Certificate> listCertificates() {
    return Stream.concat(Stream.ofNullable(finalization), justification.stream())
        .limit(Message.MAX_CERTIFICATE_COUNT)
        .toList();
  }

  private void onVote(Statement statement, long receivedMs) {
    if (statement.kind() == VoteKind.NULLIFY && statement.window() == Views.getWindow(nextView)) {
      nullifiedView = Math.min(nullifiedView, statement.view());
    } else if (statement.kind() == VoteKind.NOTARIZE && votes.add(statement)) {
      statistics.addCount("notarize_votes", 1);
      Long sentMs = sentMsByBlockHash.remove(statement.blockHash());
      if (sentMs != null) {
        statistics.addSample("block_to_vote_ms", receivedMs - sentMs);
      }
      if (sentMs == null || receivedMs - sentMs < TIMELY_VOTE_MS) {
        statistics.addEvent(VOTE_EVENT);
      }
    }
  }
}
