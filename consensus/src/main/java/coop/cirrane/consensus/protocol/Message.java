package coop.cirrane.consensus.protocol;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.crypto.BlsSignature;
import java.util.List;
import java.util.Optional;

/**
 * A message between nodes. The transport authenticates the sender. {@code epoch} is the sender's.
 */
public sealed interface Message extends Encodable {
  /**
   * Covers a chain segment: one full body, one request's worth of smaller ones, and the headers.
   */
  int MAX_BYTE_COUNT = 12 << 20;

  int MAX_CERTIFICATE_COUNT = 64;
  int MAX_CLAIM_COUNT = 64;

  long epoch();

  /** Returns the unverified certificates of {@link #epoch} that this message lists. */
  default List<Certificate> certificates() {
    return List.of();
  }

  static Message read(ByteReader reader) {
    int tag = reader.readTag(26);
    long epoch = reader.readLong();
    return switch (tag) {
      case 0 ->
          new BlockProposal(
              epoch, SignedBlock.read(reader), readCertificates(reader), reader.readTag(3) - 1);
      case 1 -> new RelayAck(epoch, reader.readLong());
      case 2 -> new Vote(epoch, Statement.read(reader), reader.readUncompressedBlsSignature());
      case 3 -> new Certificates(epoch, readCertificates(reader));
      case 6 ->
          new Status(
              epoch,
              reader.readLong(),
              readCertificates(reader),
              reader.readOptional(Statement::read));
      case 7 -> new BlockRequest(epoch, Digest.read(reader));
      case 8 -> new CertificateRequest(epoch, reader.readLong());
      case 9 ->
          new ChainRequest(
              epoch, reader.readLong(), reader.readCount(ChainSegment.MAX_BLOCK_COUNT));
      case 10 -> new ChainResponse(epoch, reader.readOptional(ChainSegment::read));
      case 11 -> new BarrierQuery(epoch, reader.readLong());
      case 12 -> new BarrierReply(epoch, reader.readLong(), reader.readOptional(Certificate::read));
      case 13 -> new RecoveryQuery(epoch, reader.readLong(), reader.readBoolean());
      case 14 ->
          new RecoveryReply(
              epoch,
              reader.readLong(),
              reader.readBoolean(),
              reader.readLong(),
              readCertificates(reader),
              readClaims(reader));
      case 15 ->
          new ForwardedVotes(
              epoch, reader.readList(ForwardedVotes.MAX_VOTE_COUNT, SignedClaim.OfVote::read));
      case 17 ->
          new HeadAnnouncement(
              epoch,
              reader.readList(
                  ChainSegment.MAX_BLOCK_COUNT + ChainSegment.MAX_HEADER_COUNT, BlockHeader::read),
              Head.read(reader));
      case 18 ->
          new BlockAnnouncement(
              epoch, reader.readLong(), Digest.read(reader), readCertificates(reader));

      case 20 -> new Decline(epoch, reader.readLong());
      case 25 -> new Objection(epoch, reader.readLong());
      case 21 -> new ClockQuery(epoch, reader.readLong());
      case 22 ->
          new ClockReply(
              epoch, reader.readLong(), reader.readLong(), reader.readInt(), reader.readInt());
      case 23 ->
          new Part(epoch, BlockPart.read(reader), readCertificates(reader), reader.readTag(3) - 1);
      case 24 ->
          new PartRequest(
              epoch, reader.readLong(), reader.readList(PartId.OUTLINE_INDEX, PartId::read));
      case 4 ->
          new Records(
              epoch,
              reader.readBoolean(),
              SubmittedRecord.readList(reader, Records.MAX_RECORD_COUNT));
      case 5 -> new InputSubmission(epoch, Inputs.read(reader));
      case 19 -> new InputEscalation(epoch, Inputs.read(reader));
      default -> new Consent(epoch, reader.readUncompressedBlsSignature());
    };
  }

  private static List<Certificate> readCertificates(ByteReader reader) {
    return reader.readList(MAX_CERTIFICATE_COUNT, Certificate::read);
  }

  private static List<SignedClaim> readClaims(ByteReader reader) {
    return reader.readList(MAX_CLAIM_COUNT, SignedClaim::read);
  }

  /**
   * A block, from its leader, a relay or a node that was asked for it.
   *
   * @param certificates for the first block of a window, those that justify its parent
   * @param gatewayPath the path, 0 or 1, whose relays the leader asks the receiver to serve, or -1
   */
  record BlockProposal(
      long epoch, SignedBlock block, List<Certificate> certificates, int gatewayPath)
      implements Message {
    public BlockProposal(long epoch, SignedBlock block, List<Certificate> certificates) {
      this(epoch, block, certificates, -1);
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeByte(0)
          .writeLong(epoch)
          .write(block)
          .writeList(certificates)
          .writeByte(gatewayPath + 1);
    }
  }

  /**
   * The sender holds a block, and serves it. {@code certificates} are as in {@link BlockProposal}.
   */
  record BlockAnnouncement(long epoch, long view, Digest blockHash, List<Certificate> certificates)
      implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer
          .writeByte(18)
          .writeLong(epoch)
          .writeLong(view)
          .write(blockHash)
          .writeList(certificates);
    }
  }

  /** A part of a leader's stream. The other fields are as in {@link BlockProposal}. */
  record Part(long epoch, BlockPart part, List<Certificate> certificates, int gatewayPath)
      implements Message {
    public Part(long epoch, BlockPart part) {
      this(epoch, part, List.of(), -1);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(23).writeLong(epoch).write(part).writeList(certificates);
      writer.writeByte(gatewayPath + 1);
    }
  }

  /** Asks a sender of the outline of {@code view} for parts to which it refers. */
  record PartRequest(long epoch, long view, List<PartId> partIds) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(24).writeLong(epoch).writeLong(view).writeList(partIds);
    }
  }

  /** A gateway has forwarded the block of {@code view}. */
  record RelayAck(long epoch, long view) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(1).writeLong(epoch).writeLong(view);
    }
  }

  /** The sender's own vote, with an uncompressed signature. */
  record Vote(long epoch, Statement statement, BlsSignature signature) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(2).writeLong(epoch).write(statement).writeFixed(signature.toBytes());
    }
  }

  /** Certificates, from a collector or in reply to a request. */
  record Certificates(long epoch, List<Certificate> certificates) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(3).writeLong(epoch).writeList(certificates);
    }
  }

  /**
   * Records of the sender, or of other nodes whose Ed25519 signatures it has verified.
   *
   * @param isForRelay whether the receiver should pass them on to the leader
   */
  record Records(long epoch, boolean isForRelay, List<SubmittedRecord> records) implements Message {
    public static final int MAX_RECORD_COUNT = 64;

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(4).writeLong(epoch).writeBoolean(isForRelay).writeList(records);
    }
  }

  /** Proposals, withdrawals, evidence and a fence for a leader's next blocks. */
  record InputSubmission(long epoch, Inputs inputs) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(5).writeLong(epoch).write(inputs);
    }
  }

  /**
   * At most one input that an idle leader has not taken: from its holder to all nodes, and from
   * each of them to the leader.
   */
  record InputEscalation(long epoch, Inputs input) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(19).writeLong(epoch).write(input);
    }
  }

  /** The sender's uncompressed signature for an {@code UpgradeConsent} that ends {@code epoch}. */
  record Consent(long epoch, BlsSignature signature) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(16).writeLong(epoch).writeFixed(signature.toBytes());
    }
  }

  /** The sender proposes no further block up to the end of {@code window}. This needs no signer. */
  record Decline(long epoch, long window) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(20).writeLong(epoch).writeLong(window);
    }
  }

  /** The leader of {@code window} has omitted an input, so its term must end. */
  record Objection(long epoch, long window) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(25).writeLong(epoch).writeLong(window);
    }
  }

  /** Asks for the receiver's wall time. */
  record ClockQuery(long epoch, long nonce) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(21).writeLong(epoch).writeLong(nonce);
    }
  }

  /**
   * The sender's wall time when it handled a {@link ClockQuery}, its load as a follower, and its
   * round trip to most of the weight.
   */
  record ClockReply(long epoch, long nonce, long wallTimeMs, int busyPercent, int distanceMs)
      implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer
          .writeByte(22)
          .writeLong(epoch)
          .writeLong(nonce)
          .writeLong(wallTimeMs)
          .writeInt(busyPercent)
          .writeInt(distanceMs);
    }
  }

  /**
   * The sender's progress: a leader's heartbeat, a stalled node's resend, or a hint to a node that
   * is behind.
   *
   * @param proposal the leader's newest block, while it is not notarized
   */
  record Status(
      long epoch,
      long finalizedHeight,
      List<Certificate> certificates,
      Optional<Statement> proposal)
      implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer
          .writeByte(6)
          .writeLong(epoch)
          .writeLong(finalizedHeight)
          .writeList(certificates)
          .writeOptional(proposal);
    }
  }

  /** Asks for a block that is not final, or became final recently. */
  record BlockRequest(long epoch, Digest blockHash) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(7).writeLong(epoch).write(blockHash);
    }
  }

  /**
   * Asks for the receiver's highest certificates, and those that bear on the views from {@code
   * fromView} on.
   */
  record CertificateRequest(long epoch, long fromView) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(8).writeLong(epoch).writeLong(fromView);
    }
  }

  /** Asks for up to {@code blockCount} finalized blocks. */
  record ChainRequest(long epoch, long fromHeight, int blockCount) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(9).writeLong(epoch).writeLong(fromHeight).writeCount(blockCount);
    }
  }

  /** Finalized blocks, or none if the sender lacks them or is busy. */
  record ChainResponse(long epoch, Optional<ChainSegment> segment) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(10).writeLong(epoch).writeOptional(segment);
    }
  }

  /**
   * A head for the receiver to compare with its chain. {@code epoch} is that of the head.
   *
   * @param headers none, or the chain's headers from a disputed height up to that of {@code head}
   */
  record HeadAnnouncement(long epoch, List<BlockHeader> headers, Head head) implements Message {
    public HeadAnnouncement(ChainSegment segment) {
      this(segment.head().header().epoch(), segment.listHeaders(), segment.head());
    }

    public HeadAnnouncement(Head head) {
      this(head.header().epoch(), List.of(), head);
    }

    public boolean isLinked() {
      return headers.isEmpty() || head.isLinkedTo(headers);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(17).writeLong(epoch).writeList(headers).write(head);
    }
  }

  /** Asks a ready node for its highest notarized view. */
  record BarrierQuery(long epoch, long nonce) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(11).writeLong(epoch).writeLong(nonce);
    }
  }

  /** The notarization or finalization of the sender's highest notarized view in its epoch. */
  record BarrierReply(long epoch, long nonce, Optional<Certificate> certificate)
      implements Message {
    @Override
    public List<Certificate> certificates() {
      return certificate.stream().toList();
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(12).writeLong(epoch).writeLong(nonce).writeOptional(certificate);
    }
  }

  /** Asks any node what the sender may have signed before its restart. */
  record RecoveryQuery(long epoch, long nonce, boolean isReady) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(13).writeLong(epoch).writeLong(nonce).writeBoolean(isReady);
    }
  }

  /**
   * The sender's highest certificates, and the newest signatures of the asking node that it holds.
   *
   * @param highestWindow the highest window in which the sender may have voted, or {@link
   *     #NO_JOURNAL}
   */
  record RecoveryReply(
      long epoch,
      long nonce,
      boolean isReady,
      long highestWindow,
      List<Certificate> certificates,
      List<SignedClaim> claims)
      implements Message {
    public static final long NO_JOURNAL = -1;

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeByte(14)
          .writeLong(epoch)
          .writeLong(nonce)
          .writeBoolean(isReady)
          .writeLong(highestWindow)
          .writeList(certificates)
          .writeList(claims);
    }
  }

  /**
   * Single votes that disagree with the chain, passed on so that they meet conflicting ones. {@code
   * epoch} is that of the votes.
   */
  record ForwardedVotes(long epoch, List<SignedClaim.OfVote> votes) implements Message {
    public static final int MAX_VOTE_COUNT = 64;

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(15).writeLong(epoch).writeList(votes);
    }
  }
}
