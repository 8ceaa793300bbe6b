package coop.cirrane.testbed.bench;

import com.google.common.base.Throwables;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ClusterStatus;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.testbed.votes.DevnetPolicy;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * Submits the proposals that await manual votes during the delayed pattern. They stay open for two
 * to three days. On one day a shard always signs the same ones, so a repeated fill adds none twice.
 */
record Backlog(
    Digest ledgerId,
    String shardName,
    List<LoadGenerator.Submitter> submitters,
    Consumer<String> progress) {
  private static final int SET_SIZE = 50;
  private static final int MAX_PENDING_COUNT = 2_000;
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RESUBMISSION_DELAY = Duration.ofSeconds(4);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  void fill(int totalCount, Duration timeout) throws InterruptedException, TimeoutException {
    long endNs = System.nanoTime() + timeout.toNanos();
    if (totalCount == 0 || countOpenProposals() >= totalCount) {
      return;
    }
    double share = submitters.stream().mapToDouble(LoadGenerator.Submitter::share).sum();
    int count = (int) Math.ceil(totalCount * share - 1e-6);
    progress.accept("Submitting " + count + " proposals that await manual votes");
    var lastError = new AtomicReference<String>("none");
    submitAll(count, Set.of(), endNs, lastError);
    long growthNs = System.nanoTime();
    int highestCount = 0;
    for (int openCount = countOpenProposals();
        openCount < totalCount;
        openCount = countOpenProposals()) {
      if (System.nanoTime() - endNs > 0) {
        throw new TimeoutException(
            "%d of the backlog's %d proposals are open after %d s; the last error was: %s"
                .formatted(openCount, totalCount, timeout.toSeconds(), lastError.get()));
      }
      if (openCount > highestCount) {
        highestCount = openCount;
        growthNs = System.nanoTime();
      } else if (System.nanoTime() - growthNs > RESUBMISSION_DELAY.toNanos()) {
        // A node refuses for good, or loses in a restart, a proposal that no block holds.
        submitAll(count, fetchOpenIds(), endNs, lastError);
        growthNs = System.nanoTime();
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void submitAll(
      int count, Set<Digest> openIds, long endNs, AtomicReference<String> lastError)
      throws InterruptedException {
    Semaphore permits = new Semaphore(MAX_PENDING_COUNT);
    for (int index = 0; index < count && System.nanoTime() - endNs < 0; index += SET_SIZE) {
      LoadGenerator.Submitter submitter = submitters.get(index / SET_SIZE % submitters.size());
      for (SignedProposal proposal : signSet(submitter, index, Math.min(count, index + SET_SIZE))) {
        if (openIds.contains(proposal.id())) {
          continue;
        }
        permits.acquire();
        submitter
            .client()
            .submit(proposal, Duration.ofNanos(Math.max(1, endNs - System.nanoTime())))
            .whenComplete(
                (_, error) -> {
                  permits.release();
                  if (error != null) {
                    lastError.set(Throwables.getRootCause(error).toString());
                  }
                });
      }
    }
  }

  private List<SignedProposal> signSet(
      LoadGenerator.Submitter submitter, int fromIndex, int toIndex) {
    long deadlineMs =
        Instant.now().truncatedTo(ChronoUnit.DAYS).plus(Duration.ofDays(3)).toEpochMilli();
    var random = new SplittableRandom(fromIndex);
    List<Proposal> proposals = new ArrayList<>();
    for (int index = fromIndex; index < toIndex; index++) {
      proposals.add(
          new Proposal(
              submitter.member().memberId(),
              submitter.member().key(),
              Workload.drawType(random).name(),
              DevnetPolicy.BACKLOG_KEY_PREFIX + shardName + "/" + index,
              Workload.drawValue(random),
              deadlineMs,
              Proposal.ANY_VERSION,
              0));
    }
    return SignedProposal.signAll(ledgerId, proposals, submitter.signer());
  }

  /** Returns the open proposals of this shard's members. A failed request omits the rest of one. */
  private Set<Digest> fetchOpenIds() {
    Set<Digest> openIds = ConcurrentHashMap.newKeySet();
    Map<String, CompletableFuture<?>> listingsByMember = new HashMap<>();
    for (LoadGenerator.Submitter submitter : submitters) {
      listingsByMember.computeIfAbsent(
          submitter.member().memberId(),
          _ -> collectOpenIds(submitter, 0, openIds).exceptionally(_ -> false));
    }
    listingsByMember.values().forEach(CompletableFuture::join);
    return openIds;
  }

  private static CompletableFuture<Boolean> collectOpenIds(
      LoadGenerator.Submitter submitter, long cursor, Set<Digest> openIds) {
    String memberId = submitter.member().memberId();
    return submitter
        .client()
        .listOpenProposals(
            new EntryQuery(cursor, ApiLimits.MAX_PAGE_SIZE, false, memberId, null, null, null),
            STATUS_TIMEOUT)
        .thenCompose(
            page -> {
              page.proposals().forEach(item -> openIds.add(item.proposalId()));
              return page.nextCursor() == null
                  ? CompletableFuture.completedFuture(true)
                  : collectOpenIds(submitter, page.nextCursor(), openIds);
            });
  }

  /** Returns 0 if the node does not answer. */
  private int countOpenProposals() {
    return submitters
        .getFirst()
        .client()
        .getStatus(STATUS_TIMEOUT)
        .thenApply(ClusterStatus::openProposalCount)
        .exceptionally(_ -> 0)
        .join();
  }
}
