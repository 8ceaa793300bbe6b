package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.engine.BlockExecutor;
import coop.cirrane.ledger.engine.EngineBuilder;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Casts its ballots one position per set, which breaks no signing rule. */
public final class BallotFragmenter implements Behavior {
  private static final long SHEET_INTERVAL_MS = 30;

  private final Set<Sheet> sentSheets = new HashSet<>();
  private final Set<RangeRecord> sentRecords = new HashSet<>();

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    Adversary adversary = new Adversary(process);
    List<Sheet> sheets = adversary.listOwnSheets(message);
    if (!adversary.hasOwnBallots(message)) {
      process.transmit(peerIds, message);
    }
    RecordForger.find(adversary)
        .ifPresent(
            forger ->
                forger.listOwnRecords(message).stream()
                    .filter(sentRecords::add)
                    .forEach(record -> sendFragments(adversary, record)));
    for (Sheet sheet : sheets) {
      if (sentSheets.add(sheet)) {
        sendFragment(adversary, message.epoch(), sheet, 0);
      }
    }
  }

  /** A fragment on an earlier page than the record's last needs that page's anchor. */
  private static void sendFragments(Adversary adversary, RangeRecord record) {
    long delayMs = 0;
    for (Map.Entry<Long, Choice> ballot : record.choices().toMap().entrySet()) {
      RangeChoices choices = RangeChoices.of(Map.ofEntries(ballot));
      adversary
          .process()
          .schedule(
              delayMs,
              () ->
                  RecordForger.find(adversary)
                      .ifPresent(
                          forger -> {
                            Anchor anchor =
                                forger
                                    .state()
                                    .findPage(ballot.getKey())
                                    .map(forger::findAnchor)
                                    .orElse(record.anchor());
                            adversary.sendToLeader(
                                forger.createMessage(forger.signRecord(anchor, choices)));
                          }));
      delayMs += SHEET_INTERVAL_MS;
    }
  }

  private static void addFragments(RecordForger forger, BlockExecutor executor) {
    for (PageView page : forger.listOpenPages()) {
      for (int position = 0; position < page.layout().size(); position++) {
        RangeChoices choices =
            RangeChoices.of(Map.of(page.layout().firstNumber() + position, Choice.YES));
        if (page.getRecordedChoice(forger.adversary().getIndex(), position) == Choice.BLANK
            && executor
                .addRecord(forger.signRecord(forger.findAnchor(page), choices).record())
                .isPresent()) {
          break;
        }
      }
    }
  }

  /** Fills a faulty leader's own block with fragments for every batch that accepts ballots. */
  static void addFragments(Adversary adversary, BlockBuilder builder) {
    if (builder instanceof EngineBuilder engineBuilder) {
      RecordForger.find(adversary)
          .ifPresent(forger -> addFragments(forger, engineBuilder.executor()));
    }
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
