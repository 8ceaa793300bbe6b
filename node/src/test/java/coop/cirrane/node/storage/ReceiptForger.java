package coop.cirrane.node.storage;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Creates receipts that an honest ledger would never hold. All nodes sign the head, so that only
 * the verifier's own count of the ballots can refuse them.
 */
record ReceiptForger(TestNetwork network) {
  static final long DEADLINE_MS = TestChain.START_TIME_MS + 60_000;

  /** {@code choicesByNode} has one character per node index. The entry is dated at the deadline. */
  Receipt createReceipt(
      String type,
      Outcome outcome,
      String choicesByNode,
      UnaryOperator<SignedProposal> editProposal) {
    Epoch epoch = Epoch.createFirst(network.genesis());
    SignedProposal proposal =
        editProposal.apply(network.createProposal(type, "key", "1", DEADLINE_MS));
    BlockHeader opening =
        createHeader(1, 1, MerkleHashes.hashLeaf(proposal.id()), 0, MerkleHashes.EMPTY_ROOT);
    List<BallotRecord> records = new ArrayList<>();
    long[] weights = new long[3];
    for (int index = 0; index < weights.length; index++) {
      char choice = "yna".charAt(index);
      int[] signers =
          IntStream.range(0, choicesByNode.length())
              .filter(node -> choicesByNode.charAt(node) == choice)
              .toArray();
      weights[index] = Arrays.stream(signers).map(epoch.snapshot()::getWeight).sum();
      if (signers.length > 0) {
        records.add(
            network.signSheet(
                epoch,
                opening.computeHash(),
                TestNetwork.parseChoices(String.valueOf(choice)),
                signers));
      }
    }
    Entry entry =
        new Entry(
            0,
            network.genesis().ledgerId(),
            0,
            DEADLINE_MS,
            new Entry.Decision(
                proposal.id(),
                outcome,
                "",
                opening.computeHash(),
                0,
                Entry.Decision.hashBallots(TestNetwork.parseChoices(choicesByNode)),
                weights[0],
                weights[1],
                weights[2],
                outcome == Outcome.PASSED ? 1 : 0,
                Collections.nCopies(
                    outcome == Outcome.PASSED ? proposal.proposal().changeCount() - 1 : 0, 1L)));
    return new Receipt(
        proposal, opening, List.of(), records, entry, List.of(), signHead(entry), List.of());
  }

  Receipt createReceipt(String type, Outcome outcome, String choicesByNode) {
    return createReceipt(type, outcome, choicesByNode, UnaryOperator.identity());
  }

  /** Returns a receipt of a passed proposal with one change per type, each of its own key. */
  Receipt createExtendedReceipt(
      String choicesByNode, String rationale, OptionalLong effectiveMs, String... types) {
    List<KeyChange> changes =
        IntStream.range(0, types.length)
            .mapToObj(index -> new KeyChange(types[index], "key-" + index, "1", index - 1))
            .toList();
    return createReceipt(
        types[0],
        Outcome.PASSED,
        choicesByNode,
        _ -> network.createProposal(changes, rationale, effectiveMs, DEADLINE_MS));
  }

  /** Returns a head of a ledger that holds only {@code entry}. */
  Head signHead(Entry entry) {
    return network.signHead(
        Epoch.createFirst(network.genesis()),
        createHeader(2, 0, MerkleHashes.EMPTY_ROOT, 1, entry.computeHash()));
  }

  /**
   * Signs a statement about the header of {@code head}, and returns that as if it were a
   * finalization.
   */
  Head replaceFinalization(Head head, VoteKind kind, int... nodeIndexes) {
    Epoch epoch = Epoch.createFirst(network.genesis());
    Statement statement =
        new Statement(
            kind,
            head.header().view(),
            kind == VoteKind.NULLIFY ? Digest.ZERO : head.header().computeHash());
    Attestation.Aggregate aggregate =
        network.attestAggregate(epoch, statement.toSignedBytes(epoch.id()), nodeIndexes);
    return new Head(head.header(), aggregate.signers(), aggregate.signature());
  }

  private BlockHeader createHeader(
      long height, int batchSize, Digest batchRoot, long ledgerSize, Digest ledgerRoot) {
    Digest filler = network.genesis().ledgerId();
    return new BlockHeader(
        0,
        network.genesis().snapshot().hash(),
        height - 1,
        height,
        height - 2,
        filler,
        0,
        DEADLINE_MS,
        filler,
        batchSize,
        batchRoot,
        ledgerSize,
        ledgerRoot,
        filler,
        Digest.ZERO,
        Digest.ZERO);
  }
}
