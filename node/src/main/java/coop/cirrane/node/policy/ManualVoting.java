package coop.cirrane.node.policy;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.node.api.PresentTime;
import coop.cirrane.node.policy.AwaitingPage.State;
import coop.cirrane.node.policy.ProposalLocator.Location;
import coop.cirrane.node.policy.VoteTargets.Target;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.LedgerView;
import coop.cirrane.node.policy.rules.PolicyInput;
import coop.cirrane.node.policy.rules.PolicyJson;
import coop.cirrane.node.policy.rules.RuleBudget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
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

  private final PolicyThread thread;
  private final ProposalLocator locator;
  private final ReplicaAccess replica;
  private final LedgerViews.FinalView ledger;
  private final DeferredBallots deferred;
  private final AwaitingIndex index;
  private final ChoiceSender sender;
  private final PageLoader loader;
  private final OwnVotes votes;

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
    /** Nothing is stored. This node lacks the proposal's history, or cannot sign at present. */
    UNAVAILABLE,

    /** The vote is yes on a rules version that this software does not implement. */
    UNSUPPORTED_RULES_VERSION,
    /** Only the board can vote on the proposal. */
    RESERVED
  }

  /** On whose authority a vote is cast. */
  enum Authority {
    OPERATOR,
    BOARD
  }

  /** The votes of one call. {@code failedHeights} are the pages that could not be loaded. */
  private record Call(
      Choice choice, Authority authority, PresentTime present, Set<Long> failedHeights) {}

  /** The {@code count} of all awaiting ballots, and the positions of one page. */
  record Selection(int count, List<AwaitingIndex.Item> items, boolean hasMore) {}

  /** The ballots of a page. The list continues after {@code next}, if that is present. */
  record Listing(List<ObjectNode> ballots, Optional<BallotCursor> next) {}

  ManualVoting(
      PolicyThread thread,
      ProposalLocator locator,
      LedgerViews.FinalView ledger,
      DeferredBallots deferred,
      OwnVotes votes) {
    this.thread = thread;
    this.locator = locator;
    this.ledger = ledger;
    this.votes = votes;
    replica = locator.replica();
    this.deferred = deferred;
    index = deferred.index;
    sender = deferred.sender;
    loader = deferred.loader;
  }

  VoteTargets startLookup(List<Digest> proposalIds, Consumer<Runnable> awaitOnReplica) {
    return new VoteTargets(locator, proposalIds, awaitOnReplica);
  }

  private <T> CompletableFuture<T> callPolicyThread(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, thread)
        .orTimeout(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Selects awaiting ballots in the order in which the chain opened them. */
  CompletableFuture<Selection> selectPage(
      BallotCursor after, int offset, int limit, Optional<String> type) {
    return callPolicyThread(
        () -> {
          List<AwaitingIndex.Item> items = index.listOpen(after, offset, limit + 1, type);
          items.forEach(item -> checkEvaluated(item.state()));
          deferred.holds.writeHolds(); // A crash must not release a ballot that was listed.
          return new Selection(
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
  Listing describePage(Selection page, Consumer<ObjectNode> addDetails) {
    List<ObjectNode> ballots = new ArrayList<>();
    BallotCursor last = BallotCursor.START;
    long byteCount = 0;
    for (AwaitingIndex.Item item : page.items()) {
      SignedProposal proposal = AwaitingPage.readProposal(item.batch(), item.cursor().position());
      ObjectNode ballot =
          PolicyJson.describeChanges(
                  PolicyInput.createAll(proposal.proposal(), proposal.id(), ledger))
              .put("awaiting", getAwaitedAction(item).toString())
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

  private static Action getAwaitedAction(AwaitingIndex.Item item) {
    if (item.state() != State.OPERATOR) {
      return Action.WEBHOOK;
    }
    return item.isReserved() ? Action.BOARD : Action.MANUAL;
  }

  /** Returns the IDs of those {@code targets} that were held, once their release is on disk. */
  CompletableFuture<List<Digest>> releaseHolds(List<Target> targets) {
    return callWithPages(
        targets,
        failedHeights -> {
          if (!failedHeights.isEmpty()) {
            throw new ApiException(
                ErrorCode.UNAVAILABLE, "this node cannot tell at present whether it has voted");
          }
          List<Digest> releasedIds = new ArrayList<>();
          for (Target target : targets) {
            if (target.location().isPresent() && releaseHold(target.location().get())) {
              releasedIds.add(target.proposalId());
            }
          }
          deferred.holds.writeHolds();
          return releasedIds;
        });
  }

  /** A position that the rules have not reached can be held by the policy at its opening. */
  private boolean releaseHold(Location location) {
    AwaitingPage page = index.findPage(location.number());
    int position = location.position();
    if (page == null) {
      return false;
    }
    if (page.getState(position) == State.RULES) {
      SignedProposal proposal = AwaitingPage.readProposal(page.batch, position);
      LedgerView view = index.createView(ledger, page, position, proposal);
      deferred.holds.holdByOpeningPolicy(
          page, position, proposal, view, RuleBudget::new, () -> false);
    }
    return deferred.releaseHold(page, position);
  }

  /** Releases the open ballots that are held for the operator, and returns their count. */
  CompletableFuture<Integer> releaseOperatorHolds() {
    return callPolicyThread(
        () -> {
          int count = 0;
          for (AwaitingPage page : index.listOpenPages()) {
            for (int position : page.heldPositions.stream().toArray()) {
              if (!page.boardPositions.get(position) && deferred.releaseHold(page, position)) {
                count++;
              }
            }
          }
          deferred.holds.writeHolds();
          return count;
        });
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

  /** Completes once the accepted votes are on disk. Their ballots are signed only after that. */
  CompletableFuture<Map<Digest, Result>> castVotes(
      List<Target> targets, Choice choice, Authority authority, PresentTime present) {
    return callWithPages(
        targets,
        failedHeights -> decideVotes(targets, new Call(choice, authority, present, failedHeights)));
  }

  /** Runs {@code task} on the policy thread, with the result of {@link #loadPages}. */
  private <T> CompletableFuture<T> callWithPages(
      List<Target> targets, Function<Set<Long>, T> task) {
    return callPolicyThread(() -> loadPages(targets))
        .thenCompose(loaded -> loaded)
        .orTimeout(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .thenCompose(failedHeights -> callPolicyThread(() -> task.apply(failedHeights)));
  }

  /**
   * Only the replica and its signer know whether this node has chosen on a position that the index
   * lacks. A lagging replica asks about a page in parts, so the index can hold the page's other
   * positions. Returns the heights of the pages for which they could not tell.
   */
  private CompletableFuture<Set<Long>> loadPages(List<Target> targets) {
    Map<Long, CompletableFuture<Boolean>> loadsByHeight = new HashMap<>();
    for (Target target : targets) {
      if (target.refusal().isEmpty()
          && target.recordedChoice() == Choice.BLANK
          && readStoredChoice(target) == Choice.BLANK) {
        Location location = target.location().orElseThrow();
        AwaitingPage page = index.findPage(location.number());
        if (page != null) {
          index.renewRetention(page);
        }
        if (page == null || page.getState(location.position()) == State.NONE) {
          loadsByHeight.computeIfAbsent(
              location.getHeight(), _ -> loader.loadPage(location.number()));
        }
      }
    }
    return CompletableFuture.allOf(loadsByHeight.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> Set.copyOf(Maps.filterValues(loadsByHeight, load -> !load.join()).keySet()));
  }

  private Map<Digest, Result> decideVotes(List<Target> targets, Call call) {
    Map<Digest, Result> results = new HashMap<>();
    List<Target> accepted = new ArrayList<>();
    int voterNumber = locator.getVoterNumber();
    for (Target target : targets) {
      Choice earlierChoice = readStoredChoice(target);
      Result result;
      if (earlierChoice == Choice.BLANK) {
        result = voterNumber < 0 ? Result.NOT_AWAITING : checkNewVote(target, call);
        if (result == Result.ACCEPTED || result == Result.LATE) {
          accepted.add(target);
        }
      } else {
        result = earlierChoice == call.choice ? Result.ACCEPTED : Result.CONFLICTING;
      }
      results.put(target.proposalId(), result);
    }
    storeAndCast(accepted, call.choice, voterNumber);
    return results;
  }

  private Result checkNewVote(Target target, Call call) {
    if (!replica.hasCurrentKeys().getAsBoolean()) {
      return Result.UNAVAILABLE;
    }
    if (target.refusal().isPresent()) {
      return target.refusal().get();
    }
    Location location = target.location().orElseThrow();
    Result refusal = target.isDecided() ? Result.DECIDED : Result.NOT_AWAITING;
    if (target.recordedChoice() != Choice.BLANK || location.deadlineMs() < ledger.getTimeMs()) {
      return refusal;
    }
    AwaitingPage page = index.findPage(location.number());
    if (page == null || page.getState(location.position()) == State.NONE) {
      boolean isUnknown =
          call.failedHeights.contains(location.getHeight())
              || loader.isPostponed(location.number());
      return isUnknown ? Result.UNAVAILABLE : refusal;
    }
    if (!page.getState(location.position()).needsChoice()) {
      return refusal;
    }
    try {
      if (call.authority == Authority.OPERATOR && deferred.isReserved(page, location.position())) {
        return Result.RESERVED;
      }
    } catch (HistoryUnavailableException _) {
      return Result.UNAVAILABLE;
    }
    // On an idle ledger, the block that records a late vote has the time of the wall clocks.
    if (target.isDecided() && call.present.isPastDeadline(location.deadlineMs())) {
      return Result.DECIDED;
    }
    return page.decidedPositions.get(location.position()) ? Result.LATE : Result.ACCEPTED;
  }

  private Choice readStoredChoice(Target target) {
    try {
      return votes.getChoice(target.proposalId(), target.location().map(Location::batch));
    } catch (RuntimeException e) {
      replica.onFailure().accept(e);
      throw e;
    }
  }

  private void storeAndCast(List<Target> targets, Choice choice, int voterNumber) {
    try {
      votes
          .store()
          .writeVotes(
              Lists.transform(
                  targets,
                  target ->
                      new ManualVoteStore.Vote(
                          target.proposalId(),
                          choice,
                          target.location().orElseThrow().deadlineMs(),
                          false,
                          OptionalInt.of(voterNumber))));
    } catch (IOException | RuntimeException e) {
      var failure = new IOException("cannot write the manual votes: " + e.getMessage(), e);
      replica.onFailure().accept(failure);
      throw new UncheckedIOException(failure);
    }
    for (Target target : targets) {
      Location location = target.location().orElseThrow();
      sender.addChoice(
          requireNonNull(index.findPage(location.number())), location.position(), choice);
    }
    sender.sendChoices();
  }
}
