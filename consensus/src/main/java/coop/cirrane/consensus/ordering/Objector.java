package coop.cirrane.consensus.ordering;

import com.google.common.collect.EvictingQueue;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.Availability;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.vote.Views;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Ends the term of a leader that commits blocks and omits an input of this node. Nobody checks an
 * objection, since it only holds the leader to {@link Tuning#TERM_WORK_MS}. See
 * journal/leader-terms.md.
 */
public final class Objector {
  private static final int BUSY_PERCENT = 50;

  /** How long a term may keep inputs waiting just below the threshold, or in a backlog above it. */
  private static final long MAX_SLOW_TIME_MS = 10_000;

  /** Just under the proposals per second that an honest leader gives a member with a backlog. */
  private static final int SERVED_PROPOSAL_RATE = 500;

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final Pacemaker pacemaker;
  private final Availability availability;
  private final InputPipeline pipeline;
  private final EscalatedInput escalatedInput;

  /** Decisions wait for these nodes, and fewer of them cause fewer false objections. */
  private final boolean isHeavyNode;

  private final Queue<Block> recentBlocks = EvictingQueue.create(8);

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
      EscalatedInput escalatedInput) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.pacemaker = pacemaker;
    this.availability = availability;
    this.pipeline = pipeline;
    this.escalatedInput = escalatedInput;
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
    recentBlocks.add(block.withoutDecodedBody());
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
    Optional<Inputs> omitted = findOmittedInput();
    if (omitted.isEmpty()) {
      return;
    }
    boolean isFirst = !hasObjected();
    if (isFirst) {
      context.log(
          "this node objects to the term of "
              + context.getNodeId(context.schedule.getLeader(termWindow))
              + ", which omits "
              + describeInput(omitted.get()));
    }
    if (isFirst && context.getNodeCount() > context.replica.config().directSendLimit()) {
      informLeader();
    } else {
      context.send(context.schedule.streamNodesByWeight(), createObjection());
    }
    sentMs = nowMs;
  }

  private static String describeInput(Inputs input) {
    if (!input.proposals().isEmpty()) {
      return "a proposal";
    }
    return input.records().isEmpty() ? "an input" : "a record";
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
  private Optional<Inputs> findOmittedInput() {
    long nowMs = context.getNowMs();
    long tipView = tree.getTipState().view();
    if (tipView < sampleView || nowMs < nextSearchMs) {
      return Optional.empty();
    }
    long judgedMs = tipView >= certificates.getNotarizedView() ? nowMs : sampleMs;
    sampleView = certificates.getNotarizedView();
    sampleMs = nowMs;
    // A slow node also reads certificates late, and in an overload a new leader would not help.
    boolean isSlow =
        context.delays.getLoadPercent() >= BUSY_PERCENT
            || availability.findDeclineReason().isPresent();
    long delayMs = Tuning.OBJECTION_DELAY_MS * (isSlow ? 2 : 1);
    long endMs = judgedMs - pacemaker.getRoundTripMs();
    if (pacemaker.getTermWorkMs() < Tuning.OBJECTION_DELAY_MS || endMs - delayMs < resumedMs) {
      return Optional.empty();
    }
    long longWaitStartMs = endMs - Tuning.BACKLOG_OBJECTION_DELAY_MS;
    // A change of leader adds to a backlog, so each successor would get an objection in turn.
    if (availability.hasBacklog()) {
      Optional<Inputs> slow = findInputBefore(endMs - delayMs);
      if (slow.isPresent()) {
        availability.renewBacklog();
      }
      if (addSlowTime(slow.isPresent())) {
        return slow;
      }
      return slow.isPresent()
              && pacemaker.getTermWorkMs() >= Tuning.BACKLOG_OBJECTION_DELAY_MS
              && longWaitStartMs >= resumedMs
          ? findInputBefore(longWaitStartMs)
          : Optional.empty();
    }
    Map<String, Boolean> isServedByMember = new HashMap<>();
    Predicate<Inputs> isOmitted = input -> !isServed(input, isServedByMember) && needsBlock(input);
    // Refusals keep the wait near a second, and would hide a leader that throttles a member.
    boolean isRefusing = nowMs - refusedMs < delayMs;
    Optional<Inputs> slow =
        pipeline
            .streamOverdueInputs(endMs - delayMs / 2)
            .filter(input -> isHeavyNode || (isRefusing && !input.proposals().isEmpty()))
            .filter(isOmitted)
            .findFirst();
    if (addSlowTime(slow.isPresent())
        || (isRefusing && slow.filter(input -> !input.proposals().isEmpty()).isPresent())) {
      return slow;
    }
    return pipeline
        .streamOverdueInputs(endMs - delayMs)
        .filter(isOmitted)
        .findFirst()
        .or(
            () ->
                isServedByMember.containsValue(true)
                    ? findInputBefore(longWaitStartMs)
                    : Optional.empty());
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

  private Optional<Inputs> findInputBefore(long timeMs) {
    return pipeline.streamOverdueInputs(timeMs).filter(this::needsBlock).findFirst();
  }

  /** Returns whether the input is a proposal that waits because its member floods the leader. */
  private boolean isServed(Inputs input, Map<String, Boolean> isServedByMember) {
    return input.proposals().stream()
        .anyMatch(
            signed ->
                isServedByMember.computeIfAbsent(signed.proposal().memberId(), this::isServed));
  }

  private boolean isServed(String memberId) {
    long proposalCount =
        recentBlocks.stream()
            .skip(1)
            .flatMap(block -> block.listProposals().stream())
            .filter(signed -> signed.proposal().memberId().equals(memberId))
            .count();
    LongSummaryStatistics timesMs =
        recentBlocks.stream().mapToLong(block -> block.header().timestampMs()).summaryStatistics();
    boolean isServed =
        proposalCount > 0
            && 1_000 * proposalCount
                >= SERVED_PROPOSAL_RATE * (timesMs.getMax() - timesMs.getMin());
    pauseSearch(isServed);
    return isServed;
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
