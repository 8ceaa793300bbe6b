package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.VerificationException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The client has verified a ledger of six entries. */
class PageRulesTest {
  private static final EntryQuery FORWARD = EntryQuery.forRange(0, 10);

  private final ObjectNode entry;

  PageRulesTest() throws IOException {
    entry =
        (ObjectNode)
            Json.readFile(
                    Path.of(
                        System.getProperty("cirrane.root"),
                        "test-vectors",
                        "valid",
                        "receipt-rejected.json"),
                    JsonNode.class)
                .get("entry");
  }

  private EntryList createPage(@Nullable Long nextIndex, long... indexes) {
    return new EntryList(
        LongStream.of(indexes)
            .mapToObj(
                index ->
                    new ProvenEntry(
                        Json.parse(Json.toBytes(entry.put("index", index)), Entry.class),
                        null,
                        null,
                        null))
            .toList(),
        nextIndex,
        null);
  }

  private static void assertRefused(EntryQuery query, EntryList page) {
    assertThrows(VerificationException.class, () -> new PageRules(query, 6).checkOrder(page));
  }

  @Test
  void refusesAGapBeforeABackwardPage() {
    EntryQuery query = FORWARD.reverse().withRange(4, 10);
    new PageRules(query, 6).checkOrder(createPage(null, 0, 1, 2, 3));
    assertRefused(query, createPage(null, 0, 1, 2));
    assertRefused(query, createPage(3L));
    assertRefused(FORWARD.reverse(), createPage(4L, 4));
  }

  @Test
  void refusesAnEarlyEnd() {
    assertRefused(FORWARD, createPage(null, 0, 1));
    assertRefused(FORWARD.withRange(5, 10), createPage(null));
    assertRefused(FORWARD.reverse(), createPage(null, 4, 5));
    assertRefused(FORWARD.reverse(), createPage(null));
    new PageRules(FORWARD.withRange(6, 10), 6).checkOrder(createPage(null));
  }

  @Test
  void selectsTheFilteredPageThatOmitsNothing() {
    var combine =
        new PageRules(new EntryQuery(0, 10, true, null, null, null, null), 6)
            .createConfirmation()
            .combine();
    EntryList complete = createPage(null, 1, 3);
    assertEquals(Optional.of(complete), combine.apply(createPage(null, 3), complete));
    assertEquals(Optional.of(complete), combine.apply(complete, createPage(null, 1)));
    assertEquals(
        Optional.of(createPage(2L, 1)), combine.apply(createPage(null, 1, 5), createPage(2L, 1)));
    assertEquals(Optional.empty(), combine.apply(createPage(null, 1), createPage(null, 3)));
  }
}
