package coop.cirrane.cli.table;

import java.util.List;

/** The data rows of a table file, of which there is at least one. */
public record Table(char delimiter, List<TableRow> rows) {}
