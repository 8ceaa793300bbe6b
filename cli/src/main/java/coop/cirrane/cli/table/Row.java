package coop.cirrane.cli.table;

import java.util.List;
import java.util.function.Function;

/** A value from a file, with the 1-based numbers of the lines that it was made from. */
public record Row<T>(List<Long> lineNumbers, T value) {
  public Row(long lineNumber, T value) {
    this(List.of(lineNumber), value);
  }

  /** Returns the number of the first line. */
  public long lineNumber() {
    return lineNumbers.getFirst();
  }

  public <R> Row<R> map(Function<T, R> convert) {
    return new Row<>(lineNumbers, convert.apply(value));
  }
}
