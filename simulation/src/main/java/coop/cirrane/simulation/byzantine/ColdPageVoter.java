package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.HashMap;
import java.util.Map;

/**
 * Withholds its ballots until their pages are cold. Each record then adds one ballot to as many
 * pages as it can, so that every node loads them all. This breaks no signing rule.
 */
public final class ColdPageVoter implements Behavior {
  private static final long INTERVAL_MS = 60;
  private static final int MAX_PAGE_COUNT = 256;

  @Override
  public void onStart(NodeProcess process) {
    Adversary adversary = new Adversary(process);
    adversary.repeat(
        INTERVAL_MS, () -> RecordForger.find(adversary).ifPresent(ColdPageVoter::sendRecord));
  }

  private static void sendRecord(RecordForger forger) {
    Adversary adversary = forger.adversary();
    Map<Long, Choice> choices = new HashMap<>();
    PageView lastPage = null;
    for (PageView page = forger.state().findPage(0).orElse(null);
        page != null && choices.size() < MAX_PAGE_COUNT;
        page = forger.state().findPage(page.layout().lastNumber() + 1).orElse(null)) {
      int position = adversary.drawInt(page.layout().size());
      if (!page.isHot()
          && page.getRecordedChoice(adversary.getIndex(), position) == Choice.BLANK
          && page.layout().getDeadlineMs(position) >= adversary.process().getWallTimeMs()) {
        choices.put(page.layout().firstNumber() + position, Choice.YES);
        lastPage = page;
      }
    }
    if (lastPage != null) {
      SubmittedRecord signed =
          forger.signRecord(forger.findAnchor(lastPage), RangeChoices.of(choices));
      adversary.sendToLeader(forger.createMessage(signed));
      adversary.sendToSubset(forger.createEscalation(signed));
    }
  }

  @Override
  public boolean allowsRecords(NodeProcess process) {
    return false;
  }
}
