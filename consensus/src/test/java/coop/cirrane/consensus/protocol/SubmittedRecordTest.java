package coop.cirrane.consensus.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.crypto.Ed25519Signature;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SubmittedRecordTest {
  private static SubmittedRecord createRecord(int voterNumber, long anchorHeight, Choice choice) {
    return new SubmittedRecord(
        new RangeRecord(
            new Anchor(anchorHeight, Digest.ZERO),
            RangeChoices.of(Map.of(5L, choice)),
            new VoterAttestation.Single(
                voterNumber, Ed25519Signature.fromBytes(new byte[Ed25519Signature.LENGTH]))));
  }

  @Test
  void adjacentRecordsShareOnlyTheirEqualFields() {
    List<SubmittedRecord> sent =
        List.of(
            createRecord(0, 1, Choice.YES),
            createRecord(1, 1, Choice.NO),
            createRecord(2, 2, Choice.NO));
    List<SubmittedRecord> received =
        ((Message.Records)
                ByteReader.decode(new Message.Records(0, false, sent).encode(), Message::read))
            .records();

    assertEquals(sent, received);
    assertSame(received.get(0).record().anchor(), received.get(1).record().anchor());
    assertSame(received.get(1).record().choices(), received.get(2).record().choices());
  }
}
