package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.ledger.Batch;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;

/**
 * Records yes on the first proposal of a batch, and then no on all of them. The ballots travel as
 * valid shares of sets with an invalid signature, or as escalations.
 */
public final class CovertBallotEquivocator implements Behavior {
  private static final long INTERVAL_MS = 300;

  @Override
  public void onStart(NodeProcess process) {
    Adversary adversary = new Adversary(process);
    boolean usesShares = adversary.drawBoolean();
    adversary.repeat(INTERVAL_MS, () -> sendNextSheet(adversary, usesShares));
  }

  private static void sendNextSheet(Adversary adversary, boolean usesShares) {
    int selfIndex = adversary.getIndex();
    for (Batch batch : adversary.process().getLedger().getFinalizedState().getBatches()) {
      if (selfIndex >= 0
          && batch.size() > 1
          && batch.getRecordedChoices(selfIndex).get(1) == Choice.BLANK) {
        boolean isFirst = !batch.hasSheet(selfIndex);
        ChoiceVector choices =
            ChoiceVector.create(
                batch.size(),
                position -> !isFirst ? Choice.NO : position == 0 ? Choice.YES : Choice.BLANK);
        Message.Ballots ballots =
            adversary.signSheet(adversary.getEpoch().id(), new Sheet(batch.openingHash(), choices));
        adversary
            .process()
            .transmit(
                adversary.getPeerIds(),
                usesShares
                    ? Adversary.replaceSets(ballots, adversary::invalidateSetSignature)
                    : new Message.Escalation(
                        ballots.epoch(),
                        BlockBody.ofBallotSets(
                            List.of(ballots.sets().getFirst().set()), List.of())));
        return;
      }
    }
  }

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    if (new Adversary(process).listOwnSheets(message).isEmpty()
        && !(message instanceof Message.Claims)) {
      process.transmit(peerIds, message);
    }
  }
}
