package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.Times;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.client.HeightReader;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.api.OpenProposalList;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.ValueSchedule;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Refuses a proposal whose effect on scheduled values depends on whether it passes before or after
 * an open proposal of its key. Versions follow the order of the outcomes, which the voters choose.
 */
final class OpenSchedules {
  /** A silent node is awaited for half of it. If no node answers in it, the read is repeated. */
  private static final Duration FIRST_ATTEMPT_TIMEOUT = Duration.ofSeconds(1);

  private record Rival(Digest proposalId, Proposal proposal, KeyChange change) {}

  private final List<Proposal> proposals;

  /** The session's own client must still await a node that misses the short timeout. */
  private final CirraneClient client;

  private final Supplier<Duration> getTimeout;
  private final CompletableFuture<ListMultimap<KeySchedule.Key, Rival>> lookup;

  /** Starts to read the open proposals, so that this overlaps with the other checks. */
  OpenSchedules(ClientSession session, List<Proposal> proposals) {
    this.proposals = proposals;
    client = session.createClient();
    getTimeout = SubmissionWarnings.startCountdown(session, proposals);
    Supplier<Duration> lookupTime = session.startCountdown(getTimeout.get());
    lookup =
        CompletableFuture.supplyAsync(
            () -> fetchRivalsTwice(lookupTime), Thread::startVirtualThread);
  }

  private ListMultimap<KeySchedule.Key, Rival> fetchRivalsTwice(Supplier<Duration> lookupTime) {
    try {
      return fetchRivals(() -> Comparators.min(FIRST_ATTEMPT_TIMEOUT, lookupTime.get()));
    } catch (ApiException e) {
      if (!lookupTime.get().isPositive()) {
        throw e;
      }
      return fetchRivals(lookupTime);
    }
  }

  private ListMultimap<KeySchedule.Key, Rival> fetchRivals(Supplier<Duration> getPageTimeout) {
    ListMultimap<KeySchedule.Key, Rival> rivals = ArrayListMultimap.create();
    Set<KeySchedule.Key> keys = Set.copyOf(Schedules.listKeys(proposals));
    if (keys.isEmpty()) {
      return rivals;
    }
    KeySchedule.Key first = keys.iterator().next();
    boolean hasOneType = keys.stream().allMatch(key -> key.type().equals(first.type()));
    EntryQuery query =
        new EntryQuery(
            0,
            ApiLimits.MAX_PAGE_SIZE,
            false,
            null,
            hasOneType ? first.type() : null,
            keys.size() == 1 ? first.key() : null,
            null);
    if (keys.size() > 1) {
      query =
          query.withKeyPrefix(
              keys.stream().map(KeySchedule.Key::key).reduce(first.key(), Strings::commonPrefix));
    }
    HeightReader reader = client.createReader();
    for (Long cursor = 0L; cursor != null; ) {
      OpenProposalList page =
          ClientSession.await(
              reader.listOpenProposals(
                  query.withRange(cursor, query.pageSize()), getPageTimeout.get()));
      for (OpenProposalList.Item item : page.proposals()) {
        Proposal open = item.proposal().proposal();
        open.changes().stream()
            .filter(change -> keys.contains(Schedules.toKey(change)))
            .forEach(
                change ->
                    rivals.put(
                        Schedules.toKey(change), new Rival(item.proposalId(), open, change)));
      }
      cursor = page.nextCursor();
    }
    return rivals;
  }

  /**
   * Only warns if the nodes do not answer, since a submission needs no quorum. If {@code
   * mayBeRepeated}, it accepts the proposals that are open or have an outcome.
   */
  void checkOrder(boolean mayBeRepeated, Output output) {
    try (client) {
      ListMultimap<KeySchedule.Key, Rival> rivalsByKey = ClientSession.await(lookup);
      if (rivalsByKey.isEmpty()) {
        return;
      }
      Set<Digest> ownIds = proposals.stream().map(Proposal::computeId).collect(Collectors.toSet());
      Set<Digest> openIds =
          rivalsByKey.values().stream().map(Rival::proposalId).collect(Collectors.toSet());
      for (Proposal proposal : proposals) {
        for (int index = 0; index < proposal.changes().size(); index++) {
          List<Rival> rivals =
              rivalsByKey.get(Schedules.toKey(proposal.changes().get(index))).stream()
                  .filter(rival -> !ownIds.contains(rival.proposalId))
                  .toList();
          if (rivals.stream()
                  .anyMatch(rival -> isScheduled(proposal) || isScheduled(rival.proposal))
              && !openIds.contains(proposal.computeId())) {
            try {
              if (!mayBeRepeated || !hasOutcome(proposal)) {
                checkChange(proposal, index, rivals, output);
              }
            } catch (ApiException e) {
              printFailure(e, output);
            }
          }
        }
      }
    } catch (ApiException e) {
      printFailure(e, output);
    }
  }

  private static void printFailure(ApiException failure, Output output) {
    output.printProgress(
        "warning: no check for open proposals of the same key: " + failure.getMessage());
  }

  private static boolean isScheduled(Proposal proposal) {
    return proposal.effectiveMs().orElse(0) > System.currentTimeMillis();
  }

  private boolean hasOutcome(Proposal proposal) {
    try {
      var _ = ClientSession.await(client.getReceipt(proposal.computeId(), getTimeout.get()));
      return true;
    } catch (ApiException e) {
      if (e.getError().code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  private void checkChange(Proposal proposal, int changeIndex, List<Rival> rivals, Output output) {
    KeyChange change = proposal.changes().get(changeIndex);
    long currentVersion =
        ClientSession.await(client.previewProposal(proposal, getTimeout.get()))
            .getVersion(changeIndex);
    long lastVersion = currentVersion + rivals.size();
    // A rival that expects this version or a lower one cannot pass after this proposal.
    long lowestVersion = Math.max(currentVersion, change.expectedVersion());
    for (Rival rival : rivals) {
      long rivalVersion = rival.change.expectedVersion();
      if (!isScheduled(proposal) && !isScheduled(rival.proposal)) {
        continue;
      }
      checkArgument(
          change.expectedVersion() >= lastVersion
              || (rivalVersion != Proposal.ANY_VERSION && rivalVersion <= lowestVersion),
          "proposal %s is open, and sets %s %s %s; the order of the votes would decide whether a scheduled value is cancelled. Wait for its outcome; or give the expected version %s, so that this proposal is superseded unless it passes last; or pass --any-order",
          rival.proposalId,
          change.type(),
          change.key(),
          describeChange(rival),
          lastVersion);
      long timeMs = proposal.effectiveMs().orElse(System.currentTimeMillis());
      if (isScheduled(rival.proposal)
          && ValueSchedule.isCancelled(rival.proposal.effectiveMs().orElseThrow(), timeMs)) {
        output.printProgress(
            "warning: if both pass, the change of %s %s cancels that of the open proposal %s, %s"
                .formatted(change.type(), change.key(), rival.proposalId, describeChange(rival)));
      }
    }
  }

  private static String describeChange(Rival rival) {
    OptionalLong effectiveMs = rival.proposal.effectiveMs();
    return "to "
        + Ascii.truncate(rival.change.value(), 80, "...")
        + (effectiveMs.isPresent() ? " from " + Times.formatTime(effectiveMs.getAsLong()) : "");
  }
}
