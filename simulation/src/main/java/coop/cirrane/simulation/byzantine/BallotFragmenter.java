package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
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

/** Casts its ballots one position per record, which breaks no signing rule. */
public final class BallotFragmenter implements Behavior {
  private static final long RECORD_INTERVAL_MS = 30;

  private final Set<RangeRecord> sentRecords = new HashSet<>();

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    Adversary adversary = new Adversary(process);

    if (!adversary.hasOwnBallots(message)) {
      process.transmit(peerIds, message);
    }
    RecordForger.find(adversary)
        .ifPresent(
            forger ->
                forger.listOwnRecords(message).stream()
                    .filter(sentRecords::add)
                    .forEach(record -> sendFragments(adversary, record)));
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
      delayMs += RECORD_INTERVAL_MS;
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

  /** Fills a faulty leader's own block with fragments for every open page. */
  static void addFragments(Adversary adversary, BlockBuilder builder) {
    if (builder instanceof EngineBuilder engineBuilder) {
      RecordForger.find(adversary)
          .ifPresent(forger -> addFragments(forger, engineBuilder.executor()));
    }
  }
}
