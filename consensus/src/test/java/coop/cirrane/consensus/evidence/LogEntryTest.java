package coop.cirrane.consensus.evidence;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Sender;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.range.RandomRanges;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.crypto.BlsSignature;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogEntryTest {
  private static BlsSignature createSignature(RandomValues values) {
    byte[] bytes = new byte[BlsSignature.UNCOMPRESSED_LENGTH];
    values.random().nextBytes(bytes);
    return BlsSignature.fromBytes(bytes);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void everyEntryRoundTripsAndNoMutationCrashesTheDecoder(long seed) {
    RandomValues values = new RandomValues(new Random(seed));
    OfVote vote = OfVote.fromCertificate(values.nextCertificate());
    Statement statement = vote.statement();
    List<LogEntry> entries =
        List.of(
            new LogEntry.DirectVote(1, 2, statement, createSignature(values)),
            new LogEntry.VerifiedVote(2, vote),
            new LogEntry.Commit(3, 4, values.nextDigest(), seed % 2 == 0),
            new LogEntry.PendingEvidence(values.nextEvidence()),
            new LogEntry.DeferredVote(
                new Sender("node-1", values.nextDigest()),
                new Message.Vote(5, statement, createSignature(values))),
            new LogEntry.ForwardedVote(6, vote),
            new LogEntry.StoredRecord(
                7,
                "node-2",
                new EpochRecord(8, new RandomRanges(values.random()).nextRecord()),
                seed > 2),
            new LogEntry.ReleasedRecord(9),
            new LogEntry.ExtraCertificate(10, "node-3", vote));
    byte[] chunk = LogEntry.encodeAll(entries);
    assertEquals(entries, LogEntry.decodeAll(chunk));

    int rejectedCount = 0;
    for (int count = 0; count < 2_000; count++) {
      byte[] mutated = chunk.clone();
      mutated[values.random().nextInt(chunk.length)] ^= (byte) (1 << values.random().nextInt(8));
      try {
        assertTrue(LogEntry.decodeAll(mutated).size() <= entries.size());
      } catch (DecodingException e) {
        rejectedCount++;
      }
    }
    assertTrue(rejectedCount > 0);
  }

  @Test
  void aChunkOfRelease030KeepsItsConsensusVotes() {
    RandomValues values = new RandomValues(new Random(1));
    Message.Vote vote = new Message.Vote(3, Statement.createNullify(7), createSignature(values));
    LogEntry held = new LogEntry.DirectVote(3, 2, vote.statement(), vote.signature());
    ByteWriter chunk = new ByteWriter().writeByte(1).writeCount(6);
    BallotSet.writeAll(chunk.writeByte(3).writeLong(3), List.of(values.nextBallotSet()));
    chunk.writeByte(6).writeLong(3).write(values.nextDigest());
    chunk.writeByte(7).writeLong(3).writeByte(1).writeLong(99);
    chunk.writeByte(5).writeLong(3).writeString("node-1").writeBytes(new byte[] {4, 0, 0});
    byte[] message =
        new ByteWriter()
            .writeByte(2)
            .writeLong(3)
            .write(vote.statement())
            .writeFixed(vote.signature().toBytes())
            .toBytes();
    chunk.writeByte(5).writeLong(3).writeString("node-1").writeBytes(message);
    chunk.write(held);

    assertEquals(
        List.of(new LogEntry.DeferredVote(new Sender("node-1", Digest.ZERO), vote), held),
        LogEntry.decodeAll(chunk.toBytes()));
  }

  @Test
  void aDeferredVoteOfRelease040HasNoSenderKey() {
    RandomValues values = new RandomValues(new Random(1));
    Message.Vote vote = new Message.Vote(3, Statement.createNullify(7), createSignature(values));
    ByteWriter chunk = new ByteWriter().writeByte(1).writeCount(1);
    chunk.writeByte(8).writeLong(3).writeString("node-1").write(vote.statement());
    chunk.writeFixed(vote.signature().toBytes());

    assertEquals(
        List.of(new LogEntry.DeferredVote(new Sender("node-1", Digest.ZERO), vote)),
        LogEntry.decodeAll(chunk.toBytes()));
  }
}
