package coop.cirrane.core.reads;

import static coop.cirrane.core.receipt.VerificationException.check;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.values.ValueAnswer;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueQuery;
import coop.cirrane.core.values.ValueVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Fetches the versions of keys from their entries. */
record KeyVersions(AnswerSource source) implements GovernanceSource {
  private static final int FIRST_PAGE_SIZE = 1;

  /**
   * Returns the versions below {@code version}, highest first, and fetches them on demand. A page
   * has as many versions as all before it, so a short search reads few entries that may be pruned.
   */
  Iterable<ValueAnswer.PassedVersion> iterateBelow(ValueKey key, ValueVersion version) {
    return iterateBelow(key, version, FIRST_PAGE_SIZE);
  }

  Iterable<ValueAnswer.PassedVersion> iterateBelow(
      ValueKey key, ValueVersion version, int minPageSize) {
    return () ->
        new AbstractIterator<>() {
          private Iterator<ValueAnswer.PassedVersion> page = Collections.emptyIterator();
          private ValueVersion last = version;

          @Override
          protected ValueAnswer.@Nullable PassedVersion computeNext() {
            if (last.version() == 1) {
              return endOfData();
            }
            if (!page.hasNext()) {
              page =
                  fetchPage(
                          key,
                          Optional.of(last),
                          Math.clamp(
                              version.version() - last.version(),
                              minPageSize,
                              ValueQuery.MAX_LIMIT))
                      .iterator();
            }
            ValueAnswer.PassedVersion next = page.next();
            last = next.value().version();
            return next;
          }
        };
  }

  /** Returns the decision that set {@code version}. */
  ValueAnswer.PassedVersion fetchDecision(ValueKey key, ValueVersion version) {
    ValueQuery query = new ValueQuery.History(key, OptionalLong.of(version.version() + 1), 1);
    List<ValueAnswer.PassedVersion> newest = fetchPage(key, Optional.empty(), 1);
    check(!newest.isEmpty(), "the key has no history");
    return newest.getFirst().value().version().version() == version.version()
        ? newest.getFirst()
        : ((ValueAnswer.History)
                source.fetchLaterAnswer(query, OptionalLong.of(version.ledgerIndex() + 1)))
            .versions()
            .getFirst();
  }

  private List<ValueAnswer.PassedVersion> fetchPage(
      ValueKey key, Optional<ValueVersion> before, int limit) {
    ValueAnswer answer =
        source.fetchLaterAnswer(
            new ValueQuery.History(
                key, before.stream().mapToLong(ValueVersion::version).findAny(), limit),
            before.stream().mapToLong(ValueVersion::ledgerIndex).findAny());
    return ((ValueAnswer.History) answer).versions();
  }

  @Override
  public long getCurrentEpochNumber() {
    BlockHeader header = source.getHeader();
    return header.epoch() + (header.closesEpoch() ? 1 : 0);
  }

  @Override
  public Epoch getEpoch(long number) {
    return source.getEpoch(number);
  }

  @Override
  public BlockHeader getClosingHeader(long epochNumber) {
    return source.getClosingHeader(epochNumber);
  }

  @Override
  public long getTrustedEpochNumber() {
    return source.getTrustedEpochNumber();
  }

  @Override
  public BlockHeader getHeader() {
    return source.getHeader();
  }

  /** Requires a governance key, whose highest version is never scheduled. */
  @Override
  public List<DecidedSetting> listSettingsAfter(ValueKey key, long afterIndex) {
    ValueAnswer answer =
        source.fetchLaterAnswer(
            new ValueQuery.Value(key, OptionalLong.empty()), OptionalLong.empty());
    ValueAnswer.VersionedValue latest =
        ((ValueAnswer.Value) answer).key().flatMap(ValueAnswer.KeyState::inForce).orElse(null);
    List<DecidedSetting> values = new ArrayList<>();
    if (latest != null) {
      for (ValueAnswer.VersionedValue item :
          Iterables.concat(
              List.of(latest),
              Iterables.transform(
                  iterateBelow(key, latest.version()), ValueAnswer.PassedVersion::value))) {
        if (item.version().ledgerIndex() <= afterIndex) {
          break;
        }
        values.add(DecidedSetting.fromValue(item));
      }
    }
    return values;
  }
}
