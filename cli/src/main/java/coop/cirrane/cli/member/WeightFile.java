package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.table.Row;
import coop.cirrane.cli.table.RowCollector;
import coop.cirrane.cli.table.TableReader;
import coop.cirrane.cli.table.TableRow;
import coop.cirrane.cli.table.TableSchema;
import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.KeyChange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Reads a whole weight table, as `weights current` writes it, as one weight change per node. */
final class WeightFile {
  private static final int MAX_PRINTED_ID_COUNT = 10;
  private static final TableSchema SCHEMA =
      new TableSchema(
          List.of("node_id", "weight"), List.of("member_id", "region"), List.of("weight"), true);

  private WeightFile() {}

  static boolean isWeightTable(Path file) throws IOException {
    return TableReader.hasColumns(file, SCHEMA.requiredColumns());
  }

  /** A node without a row would keep its old weight among new ones, so that is an error. */
  static List<Row<KeyChange>> readChanges(Path file, Snapshot snapshot, Output output)
      throws IOException {
    RowCollector<KeyChange> collector = new RowCollector<>(file, output);
    for (TableRow row : TableReader.readTable(file, SCHEMA).rows()) {
      collector.addRow(row.lineNumber(), () -> convertRow(row, snapshot));
    }
    List<Row<KeyChange>> rows = collector.finish();
    Set<String> missingIds = new TreeSet<>(Lists.transform(snapshot.nodes(), NodeInfo::nodeId));
    rows.forEach(row -> missingIds.remove(row.value().key()));
    checkArgument(
        missingIds.isEmpty(),
        "%s lacks %s of the %s nodes, such as %s; list every node, or use the columns type, key and value",
        file,
        missingIds.size(),
        snapshot.nodeCount(),
        String.join(", ", Iterables.limit(missingIds, MAX_PRINTED_ID_COUNT)));
    return rows;
  }

  private static KeyChange convertRow(TableRow row, Snapshot snapshot) {
    String nodeId = row.getText("node_id");
    checkArgument(
        snapshot.indexOf(nodeId) >= 0,
        "epoch %s has no node \"%s\"; a membership_change adds one",
        snapshot.epoch(),
        nodeId);
    NodeInfo node = snapshot.getNode(snapshot.indexOf(nodeId));
    checkUnchanged(row, "member_id", node.memberId());
    checkUnchanged(row, "region", node.region());
    return new KeyChange(
        ProposalType.WEIGHT_CHANGE,
        nodeId,
        String.valueOf(row.getInteger("weight", 1, Limits.MAX_WEIGHT)));
  }

  private static void checkUnchanged(TableRow row, String column, String currentValue) {
    String cell = row.findText(column).orElse(currentValue);
    checkArgument(
        cell.equals(currentValue),
        "%s is \"%s\", but the ledger has \"%s\"; this table changes weights only",
        column,
        cell,
        currentValue);
  }
}
