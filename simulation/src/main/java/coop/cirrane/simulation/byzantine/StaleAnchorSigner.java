package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Signs records whose anchors cannot count, or only for a moment: every proposed block, whether or
 * not it is abandoned, and each earlier block, which may be below a fence or without a page.
 */
public final class StaleAnchorSigner implements Behavior {
  private static final long INTERVAL_MS = 40;
  private static final int MAX_HEADER_COUNT = 1_024;

  private final List<BlockHeader> headers = new ArrayList<>();

  @Override
  public void onStart(NodeProcess process) {
    Adversary adversary = new Adversary(process);
    adversary.repeat(
        INTERVAL_MS,
        () -> {
          if (!headers.isEmpty()) {
            sendRecord(adversary, headers.get(adversary.drawInt(headers.size())));
          }
        });
  }

  @Override
  public void receive(NodeProcess process, String peerId, Message message) {
    if (message instanceof Message.BlockProposal proposal) {
      BlockHeader header = proposal.block().block().header();
      sendRecord(new Adversary(process), header);
      if (headers.size() < MAX_HEADER_COUNT) {
        headers.add(header);
      }
    }
    process.deliver(peerId, message);
  }

  private static void sendRecord(Adversary adversary, BlockHeader header) {
    RecordForger forger = RecordForger.find(adversary).orElse(null);
    long endNumber =
        header
            .extension()
            .map(extension -> extension.firstProposalNumber() + header.batchSize())
            .orElse(0L);
    if (forger == null
        || endNumber <= 0
        || endNumber > RangeChoices.MAX_NUMBER
        || header.height() <= 0
        || header.height() > Limits.MAX_JSON_INTEGER) {
      return;
    }
    Map<Long, Choice> choices = new HashMap<>();
    for (long number = Math.max(0, endNumber - 1 - adversary.drawInt(40));
        number < endNumber;
        number++) {
      choices.put(number, Choice.ABSTAIN);
    }
    SubmittedRecord signed =
        forger.signRecord(
            new Anchor(header.height(), header.computeHash()), RangeChoices.of(choices));
    adversary.sendToLeader(forger.createMessage(signed));
    adversary.sendToSubset(forger.createEscalation(signed));
  }

  @Override
  public boolean allowsRecords(NodeProcess process) {
    return false;
  }
}
