package coop.cirrane.simulation.byzantine;

import com.google.common.collect.Iterables;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;

/** Follows each sheet with the opposite one, sent to the same node or to others. */
public final class BallotEquivocator implements Behavior {
  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    process.transmit(peerIds, message);
    Adversary adversary = new Adversary(process);
    RecordForger.find(adversary)
        .ifPresent(
            forger -> {
              for (RangeRecord record : Iterables.limit(forger.listOwnRecords(message), 4)) {
                process.transmit(
                    adversary.drawBoolean()
                        ? peerIds
                        : adversary.drawSubset(adversary.getPeerIds()),
                    forger.createMessage(forger.signOpposite(record)));
              }
            });
  }
}
