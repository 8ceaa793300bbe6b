package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.BitSet;

/**
 * Leads at full speed, but omits the ballots of the lightest nodes, which hold too little weight to
 * end its window. It omits those of faulty nodes too.
 */
public final class SelectiveLeader implements Behavior {
  private static final int OMITTED_WEIGHT_PERCENT = 30;

  private BitSet omittedNodes = new BitSet();
  private long epochNumber = -1;

  @Override
  public void receive(NodeProcess process, String peerId, Message message) {
    if (message instanceof Message.Records sent && !sent.isForRelay()) {
      Adversary adversary = new Adversary(process);
      selectOmittedNodes(adversary);
      Snapshot snapshot = adversary.getEpoch().snapshot();
      process.deliver(
          peerId,
          new Message.Records(
              sent.epoch(),
              false,
              sent.records().stream()
                  .filter(
                      each ->
                          !omittedNodes.get(
                              Math.max(0, snapshot.indexOfVoter(each.getVoterNumber()))))
                  .toList()));
    } else {
      process.deliver(peerId, message);
    }
  }

  private void selectOmittedNodes(Adversary adversary) {
    Epoch epoch = adversary.getEpoch();
    if (epoch.number() != epochNumber) {
      epochNumber = epoch.number();
      omittedNodes = adversary.selectLightNodes(OMITTED_WEIGHT_PERCENT);
    }
  }
}
