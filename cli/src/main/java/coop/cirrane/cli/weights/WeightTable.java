package coop.cirrane.cli.weights;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.cli.table.TableReader;
import coop.cirrane.cli.table.TableRow;
import coop.cirrane.cli.table.TableSchema;
import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The nodes of a planned network, in the order of their source. */
public record WeightTable(List<Row> rows) {
  public static final String DEFAULT_REGION = "default";

  private static final TableSchema SCHEMA =
      new TableSchema(
          List.of("node_id", "member_id", "weight"), List.of("region"), List.of("weight"), false);

  /** One node. */
  public record Row(String nodeId, String memberId, int weight, String region) {}

  /** Reads the columns {@code node_id, member_id, weight} and optionally {@code region}. */
  public static WeightTable read(Path file) throws IOException {
    List<Row> rows = new ArrayList<>();
    Map<String, Long> lineNumbersByNodeId = new HashMap<>();
    Map<String, String> spellings = new HashMap<>();
    for (TableRow source : TableReader.readTable(file, SCHEMA).rows()) {
      Row row =
          new Row(
              readName(source, "node_id", spellings),
              readName(source, "member_id", spellings),
              (int) source.getInteger("weight", 1, Limits.MAX_WEIGHT),
              source.cells().containsKey("region")
                  ? readName(source, "region", spellings)
                  : DEFAULT_REGION);
      Long previousLineNumber = lineNumbersByNodeId.put(row.nodeId(), source.lineNumber());
      if (previousLineNumber != null) {
        throw source.createError(
            "node_id " + row.nodeId() + " is already on line " + previousLineNumber);
      }
      if (rows.size() == Limits.MAX_NODE_COUNT) {
        throw source.createError("node count must be <= " + Limits.MAX_NODE_COUNT);
      }
      rows.add(row);
    }
    return new WeightTable(rows);
  }

  /** Identifiers are case-sensitive, so "North" beside "north" would silently be two regions. */
  private static String readName(TableRow source, String column, Map<String, String> spellings) {
    String name = source.getIdentifier(column);
    String firstSpelling =
        spellings.computeIfAbsent(
            column + " " + name.toLowerCase(Locale.ROOT).replaceFirst("\\.$", ""), _ -> name);
    if (!name.equals(firstSpelling)) {
      throw source.createError(
          "%s \"%s\" differs from \"%s\" above only in letter case or a final period; use one spelling"
              .formatted(column, name, firstSpelling));
    }
    return name;
  }

  /** Returns nodes of equal weight, each with its own member. */
  public static WeightTable createUniform(int nodeCount) {
    checkArgument(
        nodeCount >= Limits.MIN_NODE_COUNT && nodeCount <= Limits.MAX_NODE_COUNT,
        "node count must be in %s..%s, got %s",
        Limits.MIN_NODE_COUNT,
        Limits.MAX_NODE_COUNT,
        nodeCount);
    return createFromWeights(Collections.nCopies(nodeCount, 100));
  }

  /** Returns one node per weight, each with its own member. */
  public static WeightTable createFromWeights(List<Integer> weights) {
    return new WeightTable(
        IntStream.range(0, weights.size())
            .mapToObj(
                index ->
                    new Row(
                        String.format(Locale.ROOT, "node-%03d", index),
                        String.format(Locale.ROOT, "member-%03d", index),
                        weights.get(index),
                        DEFAULT_REGION))
            .toList());
  }

  public static WeightTable fromSnapshot(Snapshot snapshot) {
    return new WeightTable(
        snapshot.nodes().stream()
            .map(node -> new Row(node.nodeId(), node.memberId(), node.weight(), node.region()))
            .toList());
  }

  /** Identifiers need no quoting, and start with no character that a spreadsheet evaluates. */
  void write(Path file) throws IOException {
    Files.writeString(
        file,
        rows.stream()
            .map(
                row ->
                    String.join(
                        ",",
                        row.nodeId(),
                        row.memberId(),
                        String.valueOf(row.weight()),
                        row.region()))
            .collect(Collectors.joining("\r\n", "node_id,member_id,weight,region\r\n", "\r\n")));
  }

  public long computeTotalWeight() {
    return rows.stream().mapToLong(Row::weight).sum();
  }
}
