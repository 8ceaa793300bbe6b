package coop.cirrane.node.policy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.OpenPosition;
import coop.cirrane.node.api.PresentTime;
import coop.cirrane.node.policy.AwaitingBatch.State;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.LedgerView;
import coop.cirrane.node.policy.rules.PolicyInput;
import coop.cirrane.node.policy.rules.PolicyJson;
import coop.cirrane.node.policy.rules.RuleSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Lists the ballots that await the operator and casts them. Blocks are read on the caller's thread,
 * and the policy thread only looks up and changes positions.
 */
public final class ManualVoting {
  /** 8 MiB of JSON, less the response's other fields. */
  private static final int MAX_PAGE_BYTES = (8 << 20) - (128 << 10);

  /** Of one proposal's current and cancelled values, as JSON. Its other fields need under 2 MiB. */
  private static final int MAX_BALLOT_VALUE_BYTES = 2 << 20;

  private static final long CALL_TIMEOUT_SECONDS = 10;

  private final String nodeId;
  private final PolicyThread thread;
  private final ReplicaAccess replica;
  private final LedgerView ledger;
  private final AwaitingIndex index;
  private final ManualVoteStore votes;
  private final DecidedProposals decidedProposals;

  /** The result of a manual vote on one proposal. */
  public enum Result {
    /** The vote is on disk, from this request or an equal earlier one. */
    ACCEPTED,
    /** The vote is on disk. It is recorded as late, because the proposal has an outcome. */
    LATE,
    /** The operator has already cast a different vote. */
    CONFLICTING,
    /** The proposal has an outcome, and this node has voted or the deadline has passed. */
    DECIDED,
    /**
     * The proposal is unknown or past its deadline, or this node has voted on it automatically or
     * has left the snapshot.
     */
    NOT_AWAITING,
    /** Nothing is stored. History that this node lacks or cannot read may hold the outcome. */
    UNAVAILABLE,

    /** The vote is yes on a rules version that this software does not implement. */
    UNSUPPORTED_RULES_VERSION
  }

  /** The {@code count} of all awaiting ballots, and the positions of one page. */
  record Page(int count, List<AwaitingIndex.Item> items, boolean hasMore) {}

  /** The ballots of a page. The list continues after {@code next}, if that is present. */
  record Listing(List<ObjectNode> ballots, Optional<BallotCursor> next) {}

  /** A proposal that a vote names. {@code decision} is absent while it is open. */
  record Target(
      DeferredChoice choice, Optional<DecidedProposals.Decision> decision, boolean isImplemented) {}

  ManualVoting(
      String nodeId,
      PolicyThread thread,
      ReplicaAccess replica,
      LedgerView ledger,
      AwaitingIndex index,
      ManualVoteStore votes,
      DecidedProposals decidedProposals) {
    this.nodeId = nodeId;
    this.thread = thread;
    this.replica = replica;
    this.ledger = ledger;
    this.index = index;
    this.votes = votes;
    this.decidedProposals = decidedProposals;
  }

  private <T> CompletableFuture<T> callPolicyThread(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, thread)
        .orTimeout(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Selects awaiting ballots in the order in which the chain opened them. */
  CompletableFuture<Page> selectPage(BallotCursor after, int offset, int limit) {
    return callPolicyThread(
        () -> {
          List<AwaitingIndex.Item> items = index.listOpen(after, offset, limit + 1);
          items.forEach(item -> checkEvaluated(item.state()));
          return new Page(
              index.countOpen(),
              items.subList(0, Math.min(limit, items.size())),
              items.size() > limit);
        });
  }

  private static void checkEvaluated(State state) {
    if (state == State.RULES) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, "the policy is still being applied to the open proposals");
    }
  }

  /**
   * Reads the proposals of a page from their blocks. What {@code addDetails} adds to a ballot
   * counts in the page's size.
   */
  Listing describePage(Page page, Consumer<ObjectNode> addDetails) {
    List<ObjectNode> ballots = new ArrayList<>();
    List<SignedProposal> proposals = List.of();
    BallotCursor last = BallotCursor.START;
    long byteCount = 0;
    for (AwaitingIndex.Item item : page.items()) {
      if (item.cursor().height() != last.height()) {
        proposals = replica.readProposals().apply(item.cursor().height());
      }
      SignedProposal proposal = proposals.get(item.cursor().position());
      ObjectNode ballot =
          PolicyJson.describeChanges(
                  PolicyInput.createAll(proposal.proposal(), proposal.id(), ledger))
              .put(
                  "awaiting",
                  (item.state() == State.OPERATOR ? Action.MANUAL : Action.WEBHOOK).toString())
              .put("member_key", proposal.proposal().memberKey().toHex())
              .put("nonce", HexFormat.of().toHexDigits(proposal.proposal().nonce()))
              .put("reason", item.reason())
              .put("cursor", item.cursor().toString());
      addDetails.accept(ballot);
      omitExcessValues(ballot);
      byteCount += Json.toBytes(ballot).length + ",".length();
      if (byteCount > MAX_PAGE_BYTES && !ballots.isEmpty()) {
        return new Listing(ballots, Optional.of(last));
      }
      ballots.add(ballot);
      last = item.cursor();
    }
    return new Listing(ballots, page.hasMore() ? Optional.of(last) : Optional.empty());
  }

  /** The proposal's own values are never omitted, since the vote is on them. */
  private static void omitExcessValues(ObjectNode ballot) {
    long byteCount = 0;
    for (JsonNode change : ballot.has("changes") ? ballot.get("changes") : List.of(ballot)) {
      byteCount = countOrOmitValue(change, "current_value", byteCount);
      for (JsonNode version : change.path("cancels")) {
        byteCount = countOrOmitValue(version, "value", byteCount);
      }
    }
  }

  /** Returns {@code byteCount} plus the size of the field, if it stays. */
  private static long countOrOmitValue(JsonNode parent, String field, long byteCount) {
    if (!parent.path(field).isTextual()) {
      return byteCount;
    }
    if (byteCount >= MAX_BALLOT_VALUE_BYTES) {
      ((ObjectNode) parent).put(field + "_omitted", true).remove(field);
      return byteCount;
    }
    return byteCount + Json.toBytes(parent.get(field)).length;
  }

  /** Reads the deadlines of open proposals, each block once. */
  List<Target> createOpenTargets(List<OpenPosition> positions, Choice choice) {
    List<Target> targets = new ArrayList<>();
    Multimaps.index(positions, OpenPosition::openingHeight)
        .asMap()
        .forEach(
            (height, batchPositions) -> {
              List<SignedProposal> proposals = replica.readProposals().apply(height);
              for (OpenPosition open : batchPositions) {
                SignedProposal proposal = proposals.get(open.position());
                targets.add(
                    new Target(
                        new DeferredChoice(
                            proposal.id(),
                            open.openingHash(),
                            open.position(),
                            proposal.proposal().deadlineMs(),
                            choice),
                        Optional.empty(),
                        RuleSet.isImplemented(proposal.proposal())));
              }
            });
    return targets;
  }

  static Target createLateTarget(
      Digest proposalId, DecidedProposals.Decision decision, Choice choice) {
    return new Target(
        new DeferredChoice(
            proposalId, decision.openingHash(), decision.position(), decision.deadlineMs(), choice),
        Optional.of(decision),
        decision.isImplemented());
  }

  /** Completes once the accepted votes are on disk. Their ballots are signed only after that. */
  CompletableFuture<Map<Digest, Result>> castVotes(List<Target> targets, PresentTime present) {
    return callPolicyThread(
        () -> {
          Map<Digest, Result> results = new HashMap<>();
          List<DeferredChoice> choices = new ArrayList<>();
          for (Target target : targets) {
            DeferredChoice choice = target.choice();
            Choice earlierChoice = readStoredChoice(choice.proposalId());
            Result result;
            if (earlierChoice == Choice.BLANK) {
              result = checkNewVote(target, present);
              if (result == Result.ACCEPTED || result == Result.LATE) {
                choices.add(choice);
              }
            } else {
              result = earlierChoice == choice.choice() ? Result.ACCEPTED : Result.CONFLICTING;
            }
            results.put(choice.proposalId(), result);
          }
          storeAndCast(choices);
          return results;
        });
  }

  private Result checkNewVote(Target target, PresentTime present) {
    DeferredChoice choice = target.choice();
    if (choice.choice() == Choice.YES && !target.isImplemented()) {
      return Result.UNSUPPORTED_RULES_VERSION;
    }
    if (replica.finalizedState().get().epoch().snapshot().indexOf(nodeId) < 0) {
      return Result.NOT_AWAITING;
    }
    if (!replica.hasCurrentKeys().getAsBoolean()) {
      return Result.UNAVAILABLE;
    }
    Optional<AwaitingBatch> batch = index.findBatch(choice.openingHash());
    boolean isAwaiting =
        batch.filter(held -> held.getState(choice.position()) != State.NONE).isPresent();
    if (target.decision().isEmpty()) {
      if (!isAwaiting || choice.deadlineMs() < ledger.getTimeMs()) {
        return Result.NOT_AWAITING;
      }
      return batch.orElseThrow().decidedPositions.get(choice.position())
          ? Result.LATE
          : Result.ACCEPTED;
    }
    DecidedProposals.Decision decision = target.decision().get();
    // On an idle ledger, the block that records a late vote has the time of the wall clocks.
    return !decision.canRecordChoice(choice.choice())
            || (!isAwaiting && hasChosen(choice))
            || present.isPastDeadline(choice.deadlineMs())
        ? Result.DECIDED
        : Result.LATE;
  }

  /**
   * The query follows every choice that this thread has passed to the replica. The replica forgets
   * a choice once the chain holds it, so the chain is read afterwards.
   */
  private boolean hasChosen(DeferredChoice choice) {
    return replica.hasChoice().test(choice)
        || decidedProposals
            .find(choice.proposalId())
            .filter(decision -> decision.canRecordChoice(choice.choice()))
            .isEmpty();
  }

  private Choice readStoredChoice(Digest proposalId) {
    try {
      return votes.getChoice(proposalId);
    } catch (RuntimeException e) {
      replica.onFailure().accept(e);
      throw e;
    }
  }

  private void storeAndCast(List<DeferredChoice> choices) {
    if (choices.isEmpty()) {
      return;
    }
    try {
      votes.writeVotes(
          Lists.transform(
              choices,
              choice ->
                  new ManualVoteStore.Vote(
                      choice.proposalId(), choice.choice(), choice.deadlineMs(), false)));
    } catch (IOException | RuntimeException e) {
      var failure = new IOException("cannot write the manual votes: " + e.getMessage(), e);
      replica.onFailure().accept(failure);
      throw new UncheckedIOException(failure);
    }
    for (DeferredChoice choice : choices) {
      index
          .findBatch(choice.openingHash())
          .ifPresent(batch -> index.setState(batch, choice.position(), State.NONE));
    }
    replica.castBallots().accept(choices);
  }
}
