package coop.cirrane.cli.member;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.Times;
import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.api.KeySchedule;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lists keys with their values. */
@Command(
    name = "keys",
    description =
        "List the keys that start with a prefix, with the values in force and the scheduled ones. `value` proves one.")
public final class KeysCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;

  @Option(names = "--type", paramLabel = "TYPE", description = "Only keys of this type.")
  private @Nullable String type;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Only keys that start with this text.")
  private String prefix = "";

  @Option(
      names = "--from",
      paramLabel = "CURSOR",
      description = "The next_from of the previous run.")
  private String firstCursor = KeyList.CURSOR_SEPARATOR;

  @Option(
      names = "--limit",
      defaultValue = "100",
      paramLabel = "N",
      description = "Print at most N keys (default: ${DEFAULT-VALUE}).")
  private int limit;

  @Override
  public Integer call() throws IOException {
    try (ClientSession session = new ClientSession(connection)) {
      return PageOptions.printPages(
          "keys",
          firstCursor,
          limit,
          output,
          (cursor, pageSize) -> readPage(session, cursor, pageSize));
    }
  }

  private PageOptions.Page<String> readPage(ClientSession session, String cursor, int pageSize) {
    KeyList page =
        session.call((client, timeout) -> client.listKeys(type, prefix, cursor, pageSize, timeout));
    return new PageOptions.Page<>(
        Streams.zip(
                page.keys().stream(),
                PageSchedules.fetchSchedules(session, page, output).stream(),
                (item, schedule) -> List.of(describeKey(item, schedule)))
            .toList(),
        page.nextCursor());
  }

  private ObjectNode describeKey(KeyList.Item item, KeySchedule schedule) {
    KeyList.Version inForce = item.inForce();
    ObjectNode row =
        Output.createObject()
            .put("type", item.type())
            .put("key", item.key())
            .put("version", inForce == null ? null : inForce.version())
            .put("ledger_index", inForce == null ? null : inForce.ledgerIndex())
            .put("value", inForce == null ? null : inForce.value());
    if (!schedule.versions().isEmpty()) {
      addSchedule(row, schedule);
    }
    KeyList.Version latest = item.latest();
    if (latest != null && (output.isJson() || schedule.versions().isEmpty())) {
      row.put("latest_version", latest.version())
          .put(
              "latest_effective",
              latest.effectiveMs() == null ? null : Times.formatTime(latest.effectiveMs()))
          .put("latest_value", latest.value());
    }
    return row;
  }

  private void addSchedule(ObjectNode row, KeySchedule schedule) {
    if (output.isJson()) {
      ArrayNode versions = row.putArray("scheduled");
      for (KeySchedule.Version version : schedule.versions()) {
        versions
            .addObject()
            .put("version", version.version())
            .put("ledger_index", version.ledgerIndex())
            .put("effective", Times.formatTime(version.effectiveMs()))
            .put("value", version.value());
      }
    } else {
      row.put(
          "scheduled",
          schedule.versions().stream()
              .map(version -> version.value() + " from " + Times.formatTime(version.effectiveMs()))
              .collect(Collectors.joining(", ")));
    }
    if (!schedule.isComplete()) {
      row.put("may_have_others", true);
    }
  }
}
