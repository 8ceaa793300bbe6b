package coop.cirrane.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.api.TallyResponse;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares verified tallies of one proposal at one height. A receipt refutes an open tally, and a
 * final block shows which records the chain holds.
 *
 * @param getBlock returns the final block at a height
 */
record TallyArbiter(ReadPoint point, LongFunction<CompletableFuture<Block>> getBlock)
    implements Arbiter<TallyResponse> {

  @Override
  public Object getContent(TallyResponse answer) {
    return answer.tally();
  }

  @Override
  public boolean isCredible(ApiError refusal) {
    return refusal.code() == ErrorCode.NOT_FOUND;
  }

  /** Before rules version 4, nothing links an opening header to the head. */
  @Override
  public boolean refutesRefusals(TallyResponse answer) {
    return answer.receipt() != null || point.hasRecords();
  }

  /** Returns the part of {@code tally} that no proof covers, or null. */
  static @Nullable String describeUnproved(Tally tally) {
    if (tally.outcome() == null) {
      return "that the proposal is open, and which signed ballots the chain holds";
    }
    return tally.outstandingWeight() == 0 ? null : "which signed late ballots the chain holds";
  }

  @Override
  public CompletableFuture<Predicate<TallyResponse>> createTest(List<TallyResponse> answers) {
    if (answers.stream().map(answer -> answer.receipt() == null).distinct().count() > 1) {
      return CompletableFuture.completedFuture(answer -> answer.receipt() != null);
    }
    return answers.stream()
        .flatMap(answer -> answer.recordHeights().stream())
        .sorted()
        .distinct()
        .filter(
            height ->
                answers.stream().map(answer -> listRecords(answer, height)).distinct().count() > 1)
        .findFirst()
        .map(height -> getBlock.apply(height).thenApply(block -> createBlockTest(block, answers)))
        .orElseGet(() -> CompletableFuture.completedFuture(_ -> true));
  }

  private static List<EpochRecord> listRecords(TallyResponse answer, long height) {
    List<EpochRecord> records = answer.listUncountedRecords();
    return IntStream.range(0, records.size())
        .filter(index -> answer.recordHeights().get(index) == height)
        .mapToObj(records::get)
        .toList();
  }

  /**
   * The answers agree on the earlier blocks, and each of their records adds a ballot. An honest
   * node lists every such record of {@code block} in order, so its indexes come first.
   */
  private static Predicate<TallyResponse> createBlockTest(
      Block block, List<TallyResponse> answers) {
    Optional<List<Integer>> expected =
        answers.stream()
            .flatMap(answer -> findRecordIndexes(block, answer).stream())
            .min(Comparators.lexicographical(Comparator.<Integer>naturalOrder()));
    return answer -> expected.isPresent() && expected.equals(findRecordIndexes(block, answer));
  }

  /**
   * Returns the indexes of the answer's records among those of {@code block}, and an end marker
   * that sorts last. It is empty if the block lacks one of them, or follows the deadline.
   */
  private static Optional<List<Integer>> findRecordIndexes(Block block, TallyResponse answer) {
    SignedProposal proposal =
        answer.receipt() != null
            ? answer.receipt().proposal()
            : requireNonNull(answer.openBallots()).proposal();
    List<EpochRecord> held = new ArrayList<>();
    if (block.hasParts() && block.header().timestampMs() <= proposal.proposal().deadlineMs()) {
      for (BodyPart part : block.getParts()) {
        if (part instanceof BodyPart.Records(List<RangeRecord> records)) {
          records.forEach(record -> held.add(new EpochRecord(block.header().epoch(), record)));
        }
      }
    }
    List<Integer> indexes =
        Stream.concat(
                listRecords(answer, block.header().height()).stream().map(held::indexOf),
                Stream.of(Integer.MAX_VALUE))
            .toList();
    return Optional.of(indexes)
        .filter(
            _ ->
                indexes.getFirst() >= 0
                    && Comparators.isInStrictOrder(indexes, Comparator.naturalOrder()));
  }
}
