package coop.cirrane.cli.table;

import java.util.List;
import java.util.stream.Stream;

/**
 * The columns of a kind of table, in lower snake case. "Node ID" in a file matches {@code node_id}.
 *
 * @param numberColumns those of the required and optional columns that can hold a number
 * @param isClosed whether any other column, except one of notes, is an error; otherwise it is
 *     ignored
 */
public record TableSchema(
    List<String> requiredColumns,
    List<String> optionalColumns,
    List<String> numberColumns,
    boolean isClosed) {
  List<String> listColumns() {
    return Stream.concat(requiredColumns.stream(), optionalColumns.stream()).toList();
  }
}
