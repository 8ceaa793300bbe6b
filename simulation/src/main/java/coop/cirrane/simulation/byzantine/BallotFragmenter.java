package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.SheetVote;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Casts its ballots one position per sheet, which breaks no signing rule. */
public final class BallotFragmenter implements Behavior {
  private static final long SHEET_INTERVAL_MS = 30;

  private final Set<Digest> openingHashes = new HashSet<>();

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    if (!(message instanceof SheetVote vote)) {
      process.transmit(peerIds, message);
    } else if (openingHashes.add(vote.sheet().openingHash())) {
      sendFragment(new Adversary(process), vote, 0);
    }
  }

  private static void sendFragment(Adversary adversary, SheetVote vote, int position) {
    ChoiceVector choices = vote.sheet().choices();
    if (position < choices.size() && vote.epoch() == adversary.getEpoch().number()) {
      Sheet fragment =
          new Sheet(
              vote.sheet().openingHash(),
              ChoiceVector.create(
                  choices.size(), index -> index == position ? choices.get(index) : Choice.BLANK));
      adversary.sendToLeader(adversary.signSheet(adversary.getEpoch().id(), fragment));
      adversary
          .process()
          .schedule(SHEET_INTERVAL_MS, () -> sendFragment(adversary, vote, position + 1));
    }
  }
}
