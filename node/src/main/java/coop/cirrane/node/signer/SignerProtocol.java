package coop.cirrane.node.signer;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningResult;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.Ed25519PublicKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The messages of a {@link SignerChannel}, in their order.
 *
 * <pre>
 * signer: Greeting    node: GenesisMessage    signer: VoteRecords    (node: Batch    signer: Reply)*
 * </pre>
 */
final class SignerProtocol {
  static final int VERSION = 5;

  private SignerProtocol() {}

  /**
   * The signer's public keys.
   *
   * @param ledgerId that of the journal, unless no node has named one yet
   */
  record Greeting(Ed25519PublicKey ed25519Key, BlsPublicKey blsKey, Optional<Digest> ledgerId)
      implements Encodable {
    static Greeting read(ByteReader reader) {
      int version = reader.readByte();
      checkArgument(
          version == VERSION,
          "signer protocol version must be %s, got %s; the node and its signer must run the same release",
          VERSION,
          version);
      return new Greeting(
          reader.readEd25519PublicKey(),
          BlsPublicKey.fromBytes(reader.readFixed(BlsPublicKey.LENGTH)),
          reader.readOptional(Digest::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeByte(VERSION)
          .writeFixed(ed25519Key.toBytes())
          .writeFixed(blsKey.toBytes())
          .writeOptional(ledgerId);
    }
  }

  /** The whole genesis. Its hash is the ledger ID, so a signer that has the ID trusts no more. */
  record GenesisMessage(Genesis genesis) implements Encodable {
    static GenesisMessage read(ByteReader reader) {
      return new GenesisMessage(
          new Genesis(
              reader.readString(Limits.MAX_IDENTIFIER_LENGTH),
              reader.readByte(),
              // The types of a charter include charter_change.
              reader.readList(Limits.MAX_TYPE_COUNT + 1, ProposalType::read),
              Snapshot.read(reader)));
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeString(genesis.name())
          .writeByte(genesis.commitQuorumPercent())
          .writeList(genesis.types())
          .write(genesis.snapshot());
    }
  }

  /** The vote signer's records. The choices stay with the signer. */
  record VoteRecords(List<JournalRecord> records) implements Encodable {
    private static final int MAX_RECORD_COUNT = 1 << 20;

    static VoteRecords read(ByteReader reader) {
      return new VoteRecords(reader.readList(MAX_RECORD_COUNT, JournalRecord::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeList(records);
    }
  }

  /** Requests that share one journal write. */
  record Batch(List<SigningRequest> votes, List<BallotRequest> ballots) implements Encodable {
    static final Batch EMPTY = new Batch(List.of(), List.of());

    /** Per list. The largest result has 33 KB, so every {@link Reply} fits a frame. */
    static final int MAX_REQUEST_COUNT = 1_024;

    /** A batch takes no ballot request beyond this size. The largest request has about 6 MB. */
    static final int TARGET_BYTES = 8 << 20;

    static Batch read(ByteReader reader) {
      return new Batch(
          reader.readList(MAX_REQUEST_COUNT, SigningRequest::read),
          reader.readList(MAX_REQUEST_COUNT, BallotRequest::read));
    }

    /** Returns at least one batch. Each fits a frame, and both lists keep their order. */
    static List<Batch> splitRequests(List<SigningRequest> votes, List<BallotRequest> ballots) {
      List<Batch> batches = new ArrayList<>();
      int voteEnd = 0;
      int ballotEnd = 0;
      do {
        int voteStart = voteEnd;
        int ballotStart = ballotEnd;
        voteEnd = Math.min(votes.size(), voteStart + MAX_REQUEST_COUNT);
        int maxBallotEnd = Math.min(ballots.size(), ballotStart + MAX_REQUEST_COUNT);
        for (int byteCount = 0; ballotEnd < maxBallotEnd && byteCount < TARGET_BYTES; ballotEnd++) {
          byteCount += ballots.get(ballotEnd).encode().length;
        }
        batches.add(
            new Batch(votes.subList(voteStart, voteEnd), ballots.subList(ballotStart, ballotEnd)));
      } while (voteEnd < votes.size() || ballotEnd < ballots.size());
      return batches;
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeList(votes).writeList(ballots);
    }
  }

  /** The results of a {@link Batch}. */
  record Reply(JournaledSigners.Results results) implements Encodable {
    static Reply read(ByteReader reader) {
      return new Reply(
          new JournaledSigners.Results(
              reader.readList(Batch.MAX_REQUEST_COUNT, SigningResult::read),
              reader.readList(Batch.MAX_REQUEST_COUNT, BallotResult::read)));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeList(results.votes()).writeList(results.ballots());
    }
  }
}
