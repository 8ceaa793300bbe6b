package coop.cirrane.node.policy;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A position in the chain. It never changes, so a list that continues after one skips nothing. */
public record BallotCursor(long height, int position) implements Comparable<BallotCursor> {
  static final BallotCursor START = new BallotCursor(-1, 0);

  private static final Pattern FORM = Pattern.compile("([0-9]{1,18})\\.([0-9]{1,9})");

  public static BallotCursor parse(String text) {
    Matcher matcher = FORM.matcher(text);
    checkArgument(
        matcher.matches(), "after must be the next_cursor of an earlier page, such as 12.0");
    return new BallotCursor(Long.parseLong(matcher.group(1)), Integer.parseInt(matcher.group(2)));
  }

  @Override
  public int compareTo(BallotCursor other) {
    return height != other.height
        ? Long.compare(height, other.height)
        : Integer.compare(position, other.position);
  }

  @Override
  public String toString() {
    return height + "." + position;
  }
}
