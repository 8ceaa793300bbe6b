package coop.cirrane.testbed.devnet;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import coop.cirrane.cli.table.TableReader;
import coop.cirrane.cli.table.TableRow;
import coop.cirrane.cli.weights.WeightTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The machines of a network, and the assignment of nodes to them. */
record HostTable(List<Host> hosts) {
  static final String LOOPBACK = "127.0.0.1";

  /** A machine. Without a region it takes nodes of any region. */
  record Host(String name, @Nullable String region) {}

  static HostTable createLoopback() {
    return new HostTable(List.of(new Host(LOOPBACK, null)));
  }

  /** Reads the column {@code host} and optionally {@code region}. */
  static HostTable read(Path file) throws IOException {
    Map<String, Host> hosts = new LinkedHashMap<>();
    for (TableRow row : TableReader.readRows(file, List.of("host"), List.of("region"))) {
      String name = row.getIdentifier("host");
      String region = row.cells().containsKey("region") ? row.getIdentifier("region") : null;
      if (hosts.put(name, new Host(name, region)) != null) {
        throw row.createError("host " + name + " appears more than once");
      }
    }
    return new HostTable(List.copyOf(hosts.values()));
  }

  /**
   * Returns the nodes of each host. Nodes are assigned heaviest first, each to the host of its
   * region with the fewest nodes and then the least weight, so that heavy nodes share no host while
   * one is empty.
   */
  Map<String, List<WeightTable.Row>> assignNodes(WeightTable weights) {
    Map<String, List<WeightTable.Row>> nodesByHost = new LinkedHashMap<>();
    hosts.forEach(host -> nodesByHost.put(host.name(), new ArrayList<>()));
    for (WeightTable.Row node :
        ImmutableList.sortedCopyOf(Comparator.comparingInt(row -> -row.weight()), weights.rows())) {
      hosts.stream()
          .filter(host -> host.region() == null || host.region().equals(node.region()))
          .map(host -> requireNonNull(nodesByHost.get(host.name())))
          .min(
              Comparator.<List<WeightTable.Row>>comparingInt(List::size)
                  .thenComparingLong(rows -> new WeightTable(rows).computeTotalWeight()))
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "no host is in region " + node.region() + " of node " + node.nodeId()))
          .add(node);
    }
    return nodesByHost;
  }
}
