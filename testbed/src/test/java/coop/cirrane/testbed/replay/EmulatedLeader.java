package coop.cirrane.testbed.replay;

import coop.cirrane.consensus.protocol.BlockOutline;
import coop.cirrane.consensus.protocol.BlockPart;
import coop.cirrane.consensus.protocol.BodySegment;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.PartId;
import coop.cirrane.consensus.protocol.StreamKey;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.Ed25519PrivateKey;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineBuilder;
import coop.cirrane.ledger.engine.EngineState;
import java.util.List;

/** Builds one block of an emulated leader, and streams it to the real node in signed parts. */
final class EmulatedLeader {
  /** The nodes that take turns as the real node's relays. */
  private static final int RELAY_COUNT = 24;

  private final ReplayNetwork network;
  private final EmulatedPeers peers;
  private final EngineBuilder builder;
  private final EpochId epochId;
  private final long timestampMs;
  private final Ed25519PrivateKey signer;
  private final StreamKey streamKey;
  private int segmentCount;
  private int sentPartCount;
  private int unsentByteCount;

  EmulatedLeader(
      ReplayNetwork network,
      EmulatedPeers peers,
      Ledger ledger,
      EngineState parent,
      long view,
      int leaderIndex) {
    this.network = network;
    this.peers = peers;
    epochId = parent.epoch().id();
    timestampMs = Math.max(parent.timestampMs(), System.currentTimeMillis());
    builder = (EngineBuilder) ledger.startBlock(parent, view, leaderIndex, timestampMs);
    signer = network.ed25519Keys.get(leaderIndex);
    streamKey =
        new StreamKey(
            signer.getPublicKey(),
            signer.sign(StreamKey.toSignedBytes(epochId, signer.getPublicKey())));
  }

  BlockOutcome proposeBlock(InputPool pool, List<Certificate> justification) {
    pool.fillBlock(builder.executor(), this::reserveBytes);
    if (unsentByteCount >= BlockPart.MAX_INPUT_BYTES / 8) {
      sendSegment();
    }
    BlockOutcome outcome = builder.build();
    Block block = outcome.block();
    Ed25519Signature signature =
        signer.sign(
            new Statement(VoteKind.PROPOSE, block.view(), block.hash()).toSignedBytes(epochId));
    Message message;
    if (segmentCount == 0) {
      message =
          new Message.BlockProposal(
              block.header().epoch(), new SignedBlock(block, signature), justification);
    } else {
      List<BodyPart> parts = block.getParts();
      BlockOutline outline =
          new BlockOutline(
              block.header(),
              signature,
              0,
              segmentCount,
              parts.subList(sentPartCount, parts.size()));
      message = createPart(PartId.OUTLINE_INDEX, outline, justification);
    }
    // Both relays send it.
    peers.send(network.selectPeer(block.view(), RELAY_COUNT), message);
    peers.send(network.selectPeer(block.view() + 1, RELAY_COUNT), message);
    return outcome;
  }

  private void reserveBytes(int byteCount) {
    if (unsentByteCount + byteCount > BlockPart.MAX_INPUT_BYTES) {
      sendSegment();
    }
    unsentByteCount += byteCount;
  }

  private void sendSegment() {
    unsentByteCount = 0;
    List<BodyPart> parts = builder.executor().sealParts();
    if (!parts.isEmpty()) {
      sentPartCount += parts.size();
      BodySegment segment = new BodySegment(builder.parent().blockHash(), timestampMs, 0, parts);
      peers.send(
          network.selectPeer(builder.view(), RELAY_COUNT),
          createPart(segmentCount++, segment, List.of()));
    }
  }

  private Message createPart(int index, Encodable payload, List<Certificate> justification) {
    return new Message.Part(
        builder.parent().epoch().number(),
        BlockPart.sign(
            epochId, new PartId(builder.view(), index), payload.encode(), streamKey, signer),
        justification,
        -1);
  }
}
