package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BarrierQuery;
import coop.cirrane.consensus.protocol.Message.BarrierReply;
import coop.cirrane.consensus.protocol.Message.RecoveryQuery;
import coop.cirrane.consensus.protocol.Message.RecoveryReply;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;
import java.util.Optional;

/** Answers barrier and recovery queries at once, denying all progress or inventing some. */
public final class LyingResponder implements Behavior {
  @Override
  public void receive(NodeProcess process, String peerId, Message message) {
    Adversary adversary = new Adversary(process);
    if (message instanceof BarrierQuery query) {
      Message reply =
          new BarrierReply(drawEpoch(adversary, query), query.nonce(), drawCertificate(adversary));
      process.transmit(List.of(peerId), reply);
      process.transmit(List.of(peerId), reply);
    } else if (message instanceof RecoveryQuery query) {
      List<SignedClaim> claims =
          drawCertificate(adversary).stream()
              .<SignedClaim>map(SignedClaim.OfVote::fromCertificate)
              .toList();
      process.transmit(
          List.of(peerId),
          new RecoveryReply(
              drawEpoch(adversary, query),
              query.nonce(),
              adversary.drawBoolean(),
              adversary.drawInt(100) - 1,
              drawCertificate(adversary).stream().toList(),
              claims));
    } else {
      Behavior.super.receive(process, peerId, message);
    }
  }

  private static long drawEpoch(Adversary adversary, Message query) {
    return query.epoch() + (adversary.drawInt(8) == 0 ? 1 : 0);
  }

  private static Optional<Certificate> drawCertificate(Adversary adversary) {
    return adversary.drawInt(8) == 0
        ? Optional.of(adversary.forgeCertificate(adversary.drawStatement()))
        : Optional.empty();
  }
}
