package coop.cirrane.client;

import static coop.cirrane.core.receipt.VerificationException.check;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.DryRunResult;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks and compares the forecasts for one proposal at one height. The snapshot proves the
 * weights, and a key's latest passed entry its version and value.
 *
 * @param isFalseRefusal whether the caller knows that no honest node gives a refusal
 * @param listEntries reads at {@code height}
 */
record DryRunArbiter(
    Proposal proposal,
    long height,
    Epoch epoch,
    Predicate<ApiError> isFalseRefusal,
    Function<EntryQuery, CompletableFuture<EntryList>> listEntries)
    implements Arbiter<DryRunResult> {

  Query<DryRunResult> createQuery() {
    return new Query<>(
        HttpTransport.Request.createPost(
            "/v1/proposals/dry-run?at_height=" + height, proposal, false),
        Duration.ZERO,
        body -> verifyResult(Json.parse(body, DryRunResult.class)));
  }

  private DryRunResult verifyResult(DryRunResult result) {
    check(
        result.height() == height
            && result.epoch() == epoch.number()
            && result.requiredWeight() == epoch.getRequiredWeight(proposal)
            && result.totalWeight() == epoch.snapshot().totalWeight(),
        "the forecast does not have the weights of height %s",
        height);
    List<DryRunResult.Key> keys = result.keys();
    check(
        keys == null
            ? proposal.changeCount() == 1
            : proposal.changeCount() > 1
                && Lists.transform(keys, key -> List.of(key.type(), key.key()))
                    .equals(
                        Lists.transform(
                            proposal.changes(), change -> List.of(change.type(), change.key())))
                && result.currentVersion() == result.getVersion(0)
                && Objects.equals(result.currentValue(), result.getValue(0)),
        "the forecast is not of the proposal's keys");
    return result;
  }

  @Override
  public Object getContent(DryRunResult answer) {
    return answer;
  }

  @Override
  public boolean isCredible(ApiError refusal) {
    boolean isPossible =
        switch (refusal.code()) {
          case UNKNOWN_TYPE ->
              proposal.types().stream().anyMatch(type -> epoch.findType(type).isEmpty());
          case UNKNOWN_MEMBER ->
              !epoch
                  .snapshot()
                  .findMember(proposal.memberId())
                  .map(MemberInfo::key)
                  .equals(Optional.of(proposal.memberKey()));
          case INVALID_VALUE, DEADLINE_PASSED, DEADLINE_TOO_FAR, DUPLICATE, TOO_LARGE -> true;
          default -> false;
        };
    return isPossible && !isFalseRefusal.test(refusal);
  }

  @Override
  public boolean refutesRefusals(DryRunResult answer) {
    return false;
  }

  @Override
  public CompletableFuture<Predicate<DryRunResult>> createTest(List<DryRunResult> answers) {
    return IntStream.range(0, proposal.changeCount())
        .filter(
            index ->
                answers.stream()
                        .map(
                            answer ->
                                Arrays.asList(answer.getVersion(index), answer.getValue(index)))
                        .distinct()
                        .count()
                    > 1)
        .mapToObj(this::createKeyTest)
        .findFirst()
        .orElseGet(() -> CompletableFuture.completedFuture(_ -> true));
  }

  private CompletableFuture<Predicate<DryRunResult>> createKeyTest(int changeIndex) {
    KeyChange change = proposal.changes().get(changeIndex);
    return listEntries
        .apply(
            new EntryQuery(0, 1, false, null, change.type(), change.key(), Outcome.PASSED)
                .reverse())
        .thenApply(
            page -> {
              if (page.entries().isEmpty()) {
                return page.nextIndex() != null ? _ -> true : createKeyTest(changeIndex, 0, null);
              }
              ProvenEntry latest = page.entries().getFirst();
              Proposal.IndexedChange found =
                  requireNonNull(latest.proposal())
                      .proposal()
                      .findIndexedChange(change.type(), change.key())
                      .orElseThrow();
              return createKeyTest(
                  changeIndex,
                  ((Entry.Decision) latest.entry().content()).getKeyVersion(found.index()),
                  found.change().value());
            });
  }

  /** A setting has the snapshot's value. A forecast omits the values beyond its size limit. */
  private Predicate<DryRunResult> createKeyTest(
      int changeIndex, long version, @Nullable String value) {
    boolean isSetting = ProposalType.isSetting(proposal.changes().get(changeIndex).type());
    return answer -> {
      long earlierLength =
          IntStream.range(0, changeIndex)
              .mapToLong(index -> Strings.nullToEmpty(answer.getValue(index)).length())
              .sum();
      return answer.getVersion(changeIndex) == version
          && (isSetting
              || Objects.equals(
                  answer.getValue(changeIndex),
                  earlierLength < ApiLimits.MAX_PAGE_VALUE_BYTES ? value : null));
    };
  }
}
