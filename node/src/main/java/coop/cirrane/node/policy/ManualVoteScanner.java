package coop.cirrane.node.policy;

import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.node.policy.rules.LedgerView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Visits the stored votes a few at a time. It deletes those past their deadline, and casts again
 * those that a decided proposal lacks, as it does if the node stopped before they were recorded.
 */
final class ManualVoteScanner {
  private static final Logger LOG = LoggerFactory.getLogger(ManualVoteScanner.class);
  private static final int MAX_VOTES_PER_STEP = 1_024;

  /** Each of these reads a batch's ballots. */
  private static final int MAX_DECISIONS_PER_STEP = 8;

  private static final long FIRST_ROUND_DELAY_MS = 5_000;
  private static final long ROUND_INTERVAL_MS = 30_000;

  private final PolicyThread thread;
  private final ReplicaAccess replica;
  private final LedgerView ledger;
  private final ManualVoteStore votes;
  private final DecidedProposals decidedProposals;
  private Optional<Digest> lastId = Optional.empty();
  private long nextRoundMs;

  ManualVoteScanner(
      PolicyThread thread,
      ReplicaAccess replica,
      LedgerView ledger,
      ManualVoteStore votes,
      DecidedProposals decidedProposals) {
    this.thread = thread;
    this.replica = replica;
    this.ledger = ledger;
    this.votes = votes;
    this.decidedProposals = decidedProposals;
    nextRoundMs = thread.getElapsedMs() + FIRST_ROUND_DELAY_MS;
  }

  void scanSome() {
    if (thread.getElapsedMs() < nextRoundMs) {
      return;
    }
    List<ManualVoteStore.Vote> page = votes.listVotes(lastId, MAX_VOTES_PER_STEP);
    if (page.isEmpty()) {
      lastId = Optional.empty();
      nextRoundMs = thread.getElapsedMs() + ROUND_INTERVAL_MS;
    }
    List<ManualVoteStore.Vote> recordedVotes = new ArrayList<>();
    List<Digest> expiredIds = new ArrayList<>();
    List<DeferredChoice> choices = new ArrayList<>();
    for (ManualVoteStore.Vote vote : page) {
      if (recordedVotes.size() + choices.size() == MAX_DECISIONS_PER_STEP) {
        break;
      }
      lastId = Optional.of(vote.proposalId());
      // Block time is agreed, so a wrong local clock deletes no vote.
      if (vote.deadlineMs() < ledger.getTimeMs()) {
        expiredIds.add(vote.proposalId());
      } else if (!vote.isRecorded()) {
        findDecision(vote.proposalId())
            .ifPresent(
                decision -> {
                  if (decision.canRecordChoice(vote.choice())) {
                    choices.add(
                        ManualVoting.createLateTarget(vote.proposalId(), decision, vote.choice())
                            .choice());
                  } else {
                    recordedVotes.add(
                        new ManualVoteStore.Vote(
                            vote.proposalId(), vote.choice(), vote.deadlineMs(), true));
                  }
                });
      }
    }
    votes.updateVotes(recordedVotes, expiredIds);
    if (!choices.isEmpty()) {
      replica.castBallots().accept(choices);
    }
  }

  private Optional<DecidedProposals.Decision> findDecision(Digest proposalId) {
    try {
      return decidedProposals.find(proposalId);
    } catch (HistoryUnavailableException e) {
      LOG.debug("Cannot check the manual vote on {}: {}", proposalId, e.getMessage());
      return Optional.empty();
    }
  }
}
