package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Sends some votes, consents, proposals and records with a wrong or undecodable signature. One of a
 * record's two signatures stays valid.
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
              case Message.Consent consent ->
                  new Message.Consent(consent.epoch(), drawSignature(adversary));
              case Message.Records sent ->
                  RecordForger.replaceRecords(sent, submitted -> forgeRecord(adversary, submitted));
              case Message.InputSubmission(long epoch, Inputs inputs)
                  when !inputs.proposals().isEmpty() ->
                  new Message.InputSubmission(
                      epoch, Inputs.ofProposals(forgeProposal(process, inputs.proposals())));
              default -> message;
            });
  }

  private static SubmittedRecord forgeRecord(Adversary adversary, SubmittedRecord submitted) {
    return submitted.blsSignature().isPresent() && adversary.drawBoolean()
        ? new SubmittedRecord(submitted.record(), Optional.of(drawSignature(adversary)))
        : RecordForger.invalidateSignature(adversary, submitted);
  }

  private static List<SignedProposal> forgeProposal(
      NodeProcess process, List<SignedProposal> genuine) {
    SignedProposal other = process.createProposal("1", Duration.ZERO);
    return List.of(new SignedProposal(genuine.getFirst().proposal(), other.signature()));
  }

  private static BlsSignature drawSignature(Adversary adversary) {
    byte[] bytes = new byte[BlsSignature.UNCOMPRESSED_LENGTH];
    adversary.process().getRandom().nextBytes(bytes);
    return adversary.drawBoolean()
        ? BlsSignature.fromBytes(bytes)
        : adversary.process().getKeys().bls().sign(bytes);
  }
}
