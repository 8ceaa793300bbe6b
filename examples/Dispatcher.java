// Applies each passed decision exactly once, in ledger order and verified, across its own crashes.
//
//   java --enable-native-access=ALL-UNNAMED -cp CLIENT_CLASS_PATH examples/Dispatcher.java \
//       GENESIS_FILE JOURNAL_FILE NODE_URL[,NODE_URL...] [--once]
//
// The effect of a page of entries and the index after it are stored in one atomic step: one line of
// the journal. With a database, put both in one transaction. With --once, the program ends once it
// has applied the entries that the ledger had at its start.
//
// A change is to be applied at its effective_ms, unless a later change of its key lists its
// ledger_index under "cancels". Changes that are already due apply in ledger order.
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.ValueSchedule;

static final int PAGE_SIZE = 1_000;
static final Duration POLL_WAIT = Duration.ofSeconds(10);
static final Duration TIMEOUT = Duration.ofSeconds(30);

/** The ledger indexes of the scheduled changes, by type and key. */
final Map<List<String>, ValueSchedule<Long>> schedules = new HashMap<>();

void main(String[] arguments) throws Throwable {
  boolean isOnce = arguments.length == 4 && arguments[3].equals("--once");
  if (arguments.length != (isOnce ? 4 : 3)) {
    System.err.println("usage: Dispatcher.java GENESIS_FILE JOURNAL_FILE NODE_URLS [--once]");
    System.exit(2);
  }
  Genesis genesis = Json.readFile(Path.of(arguments[0]), Genesis.class);
  List<URI> nodeUrls = Stream.of(arguments[2].split(",")).map(URI::create).toList();
  try (RandomAccessFile journal = new RandomAccessFile(arguments[1], "rw");
      ClientContext context = new ClientContext(genesis);
      CirraneClient client = new CirraneClient(context, nodeUrls)) {
    lockJournal(arguments[1]);
    long nextIndex = recoverJournal(journal);
    long endIndex = isOnce ? client.getHead(TIMEOUT).join().ledgerSize() : Long.MAX_VALUE;
    while (nextIndex < endIndex) {
      // The client proves each entry, and refuses a page with a gap. A filter would let a node
      // leave out a decision unnoticed, so the query has none.
      EntryQuery query = EntryQuery.forRange(nextIndex, PAGE_SIZE);
      EntryList page;
      try {
        page = client.listEntries(query, isOnce ? Duration.ZERO : POLL_WAIT, TIMEOUT).join();
      } catch (CompletionException e) {
        if (isOnce || !(e.getCause() instanceof ApiException)) {
          throw e;
        }
        System.err.println("no valid page from index " + nextIndex + ": " + e.getCause());
        Thread.sleep(1_000);
        continue;
      }
      if (!page.entries().isEmpty()) {
        nextIndex += page.entries().size();
        appendRecord(journal, listChanges(page), nextIndex);
      }
    }
  }
}

/** Holds a flock(2) lock until the process ends, like dispatcher.mjs. FileChannel locks ignore those. */
void lockJournal(String file) throws Throwable {
  int readOnlyFlags = 0;
  int exclusiveNonblockingOperation = 6;
  try (Arena arena = Arena.ofConfined()) {
    int descriptor =
        (int) findFunction("open", ValueLayout.ADDRESS).invoke(arena.allocateFrom(file), readOnlyFlags);
    MethodHandle flock = findFunction("flock", ValueLayout.JAVA_INT);
    if ((int) flock.invoke(descriptor, exclusiveNonblockingOperation) != 0) {
      throw new IllegalStateException("another process writes to " + file);
    }
  }
}

/** Returns the C function {@code int name(firstParameter, int)}. */
MethodHandle findFunction(String name, ValueLayout firstParameter) {
  Linker linker = Linker.nativeLinker();
  return linker.downcallHandle(
      linker.defaultLookup().findOrThrow(name),
      FunctionDescriptor.of(ValueLayout.JAVA_INT, firstParameter, ValueLayout.JAVA_INT));
}

/** Returns the changes of the passed decisions. */
ArrayNode listChanges(EntryList page) {
  ArrayNode changes = Json.MAPPER.createArrayNode();
  for (ProvenEntry item : page.entries()) {
    if (item.entry().content() instanceof Entry.Decision decision
        && decision.outcome() == Outcome.PASSED) {
      Proposal proposal = item.proposal().proposal();
      for (KeyChange change : proposal.changes()) {
        ObjectNode row =
            changes
                .addObject()
                .put("ledger_index", item.entry().index())
                .put("type", change.type())
                .put("key", change.key())
                .put("value", change.value())
                .put("passed_ms", item.entry().timestampMs())
                .put("effective_ms", proposal.effectiveMs().orElse(item.entry().timestampMs()));
        scheduleChange(row).forEach(row.putArray("cancels")::add);
      }
    }
  }
  return changes;
}

/** Returns the ledger indexes of the scheduled changes that {@code change} cancels. */
List<Long> scheduleChange(JsonNode change) {
  List<String> key = List.of(change.get("type").asText(), change.get("key").asText());
  ValueSchedule<Long> schedule = schedules.computeIfAbsent(key, _ -> new ValueSchedule<>());
  List<Long> cancelledIndexes =
      schedule.addVersion(
          change.get("ledger_index").longValue(),
          OptionalLong.of(change.get("effective_ms").longValue()),
          change.path("passed_ms").longValue());
  if (schedule.isEmpty()) {
    schedules.remove(key);
  }
  return cancelledIndexes;
}

void appendRecord(RandomAccessFile journal, ArrayNode changes, long nextIndex) throws IOException {
  ObjectNode record = Json.MAPPER.createObjectNode().put("next_index", nextIndex);
  journal.write(record.set("changes", changes).toString().getBytes(StandardCharsets.UTF_8));
  // The newline commits the record, so the record must be on disk before it.
  journal.getFD().sync();
  journal.write('\n');
  journal.getFD().sync();
}

/**
 * Drops a record that a crash left without its newline, restores the schedules, and returns the
 * next ledger index.
 */
long recoverJournal(RandomAccessFile journal) throws IOException {
  journal.setLength(findLineStart(journal, journal.length()));
  journal.seek(0);
  // Closing the reader would close the journal.
  BufferedReader reader =
      new BufferedReader(Channels.newReader(journal.getChannel(), StandardCharsets.UTF_8));
  long nextIndex = 0;
  for (String line = reader.readLine(); line != null; line = reader.readLine()) {
    JsonNode record = Json.parse(line, JsonNode.class);
    record.get("changes").forEach(this::scheduleChange);
    nextIndex = record.get("next_index").longValue();
  }
  return nextIndex;
}

/** Returns the offset after the last newline before {@code endOffset}, or 0. */
long findLineStart(RandomAccessFile journal, long endOffset) throws IOException {
  for (long offset = endOffset; offset > 0; offset--) {
    journal.seek(offset - 1);
    if (journal.read() == '\n') {
      return offset;
    }
  }
  return 0;
}
