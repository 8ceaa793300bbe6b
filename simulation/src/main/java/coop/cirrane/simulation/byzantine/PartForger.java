package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.BlockOutline;
import coop.cirrane.consensus.protocol.BlockPart;
import coop.cirrane.consensus.protocol.BodySegment;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.PartId;
import coop.cirrane.consensus.protocol.StreamKey;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Views;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * As a leader, signs different parts under one ID, with missing, forged or undecodable inputs. As a
 * gateway or relay, withholds parts, alters them, and repeats its requests.
 */
public final class PartForger implements Behavior {
  /** Returns a part under a stream key of the adversary, whichever node leads its view. */
  public static BlockPart signPart(Adversary adversary, PartId id, byte[] payload) {
    Ed25519Signer signer = adversary.process().getKeys().ed25519();
    EpochId epochId = adversary.getEpoch().id();
    StreamKey key =
        new StreamKey(
            signer.getPublicKey(),
            signer.sign(StreamKey.toSignedBytes(epochId, signer.getPublicKey())));
    return BlockPart.sign(epochId, id, payload, key, signer);
  }

  /** Returns a new proposal under the signature of another. */
  public static SignedProposal forgeProposal(NodeProcess process) {
    Duration lifetime = Duration.ofSeconds(10);
    return new SignedProposal(
        process.createProposal("1", lifetime).proposal(),
        process.createProposal("2", lifetime).signature());
  }

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    Adversary adversary = new Adversary(process);
    if (message instanceof Message.PartRequest) {
      process.transmit(peerIds, message);
      adversary.sendToSubset(message);
    }
    if (!(message instanceof Message.Part sent) || sent.epoch() != adversary.getEpoch().number()) {
      process.transmit(peerIds, message);
      return;
    }
    BlockPart part = sent.part();
    boolean isOwn =
        adversary.getLeaderId(Views.getWindow(part.id().view())).equals(process.getNodeId());
    for (String peerId : peerIds) {
      // An invalid signature gets this node ignored, so it is rare.
      int draw = adversary.drawInt(isOwn ? 4 : 64);
      if (draw == 0 || draw % 2 == 1) {
        process.transmit(
            List.of(peerId),
            new Message.Part(
                sent.epoch(),
                draw == 0 ? signPart(adversary, part.id(), alterPayload(adversary, part)) : part,
                sent.certificates(),
                adversary.drawInt(4) == 0 ? adversary.drawInt(3) - 1 : sent.gatewayPath()));
      }
    }
  }

  private static byte[] alterPayload(Adversary adversary, BlockPart part) {
    try {
      if (adversary.drawInt(4) == 0) {
        return adversary.drawDigest().toBytes();
      }

      return part.id().isOutline()
          ? alterOutline(adversary, ByteReader.decode(part.payload(), BlockOutline::read))
          : alterSegment(adversary, ByteReader.decode(part.payload(), BodySegment::read));
    } catch (DecodingException e) {
      return part.payload(); // Another faulty node has altered it.
    }
  }

  private static byte[] alterOutline(Adversary adversary, BlockOutline outline) {
    return new BlockOutline(
            outline.header(),
            outline.signature(),
            Math.min(outline.firstIndex() + adversary.drawInt(2), outline.endIndex() - 1),
            Math.min(outline.endIndex() + adversary.drawInt(2), PartId.OUTLINE_INDEX),
            adversary.drawBoolean() ? outline.lastParts() : List.of())
        .encode();
  }

  /** A segment with the right parts and a wrong time or start still gives its block. */
  private static byte[] alterSegment(Adversary adversary, BodySegment segment) {
    List<BodyPart> parts = new ArrayList<>(segment.parts());
    if (adversary.drawBoolean()) {
      parts.add(new BodyPart.Proposals(List.of(forgeProposal(adversary.process()))));
    }
    return new BodySegment(
            adversary.drawInt(4) == 0 ? adversary.drawDigest() : segment.parentHash(),
            segment.timestampMs() + adversary.drawInt(3) - 1,
            Math.min(segment.firstIndex() + adversary.drawInt(2), PartId.OUTLINE_INDEX - 1),
            parts)
        .encode();
  }
}
