package coop.cirrane.cli.table;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** The header row of a table file. */
record Header(char delimiter, long lineNumber, List<String> names) {
  private static final Pattern NOTES_KEY =
      Pattern.compile("#.*|(note|comment|remark|description)s?", Pattern.DOTALL);

  /** Drops letter case and separators, so that "Node ID", "nodeId" and "node_id" are equal. */
  static String toKey(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[\\h\\v_-]", "");
  }

  List<String> listKeys() {
    return names.stream().map(Header::toKey).toList();
  }

  /** Returns the index of the first column that matches {@code column}, or -1. */
  int indexOf(String column) {
    return listKeys().indexOf(toKey(column));
  }

  List<String> listMissing(List<String> columns) {
    List<String> keys = listKeys();
    return columns.stream().filter(column -> !keys.contains(toKey(column))).toList();
  }

  /** Returns whether the column holds notes for people, which mean nothing to the ledger. */
  boolean isNotesColumn(int index) {
    return NOTES_KEY.matcher(toKey(names.get(index))).matches();
  }
}
