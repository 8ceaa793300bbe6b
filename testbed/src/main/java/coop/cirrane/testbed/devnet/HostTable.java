package coop.cirrane.testbed.devnet;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import coop.cirrane.cli.table.TableReader;
import coop.cirrane.cli.table.TableRow;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The machines of a network, and the assignment of nodes to them. */
record HostTable(List<Host> hosts) {
  static HostTable createLoopback() {
    return new HostTable(List.of(new Host(Host.LOOPBACK, null, Host.Role.NODE)));
  }

  /** Reads the column {@code host} and optionally {@code region} and {@code role}. */
  static HostTable read(Path file) throws IOException {
    Map<String, Host> hosts = new LinkedHashMap<>();
    for (TableRow row : TableReader.readRows(file, List.of("host"), List.of("region", "role"))) {
      String name = row.getIdentifier("host");
      String region = row.cells().containsKey("region") ? row.getIdentifier("region") : null;
      if (hosts.put(name, new Host(name, region, readRole(row))) != null) {
        throw row.createError("host " + name + " appears more than once");
      }
    }
    return new HostTable(List.copyOf(hosts.values()));
  }

  private static Host.Role readRole(TableRow row) {
    String name = row.cells().containsKey("role") ? row.getIdentifier("role") : "node";
    return Arrays.stream(Host.Role.values())
        .filter(role -> Json.toName(role).equals(name))
        .findFirst()
        .orElseThrow(() -> row.createError("role must be node, generator or webhook, got " + name));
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
          .filter(host -> host.role() == Host.Role.NODE && host.servesRegion(node.region()))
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
