package coop.cirrane.cli.member;

import java.util.function.Function;

/** A value from a file, with the 1-based number of its line. */
record Row<T>(long lineNumber, T value) {
  <R> Row<R> map(Function<T, R> convert) {
    return new Row<>(lineNumber, convert.apply(value));
  }
}
