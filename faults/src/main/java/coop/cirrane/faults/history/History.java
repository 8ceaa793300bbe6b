package coop.cirrane.faults.history;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;

/** The events of one run. */
public record History(List<Event> events) {
  private static final ObjectMapper MAPPER = Json.MAPPER.copy();

  static {
    MAPPER.registerSubtypes(Event.class.getPermittedSubclasses());
    MAPPER.registerSubtypes(Answer.class.getPermittedSubclasses());
  }

  /** Reads a file of JSON lines, which is compressed if its name ends with .gz. */
  public static History read(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file);
        BufferedReader reader =
            new BufferedReader(
                new InputStreamReader(
                    isCompressed(file) ? new GZIPInputStream(input, 1 << 16) : input, UTF_8))) {
      History history =
          new History(reader.lines().parallel().map(line -> parseEvent(line)).toList());
      checkArgument(
          !history.events.isEmpty()
              && history.events.getFirst() instanceof Event.Start start
              && start.formatVersion() == Event.FORMAT_VERSION,
          "%s is not a history of format_version %s",
          file,
          Event.FORMAT_VERSION);
      return history;
    }
  }

  static boolean isCompressed(Path file) {
    return file.toString().endsWith(".gz");
  }

  private static Event parseEvent(String line) {
    try {
      return MAPPER.readValue(line, Event.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public <T extends Event> List<T> listEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns the time of each proposal's first submission. */
  public Map<Digest, Long> computeSubmitTimesNs() {
    return listEvents(Event.Submission.class).stream()
        .collect(
            Collectors.toMap(Event.Submission::proposalId, Event.Submission::startNs, Math::min));
  }

  /** Returns the time of each proposal's first receipt. */
  public Map<Digest, Long> computeReceiptTimesNs() {
    Map<Digest, Long> receiptTimesNs = new HashMap<>();
    forEachAnswer(
        Answer.Decided.class,
        (reply, decided) -> receiptTimesNs.merge(decided.proposalId(), reply.endNs(), Math::min));
    return receiptTimesNs;
  }

  /** Passes each reply whose answer is of {@code type} to {@code action}. */
  public <T extends Answer> void forEachAnswer(Class<T> type, BiConsumer<Event.Reply, T> action) {
    for (Event event : events) {
      if (event instanceof Event.Reply reply && type.isInstance(reply.answer())) {
        action.accept(reply, type.cast(reply.answer()));
      }
    }
  }

  /** Returns the nodes that double signed or ran a Byzantine process. */
  public Set<String> computeFaultyIds() {
    Set<String> faultyIds = new HashSet<>();
    listEvents(Event.DoubleSign.class).forEach(event -> faultyIds.add(event.nodeId()));
    listEvents(Event.Byzantine.class).forEach(event -> faultyIds.add(event.nodeId()));
    return faultyIds;
  }
}
