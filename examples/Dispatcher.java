// Applies each passed decision exactly once, in ledger order and verified, across its own crashes.
//
//   java --enable-native-access=ALL-UNNAMED -cp CLIENT_CLASS_PATH examples/Dispatcher.java \
//       GENESIS_FILE JOURNAL_FILE NODE_URL[,NODE_URL...] [--once]
//       [--max-age-seconds 30] [--trusted-head FILE [--snapshot FILE]]
//
// The effect of a page of entries and the index after it are stored in one atomic step: one line of
// the journal. With a database, put both in one transaction. With --once, the program ends once it
// has applied the entries of a head that was at most --max-age-seconds old at its start. Otherwise
// it writes to standard error while no node proves such a head.
//
// A change is to be applied at its effective_ms, unless a later change of its key lists its
// ledger_index under "cancels". Changes that are already due apply in ledger order.
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.client.Freshness;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.HeadDocuments;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.ValueSchedule;
import coop.cirrane.core.receipt.EpochChain;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.crypto.NativeSignatureScheme;

static final int PAGE_SIZE = 1_000;
static final Duration POLL_WAIT = Duration.ofSeconds(10);
static final Duration HEAD_INTERVAL = Duration.ofSeconds(5);
static final Duration TIMEOUT = Duration.ofSeconds(30);

/** The ledger indexes of the scheduled changes, by type and key. */
final Map<List<String>, ValueSchedule<Long>> schedules = new HashMap<>();

String ledgerId;

/** Whether the journal names the ledger. One that release 0.4.0 wrote does not. */
boolean hasLedgerId;

void main(String[] arguments) throws Throwable {
  Map<String, String> options = parseOptions(arguments);
  boolean isOnce = options.containsKey("--once");
  Genesis genesis = Json.readFile(Path.of(arguments[0]), Genesis.class);
  List<URI> nodeUrls = Stream.of(arguments[2].split(",")).map(URI::create).toList();
  try (ClientContext context = new ClientContext(createVerifier(genesis, options), 1, 1);
      RandomAccessFile journal = new RandomAccessFile(arguments[1], "rw");
      CirraneClient client = new CirraneClient(context, nodeUrls)) {
    long maxAgeSeconds = Long.parseLong(options.getOrDefault("--max-age-seconds", "30"));
    context.setFreshness(Freshness.withMaxAge(Duration.ofSeconds(maxAgeSeconds)));
    lockJournal(arguments[1]);
    ledgerId = genesis.ledgerId().toHex();
    long nextIndex = recoverJournal(journal);
    long endIndex = isOnce ? client.getHead(TIMEOUT).join().ledgerSize() : Long.MAX_VALUE;
    if (!hasLedgerId && nextIndex > endIndex) {
      refuseJournal("it names no ledger, and its next_index exceeds the ledger size " + endIndex);
    }
    if (!isOnce) {
      Thread.ofVirtual().start(() -> followHead(client));
    }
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

Map<String, String> parseOptions(String[] arguments) {
  Map<String, String> options = new HashMap<>();
  boolean isValid = arguments.length >= 3;
  for (int index = 3; index < arguments.length && isValid; index++) {
    String name = arguments[index];
    boolean hasValue =
        Set.of("--max-age-seconds", "--trusted-head", "--snapshot").contains(name)
            && index + 1 < arguments.length;
    isValid = hasValue || name.equals("--once");
    options.put(name, hasValue ? arguments[++index] : "");
  }
  if (!isValid
      || !options.getOrDefault("--max-age-seconds", "30").matches("[1-9][0-9]{0,8}")
      || (options.containsKey("--snapshot") && !options.containsKey("--trusted-head"))) {
    System.err.println(
        "usage: Dispatcher.java GENESIS_FILE JOURNAL_FILE NODE_URLS [--once]"
            + " [--max-age-seconds N] [--trusted-head FILE [--snapshot FILE]]");
    System.exit(2);
  }
  return options;
}

/** With a trusted head, keys that were retired before its epoch prove nothing. */
ReceiptVerifier createVerifier(Genesis genesis, Map<String, String> options) throws IOException {
  ReceiptVerifier verifier = new ReceiptVerifier(NativeSignatureScheme.INSTANCE, genesis);
  if (!options.containsKey("--trusted-head")) {
    return verifier;
  }
  EpochChain trusted =
      HeadDocuments.parse(Json.readFile(Path.of(options.get("--trusted-head")), JsonNode.class));
  Epoch epoch =
      options.containsKey("--snapshot")
          ? new Epoch(genesis, Json.readFile(Path.of(options.get("--snapshot")), Snapshot.class))
          : verifier.verifyTransitions(trusted.transitions());
  verifier = new ReceiptVerifier(NativeSignatureScheme.INSTANCE, epoch);
  verifier.verifyHead(trusted.head(), List.of());
  return verifier;
}

/** No signature proves the end of the ledger. The client refuses an end below a verified head. */
void followHead(CirraneClient client) {
  while (true) {
    try {
      client.getHead(TIMEOUT).join();
    } catch (CompletionException e) {
      System.err.println("no valid and recent head: " + e.getCause());
    }
    LockSupport.parkNanos(HEAD_INTERVAL.toNanos());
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
  ObjectNode record =
      Json.MAPPER.createObjectNode().put("ledger_id", ledgerId).put("next_index", nextIndex);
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
    hasLedgerId |= record.has("ledger_id");
    if (!record.path("ledger_id").asText(ledgerId).equals(ledgerId)) {
      refuseJournal("it has ledger_id " + record.get("ledger_id") + ", expected " + ledgerId);
    }
    record.get("changes").forEach(this::scheduleChange);
    nextIndex = record.get("next_index").longValue();
  }
  return nextIndex;
}

void refuseJournal(String cause) {
  System.err.println("the journal belongs to another ledger: " + cause);
  System.exit(2);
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
