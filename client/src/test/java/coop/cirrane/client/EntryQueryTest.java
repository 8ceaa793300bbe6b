package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.crypto.Ed25519PrivateKey;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EntryQueryTest {
  private static ProvenEntry createItem(Entry.Content content) {
    RangeRecord record =
        RangeRecord.sign(
            Digest.ZERO,
            new Anchor(1, Digest.ZERO),
            RangeChoices.of(Map.of(0L, Choice.NO)),
            0,
            Ed25519PrivateKey.fromSeed(new byte[Ed25519PrivateKey.SEED_LENGTH]));
    return new ProvenEntry(
        new Entry(0, Digest.ZERO, 0, 0, content),
        null,
        new Evidence.OfContradiction(0, 0, 0, record),
        null);
  }

  @Test
  void aConflictIsListedButIsNoOffense() {
    OffenseKind kind = OffenseKind.CONFLICTING_BALLOTS;
    ProvenEntry conflict =
        createItem(new Entry.Conflict("node", 0, kind, Entry.Conflict.Cause.FENCE, 0, Digest.ZERO));
    EntryQuery offenses = new EntryQuery(0, 1, true, null, null, null, null);
    assertTrue(EntryQuery.forRange(0, 1).matches(conflict));
    assertFalse(offenses.matches(conflict));
    assertTrue(offenses.matches(createItem(new Entry.Offense("node", 0, kind, Digest.ZERO))));
  }
}
