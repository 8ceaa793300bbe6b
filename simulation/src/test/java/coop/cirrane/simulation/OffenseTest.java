package coop.cirrane.simulation;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.ledger.TestNetwork;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The base of the scenarios in which node 0 signs conflicting votes or records. */
abstract class OffenseTest extends ClusterTest {
  /** Returns the hash of the block that opened a new proposal, which has passed. */
  Digest passProposal() {
    SignedProposal proposal = submitProposal();
    assertOutcome(Outcome.PASSED, proposal);
    return getDecision(proposal).openingHash();
  }

  /**
   * Signs one of y, n, a, or - for blank per position of the block with {@code openingHash}. A hash
   * that no final block has gives an invented anchor.
   */
  SubmittedRecord signRecord(int nodeIndex, Digest openingHash, String choices) {
    Optional<BlockHeader> opening =
        cluster.getInvariants().getBlocks().stream()
            .filter(block -> block.hash().equals(openingHash))
            .map(Block::header)
            .findFirst();
    long firstNumber =
        opening
            .flatMap(BlockHeader::extension)
            .map(HeaderExtension::firstProposalNumber)
            .orElse(0L);
    return signRecord(
        nodeIndex,
        new Anchor(opening.map(BlockHeader::height).orElse(1L), openingHash),
        firstNumber,
        choices);
  }

  SubmittedRecord signRecord(int nodeIndex, Anchor anchor, long firstNumber, String choices) {
    Map<Long, Choice> choicesByNumber = new HashMap<>();
    ChoiceVector parsed = TestNetwork.parseChoices(choices);
    for (int position = 0; position < parsed.size(); position++) {
      choicesByNumber.put(firstNumber + position, parsed.get(position));
    }
    return getForger(nodeIndex).signRecord(anchor, RangeChoices.of(choicesByNumber));
  }

  Message createMessage(SubmittedRecord record) {
    return new Message.Records(getEpoch().number(), false, List.of(record));
  }

  /** Returns a message of the current epoch with node 0's ballot on a block's first proposal. */
  Message signBallot(Digest openingHash, Choice choice) {
    return createMessage(signRecord(0, openingHash, choice == Choice.YES ? "y" : "n"));
  }

  List<OffenseKind> listOffenseKinds() {
    return Lists.transform(cluster.getInvariants().getOffenses(), Entry.Offense::kind);
  }

  List<Entry.Conflict.Cause> listConflictCauses() {
    return Lists.transform(cluster.getInvariants().getConflicts(), Entry.Conflict::cause);
  }

  void closeEpochs(int count) {
    for (int index = 0; index < count; index++) {
      long epochNumber = getEpoch().number();
      client.submitWeightChange(cluster.getNode(1), 11 + (int) (epochNumber % 2), LIFETIME);
      runUntilEpoch(epochNumber + 1);
      advanceSeconds(1);
    }
  }
}
