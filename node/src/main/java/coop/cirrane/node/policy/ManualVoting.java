package coop.cirrane.node.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Lists the ballots that await the operator and casts them. The public methods are thread-safe. */
public final class ManualVoting {
  /** A proposal can stay open past its deadline while the chain has fewer than three leaders. */
  private static final long RETENTION_AFTER_DEADLINE_MS = TimeUnit.DAYS.toMillis(30);

  private final String nodeId;
  private final ManualVoteFile file;
  private final Map<Digest, Deferral> deferrals;
  private final ReplicaAccess replica;
  private final Executor diskExecutor;
  private final Map<Digest, ManualVoteFile.Vote> votes = new HashMap<>();
  private boolean isWriting;

  /** The result of a manual vote on one proposal. */
  public enum Result {
    /** The vote is on disk, from this request or an equal earlier one. */
    ACCEPTED,
    /** The operator has already cast a different vote. */
    CONFLICTING,
    /** The proposal already has an outcome. */
    DECIDED,
    /** The proposal is unknown, or this node has already voted on it automatically. */
    NOT_AWAITING
  }

  /** The {@code count} of all awaiting ballots, and a range of them. */
  public record Listing(int count, List<ObjectNode> ballots) {}

  ManualVoting(
      String nodeId,
      ManualVoteFile file,
      Map<Digest, Deferral> deferrals,
      ReplicaAccess replica,
      Executor diskExecutor)
      throws IOException {
    this.nodeId = nodeId;
    this.file = file;
    this.deferrals = deferrals;
    this.replica = replica;
    this.diskExecutor = diskExecutor;
    file.read().forEach(vote -> votes.put(vote.proposalId(), vote));
  }

  /** Lists the awaiting ballots in the order in which the chain opened them. */
  public CompletableFuture<Listing> listAwaiting(int offset, int limit) {
    return CompletableFuture.supplyAsync(
        () -> {
          LedgerState state = replica.finalizedState().get();
          Collection<Deferral> awaiting = collectAwaiting(state).values();
          return new Listing(
              awaiting.size(),
              awaiting.stream()
                  .skip(offset)
                  .limit(limit)
                  .map(deferral -> describe(deferral, state))
                  .toList());
        },
        replica.executor());
  }

  /** Completes once the accepted votes are on disk. Their ballots are signed only after that. */
  public CompletableFuture<Map<Digest, Result>> castVotes(
      Collection<Digest> proposalIds, Choice choice) {
    checkArgument(choice != Choice.BLANK, "choice must not be BLANK");
    return CompletableFuture.supplyAsync(() -> startVoting(proposalIds, choice), replica.executor())
        .thenCompose(Function.identity());
  }

  Choice getChoice(Digest proposalId) {
    ManualVoteFile.Vote vote = votes.get(proposalId);
    return vote == null ? Choice.BLANK : vote.choice();
  }

  /** The file loses these votes at its next write. */
  void removeDecided(List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.content() instanceof Entry.Decision decision) {
        votes.remove(decision.proposalId());
      }
    }
  }

  Map<Digest, Deferral> collectAwaiting(LedgerState state) {
    if (state.hasQueuedWork()) {
      throw new ApiException(ErrorCode.UNAVAILABLE, "an epoch change is in progress");
    }
    Map<Digest, Deferral> awaiting = new LinkedHashMap<>();
    int nodeIndex = state.epoch().snapshot().indexOf(nodeId);
    if (nodeIndex < 0) {
      return awaiting;
    }
    for (Batch batch : state.getBatches()) {
      ChoiceVector recorded = batch.getRecordedChoices(nodeIndex);
      List<SignedProposal> proposals = batch.proposals();
      for (int position = 0; position < proposals.size(); position++) {
        boolean isOpen = recorded.get(position) == Choice.BLANK && !batch.isDecided(position);
        Deferral deferral = isOpen ? deferrals.get(proposals.get(position).id()) : null;
        if (deferral != null && deferral.isAwaiting()) {
          awaiting.put(deferral.proposal.id(), deferral);
        }
      }
    }
    return awaiting;
  }

  private static ObjectNode describe(Deferral deferral, LedgerState state) {
    Proposal proposal = deferral.proposal.proposal();
    return PolicyJson.describeProposal(
            deferral.proposal, state.findValue(proposal.type(), proposal.key()))
        .put("awaiting", deferral.action.toString())
        .put("reason", deferral.reason);
  }

  private CompletableFuture<Map<Digest, Result>> startVoting(
      Collection<Digest> proposalIds, Choice choice) {
    if (isWriting) {
      throw new ApiException(ErrorCode.UNAVAILABLE, "another manual vote is being written");
    }
    LedgerState state = replica.finalizedState().get();
    Map<Digest, Deferral> awaiting = collectAwaiting(state);
    Map<Digest, Result> results = new LinkedHashMap<>();
    List<Deferral> reserved = new ArrayList<>();
    for (Digest proposalId : proposalIds) {
      Choice earlierChoice = getChoice(proposalId);
      Deferral deferral = awaiting.get(proposalId);
      if (earlierChoice != Choice.BLANK) {
        results.put(proposalId, earlierChoice == choice ? Result.ACCEPTED : Result.CONFLICTING);
      } else if (deferral == null) {
        results.put(proposalId, Result.NOT_AWAITING);
      } else if (results.put(proposalId, Result.ACCEPTED) == null) {
        deferral.isReserved = true;
        reserved.add(deferral);
      }
    }
    votes
        .values()
        .removeIf(vote -> vote.deadlineMs() < state.timestampMs() - RETENTION_AFTER_DEADLINE_MS);
    return reserved.isEmpty()
        ? CompletableFuture.completedFuture(results)
        : writeVotes(reserved, choice).thenApply(_ -> results);
  }

  private CompletableFuture<?> writeVotes(List<Deferral> reserved, Choice choice) {
    List<ManualVoteFile.Vote> newVotes =
        reserved.stream()
            .map(
                deferral ->
                    new ManualVoteFile.Vote(
                        deferral.proposal.id(), choice, deferral.proposal.proposal().deadlineMs()))
            .toList();
    List<ManualVoteFile.Vote> allVotes = new ArrayList<>(votes.values());
    allVotes.addAll(newVotes);
    isWriting = true;
    return CompletableFuture.runAsync(() -> writeFile(allVotes), diskExecutor)
        .whenCompleteAsync(
            (_, error) -> {
              isWriting = false;
              for (Deferral deferral : reserved) {
                deferral.isReserved = false;
                deferral.action = error == null ? Action.valueOf(choice.name()) : Action.MANUAL;
              }
              if (error == null) {
                newVotes.forEach(vote -> votes.put(vote.proposalId(), vote));
                replica.reevaluateBallots().run();
              }
            },
            replica.executor());
  }

  private void writeFile(List<ManualVoteFile.Vote> allVotes) {
    try {
      file.write(allVotes);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the manual votes", e);
    }
  }
}
