package coop.cirrane.node.policy;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.node.policy.ManualVoteStore.Vote;
import coop.cirrane.node.policy.rules.LedgerView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Visits the stored votes a few at a time, and deletes those past their deadline. If a decided
 * proposal lacks its vote, it loads that page, so that the vote waits behind no backlog.
 */
final class ManualVoteScanner {
  private static final Logger LOG = LoggerFactory.getLogger(ManualVoteScanner.class);
  private static final int MAX_VOTES_PER_STEP = 1_024;

  /** Each of these can read a page's tally on the replica thread. */
  private static final int MAX_OUTCOMES_PER_STEP = 32;

  private static final long FIRST_ROUND_DELAY_MS = 5_000;
  private static final long ROUND_INTERVAL_MS = 30_000;

  private final PolicyThread thread;
  private final LedgerView ledger;
  private final OwnVotes ownVotes;
  private final ManualVoteStore votes;
  private final ProposalLocator locator;
  private final PageLoader loader;
  private Optional<Digest> lastId = Optional.empty();
  private long nextRoundMs;

  /** The votes whose tally the replica thread has yet to read. */
  private int runningCount;

  ManualVoteScanner(PolicyThread thread, LedgerView ledger, OwnVotes ownVotes, PageLoader loader) {
    this.thread = thread;
    this.ledger = ledger;
    this.ownVotes = ownVotes;
    votes = ownVotes.store();
    locator = ownVotes.locator();
    this.loader = loader;
    nextRoundMs = thread.getElapsedMs() + FIRST_ROUND_DELAY_MS;
  }

  void scanVotes() {
    if (thread.getElapsedMs() < nextRoundMs || runningCount > 0) {
      return;
    }
    List<Vote> nextVotes = votes.listVotes(lastId, MAX_VOTES_PER_STEP);
    if (nextVotes.isEmpty()) {
      lastId = Optional.empty();
      nextRoundMs = thread.getElapsedMs() + ROUND_INTERVAL_MS;
    }
    List<Digest> expiredIds = new ArrayList<>();
    for (Vote vote : nextVotes) {
      if (runningCount == MAX_OUTCOMES_PER_STEP) {
        break;
      }
      lastId = Optional.of(vote.proposalId());
      // Block time is agreed, so a wrong local clock deletes no vote.
      if (vote.deadlineMs() < ledger.getTimeMs()) {
        expiredIds.add(vote.proposalId());
      } else if (!vote.isRecorded() && ownVotes.isOwn(vote, Optional.empty())) {
        findOutcome(vote.proposalId()).ifPresent(outcome -> readTally(vote, outcome.number()));
      }
    }
    votes.updateVotes(List.of(), expiredIds);
  }

  private Optional<ProposalLocator.Outcome> findOutcome(Digest proposalId) {
    try {
      return locator.findOutcome(proposalId);
    } catch (HistoryUnavailableException e) {
      LOG.debug("Cannot check the manual vote on {}: {}", proposalId, e.getMessage());
      return Optional.empty();
    }
  }

  private void readTally(Vote vote, OptionalLong number) {
    runningCount++;
    locator
        .replica()
        .replicaThread()
        .execute(
            () -> {
              Optional<ProposalLocator.Location> location = locator.findLocation(number);
              thread.execute(() -> onTallyRead(vote, location));
            });
  }

  private void onTallyRead(Vote vote, Optional<ProposalLocator.Location> location) {
    runningCount--;
    if (location.isPresent() && location.get().recordedChoice() == Choice.BLANK) {
      var _ = loader.loadPage(location.get().number());
    } else if (votes.findVote(vote.proposalId()).equals(Optional.of(vote))) {
      // A successor's vote can have replaced the row during the read.
      votes.updateVotes(List.of(vote.markRecorded()), List.of());
    }
  }
}
