package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.mempool.Outbox;
import coop.cirrane.consensus.pacing.Availability;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Views;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Ends the term of a leader that commits blocks and omits an input of this node. An input's age
 * counts unless the load {@linkplain #isExplainedByLoad explains} it, and no load explains the wait
 * of a {@linkplain InputMarks marked} input. See journal/marked-inputs.md.
 */
public final class Objector {
  private static final int BUSY_PERCENT = 50;

  /** How long a term may keep inputs waiting just below the threshold, or in a backlog above it. */
  private static final long MAX_SLOW_TIME_MS = 10_000;

  /** Above the usual wait for a block, and early enough to spare an honest leader the objection. */
  private static final long MARK_DELAY_MS = Tuning.OBJECTION_DELAY_MS / 2;

  /** An input that has waited at least {@code waitMs} without an explanation. */
  private record Omission(Inputs input, long waitMs) {}

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final Pacemaker pacemaker;
  private final Availability availability;
  private final InputPipeline pipeline;
  private final Outbox outbox;
  private final EscalatedInput escalatedInput;

  /** Decisions wait for these nodes, and fewer of them cause fewer false objections. */
  private final boolean isHeavyNode;

  private final BlockShares shares;
  private final InputMarks marks;

  /** The first window of the term that the following fields describe. */
  private long termWindow = -1;

  private final BitSet objectors = new BitSet();
  private long firstReceivedMs;
  private long sentMs;
  private long slowTimeMs;
  private boolean isLeaderInformed;

  /** The notarized view at {@link #sampleMs}. Inputs are judged once the tip has reached it. */
  private long sampleView = Views.BASE_VIEW;

  private long sampleMs = ReplicaContext.NEVER_MS;
  private long searchMs = ReplicaContext.NEVER_MS;
  private long nextSearchMs = ReplicaContext.NEVER_MS;
  private long committedMs = ReplicaContext.NEVER_MS;
  private long refusedMs = ReplicaContext.NEVER_MS;
  private long resumedMs = ReplicaContext.NEVER_MS;

  public Objector(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      Pacemaker pacemaker,
      Availability availability,
      InputPipeline pipeline,
      Outbox outbox,
      EscalatedInput escalatedInput) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.pacemaker = pacemaker;
    this.availability = availability;
    this.pipeline = pipeline;
    this.outbox = outbox;
    this.escalatedInput = escalatedInput;
    shares = new BlockShares(context);
    marks = new InputMarks(context, this::needsBlock);
    isHeavyNode = context.schedule.streamHeavyNodes().anyMatch(index -> index == context.selfIndex);
  }

  public void onObjection(int senderIndex, long window) {
    followTerm();
    if (context.schedule.getTerms().getTermWindow(window) == termWindow) {
      if (objectors.isEmpty()) {
        firstReceivedMs = context.getNowMs();
        pacemaker.contestTerm();
        if (context.isLeader(termWindow)) {
          context.log(context.getNodeId(senderIndex) + " objects to this node's term");
        }
      }
      objectors.set(senderIndex);
    }
  }

  private void followTerm() {
    if (termWindow != pacemaker.getTermWindow()) {
      termWindow = pacemaker.getTermWindow();
      objectors.clear();
      marks.clear();
      sentMs = ReplicaContext.NEVER_MS;
      slowTimeMs = 0;
      isLeaderInformed = false;
    }
  }

  /** Notes that this node could not run, so that its own delay is not blamed on the leader. */
  public void onResumed() {
    resumedMs = context.getNowMs();
  }

  public void onCommitted(Block block) {
    shares.onCommitted(block, outbox.listLastOpenedProposals());
    committedMs = context.getNowMs();
  }

  /** Returns whether this node has objected to the current term. Its link may be the cause. */
  public boolean hasObjected() {
    return sentMs != ReplicaContext.NEVER_MS;
  }

  /** Notes that this node has refused a proposal, because too many of its member wait. */
  public void onProposalRefused() {
    refusedMs = context.getNowMs();
  }

  /** In a large cluster the leader is told first, so an honest one spares all nodes the message. */
  public void objectIfDue() {
    followTerm();
    long nowMs = context.getNowMs();
    long timeoutMs = pacemaker.getTimeoutMs();
    if (context.selfIndex < 0) {
      return;
    }
    // A leader can announce its end to this node alone, so that only postpones the messages.
    long extraMs = pacemaker.isTermEnding() ? timeoutMs / 4 : 0;
    // In a backlog, an honest leader needs longer to hand over.
    long pauseMs = (availability.hasBacklog() ? 2 * timeoutMs : timeoutMs * 3 / 4) + extraMs;
    // A node would otherwise time out a leader that never got the objection.
    if (!objectors.isEmpty()
        && !isLeaderInformed
        && nowMs - firstReceivedMs >= timeoutMs / 4 + extraMs) {
      informLeader();
    }
    // Without commits the term ends anyway, and every node would object at once.
    if (nowMs - sentMs < pauseMs
        || nowMs - committedMs > 2 * timeoutMs
        || isContestedByHonestNode()) {
      return;
    }
    Optional<Omission> omitted = findOmittedInput();
    if (omitted.isEmpty()) {
      return;
    }
    boolean isFirst = !hasObjected();
    if (isFirst) {
      context.log(
          "this node objects to the term of "
              + context.getNodeId(context.schedule.getLeader(termWindow))
              + ", which omits "
              + describeOmission(omitted.get()));
    }
    if (isFirst && context.getNodeCount() > context.replica.config().directSendLimit()) {
      informLeader();
    } else {
      context.send(context.schedule.streamNodesByWeight(), createObjection());
    }
    sentMs = nowMs;
  }

  private String describeOmission(Omission omission) {
    Inputs input = omission.input();
    String kind = input.records().isEmpty() ? "an input" : "a record";
    if (!input.proposals().isEmpty()) {
      kind = "a proposal";
    } else if (!input.records().isEmpty() && !pipeline.isPrompt(input.records().getFirst())) {
      kind = "a record on old or decided proposals";
    }
    return "%s (min_wait_ms %s, marked_ms %s, backlog %s, usual_rate %s, node_weight %s)"
        .formatted(
            kind,
            omission.waitMs(),
            marks.findMarkedMs(input).map(markedMs -> context.getNowMs() - markedMs).orElse(0L),
            availability.hasBacklog(),
            availability.hasUsualRate(),
            context.getWeight(context.selfIndex));
  }

  private boolean isContestedByHonestNode() {
    return 3 * objectors.stream().mapToLong(context::getWeight).sum()
        >= context.epoch.snapshot().totalWeight();
  }

  private void informLeader() {
    isLeaderInformed = true;
    context.send(context.schedule.getLeader(termWindow), createObjection());
  }

  private Message createObjection() {
    return new Message.Objection(context.getEpochNumber(), certificates.getCurrentWindow());
  }

  /** Judges by blocks that this node has executed, so a node that lags does not object. */
  private Optional<Omission> findOmittedInput() {
    long nowMs = context.getNowMs();
    long tipView = tree.getTipState().view();
    if (tipView < sampleView || nowMs < nextSearchMs) {
      return Optional.empty();
    }
    long judgedMs = tipView >= certificates.getNotarizedView() ? nowMs : sampleMs;
    sampleView = certificates.getNotarizedView();
    sampleMs = nowMs;
    long endMs = judgedMs - pacemaker.getRoundTripMs();
    List<Inputs> overdue = pipeline.streamOverdueInputs(endMs - MARK_DELAY_MS).toList();
    marks.updateMarks(overdue, context.schedule.getLeader(termWindow));
    if (!overdue.isEmpty()) {
      pauseSearch(availability.hasBacklog());
    }
    // A slow node also reads certificates late, and in an overload a new leader would not help.
    boolean isSlow =
        context.delays.getLoadPercent() >= BUSY_PERCENT
            || availability.findDeclineReason().isPresent();
    long delayMs = Tuning.OBJECTION_DELAY_MS * (isSlow ? 2 : 1);
    if (pacemaker.getTermWorkMs() < Tuning.OBJECTION_DELAY_MS || endMs - delayMs < resumedMs) {
      return Optional.empty();
    }
    if (overdue.isEmpty()) {
      var _ = addSlowTime(false);
      return Optional.empty();
    }
    // A change of leader adds to a backlog, so each successor would get an objection in turn.
    if (availability.hasBacklog()) {
      if (pipeline.streamOverdueInputs(endMs - delayMs).findAny().isPresent()) {
        availability.renewBacklog();
      }
      Optional<Omission> slow = streamOmittedInputs(endMs, delayMs, delayMs).findFirst();
      return addSlowTime(slow.isPresent()) ? slow : findLongOmission(endMs);
    }
    // Refusals keep the wait near a second, and would hide a leader that throttles a member.
    boolean isRefusing = nowMs - refusedMs < delayMs;
    Predicate<Omission> isThrottled = each -> isRefusing && !each.input().proposals().isEmpty();
    Optional<Omission> slow =
        isHeavyNode || isRefusing
            ? streamOmittedInputs(endMs, delayMs / 2, delayMs)
                .filter(each -> isHeavyNode || isThrottled.test(each))
                .findFirst()
            : Optional.empty();
    return addSlowTime(slow.isPresent()) || slow.filter(isThrottled).isPresent()
        ? slow
        : streamOmittedInputs(endMs, delayMs, delayMs)
            .findFirst()
            .or(() -> findLongOmission(endMs));
  }

  private Optional<Omission> findLongOmission(long endMs) {
    long waitMs = Tuning.BACKLOG_OBJECTION_DELAY_MS;
    return pacemaker.getTermWorkMs() >= waitMs && endMs - waitMs >= resumedMs
        ? streamOmittedInputs(endMs, waitMs, waitMs / 2).findFirst()
        : Optional.empty();
  }

  /**
   * Returns the inputs that had waited {@code waitMs} at {@code endMs}. If the load explains that,
   * they must also have been marked for {@code markWaitMs}.
   */
  private Stream<Omission> streamOmittedInputs(long endMs, long waitMs, long markWaitMs) {
    return pipeline
        .streamOverdueInputs(endMs - waitMs)
        .filter(
            input ->
                marks.isMarkedBefore(input, endMs - markWaitMs)
                    || !isExplainedByLoad(input, waitMs))
        .filter(this::needsBlock)
        .map(input -> new Omission(input, waitMs));
  }

  /**
   * Returns whether an honest leader can keep {@code input} waiting for {@code waitMs}. A long wait
   * needs a backlog that drains, in which this node gets its share, in order.
   */
  private boolean isExplainedByLoad(Inputs input, long waitMs) {
    boolean isDraining = availability.hasBacklog() && availability.hasUsualRate();
    if (!input.proposals().isEmpty()) {
      SignedProposal signed = input.proposals().getFirst();
      String memberId = signed.proposal().memberId();
      boolean hasShare =
          isDraining && (shares.hasFloodShare(memberId) || shares.hasMemberShare(memberId));
      return waitMs >= Tuning.BACKLOG_OBJECTION_DELAY_MS
          ? hasShare && !outbox.isOvertaken(signed)
          : hasShare || shares.isFlooding(memberId);
    }
    return isDraining
        && shares.areRecordsSaturated()
        && input.records().stream()
            .anyMatch(
                record ->
                    shares.isSignedBySelf(record)
                        && (shares.hasRecordShare() || !pipeline.isPrompt(record)));
  }

  /**
   * Returns whether inputs have been slow for too long in this term. Prompt ones lower that time.
   */
  private boolean addSlowTime(boolean hasSlowInput) {
    long elapsedMs = Math.min(context.getNowMs() - searchMs, pacemaker.getTimeoutMs());
    searchMs = context.getNowMs();
    slowTimeMs = Math.max(0, slowTimeMs + (hasSlowInput ? elapsedMs : -elapsedMs / 3));
    return hasSlowInput && slowTimeMs >= MAX_SLOW_TIME_MS;
  }

  private boolean needsBlock(Inputs input) {
    boolean needsBlock = escalatedInput.needsBlock(context.selfIndex, input);
    pauseSearch(!needsBlock);
    return needsBlock;
  }

  /** A check is costly, and a search that skips an input repeats it for each further one. */
  private void pauseSearch(boolean isSkipped) {
    long pauseMs = isSkipped ? pacemaker.getTimeoutMs() / 2 : 2 * Tuning.TICK_INTERVAL_MS;
    nextSearchMs = Math.max(nextSearchMs, context.getNowMs() + pauseMs);
  }
}
