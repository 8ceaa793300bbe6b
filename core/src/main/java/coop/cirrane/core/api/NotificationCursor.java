package coop.cirrane.core.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.util.regex.Pattern;

/**
 * A position in the notifications of one selection. It is valid at every node.
 *
 * @param openingStep twice the number of the next opening, plus 1 if only its deadline event
 *     remains
 * @param entryIndex the next entry to look at for an outcome
 * @param warnedDeadlineMs with {@code warnedNumber}, the first pair of deadline and proposal number
 *     whose deadline event is yet to come
 * @param nextDeadlineMs no such event of an opened proposal has an earlier deadline; 0 if unknown
 */
public record NotificationCursor(
    long openingStep,
    long entryIndex,
    long warnedDeadlineMs,
    long warnedNumber,
    long nextDeadlineMs) {
  private static final Pattern FORMAT = Pattern.compile("[0-9]{1,16}(-[0-9]{1,16}){4}");

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static NotificationCursor parse(String text) {
    checkArgument(
        FORMAT.matcher(text).matches(), "expected the cursor of a notification, got \"%s\"", text);
    long[] fields = Splitter.on('-').splitToStream(text).mapToLong(Long::parseLong).toArray();
    return new NotificationCursor(fields[0], fields[1], fields[2], fields[3], fields[4]);
  }

  public NotificationCursor withOpeningStep(long step) {
    return new NotificationCursor(step, entryIndex, warnedDeadlineMs, warnedNumber, nextDeadlineMs);
  }

  public NotificationCursor withEntryIndex(long index) {
    return new NotificationCursor(
        openingStep, index, warnedDeadlineMs, warnedNumber, nextDeadlineMs);
  }

  public NotificationCursor withWarned(long deadlineMs, long number) {
    return new NotificationCursor(openingStep, entryIndex, deadlineMs, number, nextDeadlineMs);
  }

  public NotificationCursor withNextDeadline(long deadlineMs) {
    return new NotificationCursor(
        openingStep, entryIndex, warnedDeadlineMs, warnedNumber, deadlineMs);
  }

  /** Returns whether the deadline events have passed this proposal. */
  public boolean hasWarned(long deadlineMs, long number) {
    return deadlineMs < warnedDeadlineMs
        || (deadlineMs == warnedDeadlineMs && number < warnedNumber);
  }

  @JsonValue
  @Override
  public String toString() {
    return Longs.join("-", openingStep, entryIndex, warnedDeadlineMs, warnedNumber, nextDeadlineMs);
  }
}
