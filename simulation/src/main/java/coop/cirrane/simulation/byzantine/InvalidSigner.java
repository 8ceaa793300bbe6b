package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.SheetVote;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.time.Duration;
import java.util.List;

/**
 * Sends some votes, proposals and sheets with a wrong or undecodable signature; of a sheet's two,
 * one stays valid.
 */
public final class InvalidSigner implements Behavior {
  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    Adversary adversary = new Adversary(process);
    process.transmit(
        peerIds,
        adversary.drawBoolean()
            ? message
            : switch (message) {
              case Vote vote -> new Vote(vote.epoch(), vote.statement(), drawSignature(adversary));
              case SheetVote vote when adversary.drawBoolean() ->
                  new SheetVote(
                      vote.epoch(),
                      vote.sheet(),
                      drawSignature(adversary),
                      vote.ed25519Signature());
              case SheetVote vote ->
                  new SheetVote(
                      vote.epoch(),
                      vote.sheet(),
                      vote.blsSignature(),
                      process.getKeys().ed25519().sign(new byte[1]));
              case Message.Submission submission when !submission.items().proposals().isEmpty() ->
                  forgeProposal(process, submission);
              default -> message;
            });
  }

  private static Message forgeProposal(NodeProcess process, Message.Submission submission) {
    SignedProposal genuine = submission.items().proposals().getFirst();
    SignedProposal other = process.createProposal("1", Duration.ZERO);
    return new Message.Submission(
        submission.epoch(),
        BlockBody.ofProposals(List.of(new SignedProposal(genuine.proposal(), other.signature()))));
  }

  private static BlsSignature drawSignature(Adversary adversary) {
    byte[] bytes = new byte[BlsSignature.UNCOMPRESSED_LENGTH];
    adversary.process().getRandom().nextBytes(bytes);
    return adversary.drawBoolean()
        ? BlsSignature.fromBytes(bytes)
        : adversary.process().getKeys().bls().sign(bytes);
  }
}
