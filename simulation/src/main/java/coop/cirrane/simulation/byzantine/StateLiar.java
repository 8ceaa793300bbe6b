package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BarrierReply;
import coop.cirrane.consensus.protocol.Message.RecoveryReply;
import coop.cirrane.consensus.protocol.Message.Status;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;
import java.util.Optional;

/** Claims to be recovering and to hold nothing, and otherwise follows the protocol. */
public final class StateLiar implements Behavior {
  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    process.transmit(
        peerIds,
        switch (message) {
          case RecoveryReply reply ->
              new RecoveryReply(
                  reply.epoch(),
                  reply.nonce(),
                  false,
                  RecoveryReply.NO_JOURNAL,
                  List.of(),
                  List.of());
          case BarrierReply reply ->
              new BarrierReply(reply.epoch(), reply.nonce(), Optional.empty());
          case Status status -> new Status(status.epoch(), 0, List.of(), status.proposal());
          default -> message;
        });
  }
}
