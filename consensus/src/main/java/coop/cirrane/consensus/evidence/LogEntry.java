package coop.cirrane.consensus.evidence;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Sender;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.crypto.BlsSignature;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An entry of the {@link SignatureLog}, or of the stored row of a {@link VoteWindow}. */
sealed interface LogEntry extends Encodable {
  int FORMAT_VERSION = 1;

  static byte[] encodeAll(List<? extends LogEntry> entries) {
    return new ByteWriter().writeByte(FORMAT_VERSION).writeList(entries).toBytes();
  }

  /** Omits the entries about ballots that releases up to 0.3.0 wrote. */
  static List<LogEntry> decodeAll(byte[] chunk) {
    return ByteReader.decode(
        chunk,
        reader -> {
          int version = reader.readByte();
          checkArgument(
              version == FORMAT_VERSION,
              "the format version must be %s, got %s",
              FORMAT_VERSION,
              version);
          return reader.readList(Integer.MAX_VALUE, LogEntry::read).stream()
              .flatMap(Optional::stream)
              .toList();
        });
  }

  private static Optional<LogEntry> read(ByteReader reader) {
    int tag = reader.readTag(14);
    long epoch = reader.readLong();
    return Optional.ofNullable(
        switch (tag) {
          case 0 ->
              new DirectVote(
                  epoch,
                  reader.readCount(Limits.MAX_NODE_COUNT - 1),
                  Statement.read(reader),
                  reader.readUncompressedBlsSignature());
          case 1 -> new VerifiedVote(epoch, OfVote.read(reader));
          case 2 -> new Commit(epoch, reader.readLong(), Digest.read(reader), reader.readBoolean());
          case 4 -> new PendingEvidence(Evidence.read(reader));
          case 8 -> new DeferredVote(readSenderWithoutKey(reader), readVote(epoch, reader));
          case 9 -> new ForwardedVote(epoch, OfVote.read(reader));
          case 10 ->
              new StoredRecord(
                  reader.readLong(),
                  readNodeId(reader),
                  new EpochRecord(epoch, RangeRecord.read(reader)),
                  reader.readBoolean());
          case 11 -> new ReleasedRecord(epoch);
          case 12 ->
              new DeferredVote(
                  new Sender(readNodeId(reader), Digest.read(reader)), readVote(epoch, reader));
          case 13 -> new ExtraCertificate(epoch, readNodeId(reader), OfVote.read(reader));
          default -> readReleasedFormat(tag, reader);
        });
  }

  /**
   * Only a pending message with a consensus vote, which starts with the byte 2, is still of use.
   */
  private static @Nullable LogEntry readReleasedFormat(int tag, ByteReader reader) {
    switch (tag) {
      case 3 -> BallotSet.readAll(reader, 1);
      case 6 -> reader.skipFixed(Digest.LENGTH);
      case 7 -> reader.skipFixed(1 + Long.BYTES);
      default -> {
        Sender sender = readSenderWithoutKey(reader);
        ByteReader message = new ByteReader(reader.readBytes(Message.MAX_BYTE_COUNT));
        if (message.readByte() == 2) {
          return new DeferredVote(sender, readVote(message.readLong(), message));
        }
      }
    }
    return null;
  }

  /** Releases up to 0.4.0 stored no key, so no snapshot has this sender. */
  private static Sender readSenderWithoutKey(ByteReader reader) {
    return new Sender(readNodeId(reader), Digest.ZERO);
  }

  private static String readNodeId(ByteReader reader) {
    return reader.readString(Limits.MAX_IDENTIFIER_LENGTH);
  }

  private static Message.Vote readVote(long epoch, ByteReader reader) {
    return new Message.Vote(epoch, Statement.read(reader), reader.readUncompressedBlsSignature());
  }

  /** A part of one window. */
  sealed interface WindowEntry extends LogEntry {
    EpochView getEpochView();
  }

  /** An unverified vote, as its signer sent it. */
  record DirectVote(long epoch, int signerIndex, Statement statement, BlsSignature signature)
      implements WindowEntry {
    @Override
    public EpochView getEpochView() {
      return new EpochView(epoch, statement.view());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(0).writeLong(epoch).writeCount(signerIndex).write(statement);
      writer.writeFixed(signature.toBytes());
    }
  }

  /** A proposal, a vote that another node has forwarded, or a certificate. */
  record VerifiedVote(long epoch, OfVote vote) implements WindowEntry {
    @Override
    public EpochView getEpochView() {
      return new EpochView(epoch, vote.statement().view());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(1).writeLong(epoch).write(vote);
    }
  }

  /** One of the {@link ExtraCertificates}, which counts as unverified. */
  record ExtraCertificate(long epoch, String senderId, OfVote certificate) implements WindowEntry {
    @Override
    public EpochView getEpochView() {
      return new EpochView(epoch, certificate.statement().view());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(13).writeLong(epoch).writeString(senderId).write(certificate);
    }
  }

  /** A committed block, which distinguishes the votes that agree with the chain. */
  record Commit(long epoch, long view, Digest blockHash, boolean closesEpoch)
      implements WindowEntry {
    @Override
    public EpochView getEpochView() {
      return new EpochView(epoch, view);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(2).writeLong(epoch).writeLong(view).write(blockHash);
      writer.writeBoolean(closesEpoch);
    }
  }

  /** Evidence that this node has formed or accepted, and that the ledger lacked. */
  record PendingEvidence(Evidence evidence) implements LogEntry {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(4).writeLong(evidence.epoch()).write(evidence);
    }
  }

  /** A vote that waits for its epoch, or for the read of its window. */
  record DeferredVote(Sender sender, Message.Vote vote) implements LogEntry {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(12).writeLong(vote.epoch()).writeString(sender.nodeId());
      writer
          .write(sender.tlsKeyHash())
          .write(vote.statement())
          .writeFixed(vote.signature().toBytes());
    }
  }

  /** A verified vote that this node has forwarded. */
  record ForwardedVote(long epoch, OfVote vote) implements LogEntry {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(9).writeLong(epoch).write(vote);
    }
  }

  /** A {@link HeldRecord}. It replaces an earlier entry with the same {@code sequence}. */
  record StoredRecord(long sequence, String senderId, EpochRecord signed, boolean isFinished)
      implements LogEntry {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(10).writeLong(signed.epoch()).writeLong(sequence).writeString(senderId);
      writer.write(signed.record()).writeBoolean(isFinished);
    }
  }

  /** Cancels a {@link StoredRecord}. */
  record ReleasedRecord(long sequence) implements LogEntry {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(11).writeLong(sequence);
    }
  }
}
