package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedProcess;
import java.util.List;

/**
 * Adds to its BLS signatures an error that the next faulty node's error cancels, so that an
 * aggregate can be valid although its parts are not. Requires the modelled signature scheme.
 */
public final class CancellingSigner implements Behavior {
  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    if (message instanceof Vote vote) {
      process.transmit(
          peerIds, new Vote(vote.epoch(), vote.statement(), addError(process, vote.signature())));
    } else if (message instanceof Message.Consent consent) {
      process.transmit(
          peerIds, new Message.Consent(consent.epoch(), addError(process, consent.signature())));
    } else if (message instanceof Message.Records sent) {
      process.transmit(
          peerIds,
          RecordForger.replaceRecords(
              sent,
              each ->
                  new SubmittedRecord(
                      each.record(),
                      each.blsSignature().map(signature -> addError(process, signature)))));
    } else {
      process.transmit(peerIds, message);
    }
  }

  private static BlsSignature addError(NodeProcess process, BlsSignature signature) {
    SimulatedProcess simulated = (SimulatedProcess) process;
    long rank =
        simulated.getCluster().getNodes().stream()
            .limit(simulated.getNode().getIndex())
            .filter(node -> node.getBehavior() instanceof CancellingSigner)
            .count();
    return ModelledSignatureScheme.addOffset(signature, rank % 2 == 0 ? 7 : -7);
  }
}
