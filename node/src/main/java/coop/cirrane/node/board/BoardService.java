package coop.cirrane.node.board;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.board.InstructionResults;
import coop.cirrane.core.board.VoteInstruction;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.node.api.NodeAccess;
import coop.cirrane.node.policy.ManualVoting;
import coop.cirrane.node.policy.VoteGateway;
import coop.cirrane.node.policy.rules.Board;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts instructions from clients and from the member's other nodes, and casts each choice that
 * enough officers of the current policy have signed. One thread of its own does all of it, and
 * waits for read barriers and syncs.
 */
public final class BoardService implements AutoCloseable {
  public static final int CHANNEL = 4;

  private static final Logger LOG = LoggerFactory.getLogger(BoardService.class);
  private static final long ROUND_INTERVAL_MS = 2_000;
  private static final int MAX_WAITING_SUBMISSION_COUNT = 16;

  private record MessageSlot(String peerId, Class<?> type) {}

  private final NodeAccess node;
  private final VoteGateway votes;
  private final Consumer<Throwable> onFailure;
  private final InstructionStore store;
  private final InstructionRelay relay;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("board").daemon().factory());
  private final RateLimiter logLimiter = RateLimiter.create(1);
  private final Semaphore submissionPermits = new Semaphore(MAX_WAITING_SUBMISSION_COUNT);

  /** The latest message of each type from each peer, which bounds the thread's queue. */
  private final Map<MessageSlot, BoardMessage> inbox = new ConcurrentHashMap<>();

  /** The live proposals whose decision, if they have one, this process has yet to cast. */
  private final Set<Digest> uncastIds = new LinkedHashSet<>();

  private Optional<Board> lastBoard = Optional.empty();

  /** A node that was not this voter yet, as during a replay, has refused the decisions. */
  private int lastVoterNumber = -1;

  /** Whether a relayed instruction was skipped for a cause that can pass. */
  private boolean needsRefetch;

  public BoardService(
      NodeAccess node,
      VoteGateway votes,
      BiConsumer<List<String>, Encodable> send,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.node = node;
    this.votes = votes;
    this.onFailure = onFailure;
    store = new InstructionStore(node.dataDirectory(), getLedgerTimeMs(), this::isOwnMember);
    relay = new InstructionRelay(store, send::accept, this::addRelayedInstructions);
  }

  public void start() {
    var _ =
        thread.scheduleWithFixedDelay(
            () -> runTask(this::runRound), 0, ROUND_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  private long getLedgerTimeMs() {
    return node.ledger().getFinalizedState().timestampMs();
  }

  private Snapshot getSnapshot() {
    return node.ledger().getFinalizedState().epoch().snapshot();
  }

  private Optional<String> findMemberId(String nodeId) {
    Snapshot snapshot = getSnapshot();
    int index = snapshot.indexOf(nodeId);
    return index < 0 ? Optional.empty() : Optional.of(snapshot.getNode(index).memberId());
  }

  /** A node that has left the snapshot casts and relays nothing, and still serves exports. */
  private boolean isOwnMember(String memberId) {
    return findMemberId(node.nodeId()).map(memberId::equals).orElse(true);
  }

  private List<String> listPeerIds() {
    String memberId = findMemberId(node.nodeId()).orElse("");
    return getSnapshot().nodes().stream()
        .filter(peer -> peer.memberId().equals(memberId) && !peer.nodeId().equals(node.nodeId()))
        .map(NodeInfo::nodeId)
        .toList();
  }

  private Optional<Board> findBoard() {
    return votes.engine().getRules().findBoard();
  }

  /** Ignores the nodes of other members, which must not learn the instructions. Thread-safe. */
  public void onFrame(String peerId, byte[] payload) {
    Optional<String> memberId = findMemberId(peerId);
    if (memberId.isEmpty()
        || !memberId.equals(findMemberId(node.nodeId()))
        || findBoard().isEmpty()) {
      return;
    }
    BoardMessage message = ByteReader.decode(payload, BoardMessage::read);
    var slot = new MessageSlot(peerId, message.getClass());
    if (inbox.put(slot, message) == null) {
      try {
        thread.execute(
            () -> runTask(() -> relay.onMessage(peerId, requireNonNull(inbox.remove(slot)))));
      } catch (RejectedExecutionException e) {
        checkState(thread.isShutdown(), "the board's thread refuses a task: %s", e);
      }
    }
  }

  /** A task that lacks a quorum of nodes or times out is repeated by a later round. */
  private void runTask(Runnable task) {
    try {
      if (!thread.isShutdown()) {
        task.run();
      }
    } catch (ApiException | CompletionException | HistoryUnavailableException e) {
      LOG.debug("Instructions are postponed: {}", e.toString());
    } catch (RuntimeException | Error e) {
      onFailure.accept(e);
    }
  }

  private void runRound() {
    store.removeExpiredProposals(getLedgerTimeMs());
    Optional<Board> board = findBoard();
    int voterNumber = votes.engine().getVoterNumber();
    if (!board.equals(lastBoard) || voterNumber != lastVoterNumber || needsRefetch) {
      lastBoard = board;
      lastVoterNumber = voterNumber;
      needsRefetch = false;
      relay.resetProgress();
      uncastIds.addAll(store.listLiveProposals(0).values());
    }
    if (board.isPresent()) {
      relay.sendSummary(listPeerIds());
      for (List<Digest> ids :
          Lists.partition(List.copyOf(uncastIds), ApiLimits.MAX_ITEMS_PER_REQUEST)) {
        castDecisions(board.get(), ids);
      }
    }
  }

  @CanIgnoreReturnValue
  private Map<Digest, VoteGateway.CastResult> castDecisions(
      Board board, Collection<Digest> proposalIds) {
    Map<Choice, List<Digest>> idsByChoice = new EnumMap<>(Choice.class);
    for (Digest id : proposalIds) {
      InstructionRules.findDecision(board, store.listInstructions(id))
          .ifPresentOrElse(
              choice -> idsByChoice.computeIfAbsent(choice, _ -> new ArrayList<>()).add(id),
              () -> uncastIds.remove(id));
    }
    Map<Digest, VoteGateway.CastResult> results = new HashMap<>();
    idsByChoice.forEach((choice, ids) -> results.putAll(votes.castBoardVotes(ids, choice)));
    results.forEach(
        (id, cast) -> {
          if (cast.result() != ManualVoting.Result.UNAVAILABLE) {
            uncastIds.remove(id);
          }
        });
    return results;
  }

  /** Throws {@link ApiException} unless a current officer of this node's member signed it. */
  void verifyInstruction(VoteInstruction instruction) {
    String memberId =
        findMemberId(node.nodeId())
            .orElseThrow(
                () ->
                    instruction.createError(
                        ErrorCode.FORBIDDEN, "this node is not in the snapshot"));
    instruction.verify(node.scheme(), node.genesis().ledgerId(), memberId);
    InstructionRules.checkOfficer(requireBoard(instruction), instruction);
  }

  private Board requireBoard(VoteInstruction instruction) {
    return findBoard()
        .orElseThrow(
            () ->
                instruction.createError(
                    ErrorCode.FORBIDDEN, "this node has no valid policy with a board"));
  }

  /**
   * Stores all of {@code instructions}, which are verified, or none. Blocks until they are durable.
   */
  InstructionResults submitInstructions(List<VoteInstruction> instructions) {
    return runSubmission(() -> addSubmittedInstructions(instructions));
  }

  /** Throws what {@link #submitInstructions} would refuse them with, and stores nothing. */
  void checkInstructions(List<VoteInstruction> instructions) {
    var _ = runSubmission(() -> createRows(requireBoard(instructions.getFirst()), instructions));
  }

  private <T> T runSubmission(Supplier<T> task) {
    if (!submissionPermits.tryAcquire()) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          MAX_WAITING_SUBMISSION_COUNT + " submissions of instructions are waiting");
    }
    try {
      return CompletableFuture.supplyAsync(task, thread).join();
    } finally {
      submissionPermits.release();
    }
  }

  /** Returns the rows that {@code instructions} change, or throws the refusal of one. */
  private Map<Digest, InstructionStore.Row> createRows(
      Board board, List<VoteInstruction> instructions) {
    Map<Digest, VoteGateway.ProposalState> states =
        votes.findProposals(listProposalIds(instructions));
    Map<Digest, InstructionStore.Row> changedRows = new HashMap<>();
    for (VoteInstruction instruction : instructions) {
      long deadlineMs =
          InstructionRules.requireDeadlineMs(
              instruction, requireNonNull(states.get(instruction.proposalId())));
      List<VoteInstruction> stored = listInstructions(changedRows, instruction.proposalId());
      if (stored.stream().noneMatch(instruction::repeats)) {
        InstructionRules.checkConsistency(board, stored, instruction);
        appendInstruction(changedRows, instruction, deadlineMs);
      }
    }
    return changedRows;
  }

  private InstructionResults addSubmittedInstructions(List<VoteInstruction> instructions) {
    Board board = requireBoard(instructions.getFirst());
    List<Digest> ids = listProposalIds(instructions);
    writeRows(createRows(board, instructions));
    Map<Digest, VoteGateway.CastResult> casts = castDecisions(board, ids);
    return new InstructionResults(
        node.nodeId(),
        board.requiredCount(),
        ids.stream()
            .map(
                id ->
                    InstructionRules.describeProposal(
                        board,
                        id,
                        store.listInstructions(id),
                        instructions.stream().filter(item -> item.proposalId().equals(id)).toList(),
                        casts.get(id)))
            .toList());
  }

  /** Keeps conflicting instructions too, so that all nodes of the member come to hold one set. */
  private void addRelayedInstructions(List<VoteInstruction> received) {
    List<VoteInstruction> instructions = received.stream().filter(this::isNewAndValid).toList();
    if (instructions.isEmpty()) {
      return;
    }
    Map<Digest, VoteGateway.ProposalState> states =
        votes.findProposals(listProposalIds(instructions));
    Map<Digest, InstructionStore.Row> changedRows = new HashMap<>();
    for (VoteInstruction instruction : instructions) {
      VoteGateway.ProposalState state = requireNonNull(states.get(instruction.proposalId()));
      List<VoteInstruction> stored = listInstructions(changedRows, instruction.proposalId());
      needsRefetch |= state.isUnavailable();
      if (stored.size() < InstructionStore.MAX_INSTRUCTIONS_PER_PROPOSAL
          && stored.stream().noneMatch(instruction::repeats)) {
        state
            .deadlineMs()
            .ifPresent(deadlineMs -> appendInstruction(changedRows, instruction, deadlineMs));
      }
    }
    writeRows(changedRows);
    castDecisions(requireBoard(instructions.getFirst()), changedRows.keySet());
  }

  private boolean isNewAndValid(VoteInstruction instruction) {
    if (store.listInstructions(instruction.proposalId()).stream().anyMatch(instruction::repeats)) {
      return false;
    }
    try {
      verifyInstruction(instruction);
      return true;
    } catch (ApiException e) {
      needsRefetch |= !findBoard().equals(lastBoard);
      if (logLimiter.tryAcquire()) {
        LOG.warn("From another node of this member, {}", e.getMessage());
      }
      return false;
    }
  }

  private static List<Digest> listProposalIds(List<VoteInstruction> instructions) {
    return instructions.stream().map(VoteInstruction::proposalId).distinct().toList();
  }

  /** Thread-safe. */
  List<VoteInstruction> listInstructions(Digest proposalId) {
    return store.listInstructions(proposalId);
  }

  private List<VoteInstruction> listInstructions(
      Map<Digest, InstructionStore.Row> changedRows, Digest proposalId) {
    InstructionStore.Row row = changedRows.get(proposalId);
    return row == null ? store.listInstructions(proposalId) : row.instructions();
  }

  private void appendInstruction(
      Map<Digest, InstructionStore.Row> changedRows, VoteInstruction instruction, long deadlineMs) {
    Digest id = instruction.proposalId();
    List<VoteInstruction> instructions = new ArrayList<>(listInstructions(changedRows, id));
    instructions.add(instruction);
    changedRows.put(id, new InstructionStore.Row(id, deadlineMs, instructions));
  }

  private void writeRows(Map<Digest, InstructionStore.Row> changedRows) {
    if (changedRows.isEmpty()) {
      return;
    }
    try {
      store.writeRows(changedRows.values());
    } catch (ApiException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      var failure = new IOException("cannot write the instructions: " + e.getMessage(), e);
      onFailure.accept(failure);
      throw new UncheckedIOException(failure);
    }
    uncastIds.addAll(changedRows.keySet());
    relay.sendSummary(listPeerIds());
  }

  /** Waits for the running task. An interrupt would close the files that it reads. */
  @Override
  public void close() {
    thread.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(thread);
    store.close();
  }
}
