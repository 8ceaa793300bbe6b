package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.time.Duration;
import java.util.List;

/**
 * Sends some votes, proposals and ballot sets with a wrong or undecodable signature. Either a set's
 * own signature or its shares stay valid.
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
              case Message.Ballots ballots ->
                  Adversary.replaceSets(ballots, shared -> forgeSet(adversary, shared));
              case Message.Submission submission when !submission.items().proposals().isEmpty() ->
                  forgeProposal(process, submission);
              default -> message;
            });
  }

  private static SharedSet forgeSet(Adversary adversary, SharedSet shared) {
    BallotSet set = shared.set();
    return !shared.shares().isEmpty() && adversary.drawBoolean()
        ? new SharedSet(set, shared.shares().stream().map(_ -> drawSignature(adversary)).toList())
        : adversary.invalidateSetSignature(shared);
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
