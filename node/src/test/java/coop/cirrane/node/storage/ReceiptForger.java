package coop.cirrane.node.storage;

import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.LeafProof;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.LegacyReceipt;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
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
  LegacyReceipt createReceipt(
      String type,
      Outcome outcome,
      String choicesByNode,
      UnaryOperator<SignedProposal> editProposal) {
    Epoch epoch = Epoch.createFirst(network.genesis());
    SignedProposal proposal =
        editProposal.apply(network.createProposal(type, "key", "1", DEADLINE_MS));
    BlockHeader opening =
        createHeader(1, 1, MerkleHashes.hashLeaf(proposal.id()), 0, MerkleHashes.EMPTY_ROOT);
    List<BallotProof> records = new ArrayList<>();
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
    return new LegacyReceipt(
        proposal, opening, List.of(), records, entry, List.of(), signHead(entry), List.of());
  }

  LegacyReceipt createReceipt(String type, Outcome outcome, String choicesByNode) {
    return createReceipt(type, outcome, choicesByNode, UnaryOperator.identity());
  }

  /** Returns a receipt of a passed proposal with one change per type, each of its own key. */
  LegacyReceipt createExtendedReceipt(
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

  /** Returns a passed receipt for position 2 of 12, whose first two ballots are leaves. */
  LegacyReceipt createLeafReceipt() {
    Epoch epoch = Epoch.createFirst(network.genesis());
    SignedProposal proposal =
        network.createProposal(ProposalType.DISPATCH_RULE, "key", "1", DEADLINE_MS);
    MerkleTree batch = new MerkleTree(Collections.nCopies(12, proposal.id()));
    BlockHeader opening = createHeader(1, 12, batch.computeRoot(), 0, MerkleHashes.EMPTY_ROOT);
    Digest openingHash = opening.computeHash();
    List<BallotProof> ballots =
        List.of(
            signLeaf(openingHash, "--y--------n", 0),
            signLeaf(openingHash, "-nyya-yyyyn", 1),
            network.signSheet(
                epoch, openingHash, TestNetwork.parseChoices("y".repeat(12)), 2, 3, 4, 5, 6));
    Entry entry =
        new Entry(
            0,
            network.genesis().ledgerId(),
            0,
            DEADLINE_MS,
            new Entry.Decision(
                proposal.id(),
                Outcome.PASSED,
                "",
                openingHash,
                2,
                Entry.Decision.hashBallots(TestNetwork.parseChoices("yyyyyyy")),
                epoch.snapshot().totalWeight(),
                0,
                0,
                1));
    return new LegacyReceipt(
        proposal,
        opening,
        batch.proveInclusion(2),
        ballots,
        entry,
        List.of(),
        signHead(entry),
        List.of());
  }

  /** Returns the first of three leaves that one node of epoch 0 has signed. */
  LeafProof signLeaf(Digest openingHash, String choices, int nodeIndex) {
    BallotSet set =
        network.signSet(
            Epoch.createFirst(network.genesis()),
            nodeIndex,
            Map.of(
                openingHash,
                choices,
                new Digest(-1, -1, -1, -2),
                "n",
                new Digest(-1, -1, -1, -1),
                "-a"));
    return set.proveLeaf(set.findLeafIndex(openingHash), set.buildTree());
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
