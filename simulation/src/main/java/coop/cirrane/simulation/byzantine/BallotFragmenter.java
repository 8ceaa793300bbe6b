package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Casts its ballots one position per set, which breaks no signing rule. */
public final class BallotFragmenter implements Behavior {
  private static final long SHEET_INTERVAL_MS = 30;

  private final Set<Sheet> sentSheets = new HashSet<>();

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    Adversary adversary = new Adversary(process);
    List<Sheet> sheets = adversary.listOwnSheets(message);
    if (sheets.isEmpty()) {
      process.transmit(peerIds, message);
    }
    for (Sheet sheet : sheets) {
      if (sentSheets.add(sheet)) {
        sendFragment(adversary, message.epoch(), sheet, 0);
      }
    }
  }

  /** Fills a faulty leader's own block with fragments for every batch that accepts ballots. */
  static void addFragments(Adversary adversary, BlockBuilder builder) {
    for (Batch batch : adversary.process().getLedger().getFinalizedState().getBatches()) {
      for (int position = 0; position < batch.size(); position++) {
        int votedPosition = position;
        Sheet fragment =
            new Sheet(
                batch.openingHash(),
                ChoiceVector.create(
                    position + 1, index -> index == votedPosition ? Choice.YES : Choice.BLANK));
        if (batch.getRecordedChoices(adversary.getIndex()).get(position) == Choice.BLANK
            && !builder.addBallotSet(
                adversary.signSheet(adversary.getEpoch().id(), fragment).sets().getFirst().set())) {
          break;
        }
      }
    }
  }

  private static void sendFragment(
      Adversary adversary, long epoch, Sheet sheet, int firstPosition) {
    ChoiceVector choices = sheet.choices();
    int position = choices.findNextBallot(firstPosition);
    if (position >= 0 && epoch == adversary.getEpoch().number()) {
      Sheet fragment =
          new Sheet(
              sheet.openingHash(),
              ChoiceVector.create(
                  choices.size(), index -> index == position ? choices.get(index) : Choice.BLANK));
      adversary.sendToLeader(adversary.signSheet(adversary.getEpoch().id(), fragment));
      adversary
          .process()
          .schedule(SHEET_INTERVAL_MS, () -> sendFragment(adversary, epoch, sheet, position + 1));
    }
  }
}
