package coop.cirrane.node.storage;

import static com.google.common.base.Preconditions.checkState;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.checkpoint.CheckpointException;
import coop.cirrane.ledger.checkpoint.CheckpointExport;
import coop.cirrane.ledger.checkpoint.CheckpointImport;
import coop.cirrane.ledger.checkpoint.CheckpointSource;
import coop.cirrane.ledger.checkpoint.HistoryBackfill;
import coop.cirrane.ledger.checkpoint.RowRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A deterministic chain with every outcome, evidence, a carry-over and every kind of snapshot
 * change.
 */
public final class SampleLedger {
  /** The total is 101, so that the types pass at 68, 76 and 81. */
  private static final int[] WEIGHTS = {30, 25, 12, 1, 8, 5, 20};

  private final TestChain chain;
  private final Map<String, SignedProposal> proposalsByName = new LinkedHashMap<>();
  private final Map<String, Evidence> evidenceByName = new LinkedHashMap<>();

  public SampleLedger(TestNetwork network) {
    chain = new TestChain(network);
    addOutcomes();
    addEvidence();
    addEpochs();
  }

  public static SampleLedger createModelled() {
    return new SampleLedger(TestNetwork.createModelled(WEIGHTS));
  }

  public static SampleLedger createNative(int rulesVersion) {
    return new SampleLedger(TestNetwork.createNative(WEIGHTS).withRulesVersion(rulesVersion));
  }

  public TestChain chain() {
    return chain;
  }

  public Genesis genesis() {
    return chain.network().genesis();
  }

  public SignatureScheme scheme() {
    return chain.network().scheme();
  }

  public Map<String, SignedProposal> proposalsByName() {
    return proposalsByName;
  }

  Map<String, Evidence> evidenceByName() {
    return evidenceByName;
  }

  private SignedProposal addProposal(String name, String type, String key, String value) {
    proposalsByName.put(name, chain.createProposal(type, key, value));
    return proposalsByName.get(name);
  }

  private void addOutcomes() {
    TestNetwork network = chain.network();
    chain.approveProposals(
        addProposal(
            "unanimous",
            ProposalType.DISPATCH_RULE,
            "reserve",
            "{\"margin\": 0.15, \"note\": \"caf\u00e9 \ud83d\udd0c\"}"));

    Digest batch =
        chain.openBatch(
            addProposal("at-threshold", ProposalType.DISPATCH_RULE, "=SUM(A1)", "-1"),
            addProposal("rejected", ProposalType.TARIFF_PARAMETER, "peak", "\"a,b\""),
            addProposal("later-sheet", TestNetwork.CHARTER_TYPE, "article-1", "true"));
    chain.vote(batch, "yyy", 0, 1);
    chain.vote(batch, "yn-", 2);
    chain.vote(batch, "na-", 4, 5);
    chain.vote(batch, "yny", 3);
    chain.vote(batch, "nyy", 4, 5, 6);

    Digest unfinished =
        chain.openBatch(
            addProposal("withdrawn", ProposalType.DISPATCH_RULE, "a", "1"),
            addProposal("expired", ProposalType.DISPATCH_RULE, "b", "2"));
    chain.vote(unfinished, "-y", 0, 1, 2);
    chain.commitBlock(
        builder ->
            checkState(
                builder.addWithdrawal(network.createWithdrawal(proposalsByName.get("withdrawn")))));
    chain.advanceTime(61_000);
    for (int leaderIndex = 0; leaderIndex < 4; leaderIndex++) {
      chain.setLeader(leaderIndex);
      chain.commitEmptyBlock();
    }
    chain.setLeader(0);

    String memberId = TestNetwork.getMemberId(3);
    Ed25519Signer signer = network.getEd25519Signer(memberId);
    List<SignedProposal> set =
        SignedProposal.signAll(
            genesis().ledgerId(),
            LongStream.range(0, 3)
                .mapToObj(
                    version ->
                        new Proposal(
                            memberId,
                            signer.getPublicKey(),
                            ProposalType.DISPATCH_RULE,
                            "reserve",
                            "0",
                            chain.getTimeMs() + 60_000,
                            version,
                            -1 - version))
                .toList(),
            signer);
    proposalsByName.put("superseded", set.get(0));
    proposalsByName.put("shared-signature", set.get(1));
    chain.approveProposals(set.toArray(SignedProposal[]::new));
  }

  private void addEvidence() {
    Digest first = Digest.hash(new byte[] {1});
    Digest second = Digest.hash(new byte[] {2});
    addEvidence(
        "double-propose",
        signVote(VoteKind.PROPOSE, 3, first, 3),
        signVote(VoteKind.PROPOSE, 3, second, 3));
    addEvidence(
        "double-notarize",
        signVote(VoteKind.NOTARIZE, 3, first, 0, 3, 4),
        signVote(VoteKind.NOTARIZE, 3, second, 3, 4, 5));
    addEvidence(
        "double-finalize",
        signVote(VoteKind.FINALIZE, 3, first, 3, 4),
        signVote(VoteKind.FINALIZE, 3, second, 3, 5));
    addEvidence(
        "finalize-and-nullify",
        signVote(VoteKind.FINALIZE, 31, first, 3, 4),
        signVote(VoteKind.NULLIFY, 5, Digest.ZERO, 3, 5));
  }

  SignedClaim signVote(VoteKind kind, long view, Digest blockHash, int... nodeIndexes) {
    Epoch epoch = chain.getState().epoch();
    Statement statement = new Statement(kind, view, blockHash);
    return new SignedClaim.OfVote(
        statement, chain.network().attest(epoch, statement.toSignedBytes(epoch.id()), nodeIndexes));
  }

  SignedClaim signSheet(String choices, int... nodeIndexes) {
    Digest openingHash = Digest.hash(new byte[] {3});
    BallotRecord record = chain.signSheet(openingHash, choices, nodeIndexes);
    return new SignedClaim.OfSheet(new Sheet(openingHash, record.choices()), record.attestation());
  }

  private void addEvidence(String name, SignedClaim first, SignedClaim second) {
    Evidence evidence = Evidence.create(chain.getState().epoch().number(), first, second);
    evidenceByName.put(name, evidence);
    chain.commitBlock(builder -> checkState(builder.addEvidence(evidence)));
  }

  private void addEpochs() {
    TestNetwork network = chain.network();
    Digest carried =
        chain.openBatch(addProposal("carried-over", ProposalType.DISPATCH_RULE, "reserve", "7"));
    chain.vote(carried, "y", 0, 1);
    chain.approveProposals(
        addProposal("weight-change", ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(3), "9"));
    closeEpoch(false);
    chain.approveBatch(carried);
    addEvidence("conflicting-ballots", signSheet("y-n", 5), signSheet("-yy", 4, 5));

    NodeInfo node = network.createNode("node-0000a", TestNetwork.getMemberId(1), 11, "region-1");
    chain.approveProposals(
        chain.createProposal(
            ProposalType.MEMBERSHIP_CHANGE, node.nodeId(), TestNetwork.formatNodeAddition(node)),
        chain.createProposal(
            ProposalType.NODE_BAN, TestNetwork.getNodeId(5), "\"signed conflicting ballots\""),
        chain.createProposal(
            ProposalType.MEMBERSHIP_CHANGE,
            "member-new",
            "{\"action\":\"add_member\",\"key\":\""
                + network.getEd25519Signer("member-new").getPublicKey()
                + "\"}"),
        chain.createProposal(
            ProposalType.MEMBERSHIP_CHANGE,
            TestNetwork.getMemberId(7),
            "{\"action\":\"remove_member\"}"));
    closeEpoch(true);
    chain.approveProposals(addProposal("epoch-2", ProposalType.TARIFF_PARAMETER, "peak", "3"));
  }

  private void closeEpoch(boolean usesTailBlock) {
    chain.advanceTime(10_000);
    ExecutedBlock boundary = chain.startBlock(chain.getState()).build();
    BlockHeader header = boundary.block().header();
    checkState(header.closesEpoch());
    BlockHeader tail =
        new BlockHeader(
            header.epoch(),
            header.snapshotHash(),
            header.view() + 1,
            header.height(),
            header.view(),
            header.computeHash(),
            0,
            header.timestampMs(),
            Domain.BODY.hash(Digest.hash(BlockBody.EMPTY.encode())),
            0,
            MerkleHashes.EMPTY_ROOT,
            header.ledgerSize(),
            header.ledgerRoot(),
            header.stateHash(),
            header.nextSnapshotHash(),
            header.computeHash());
    chain
        .ledger()
        .commit(
            boundary,
            Optional.of(chain.network().signHead(boundary.epoch(), usesTailBlock ? tail : header)));
  }

  /**
   * Adds batches of 1 to {@code maxBatchSize} proposals of all members, a fifth of them rejected.
   */
  public void addRandomBatches(Random random, int batchCount, int maxBatchSize) {
    int[] nodeIndexes =
        IntStream.range(0, chain.getState().epoch().snapshot().nodeCount()).toArray();
    for (int batch = 0; batch < batchCount; batch++) {
      chain.advanceTime(5_000);
      SignedProposal[] proposals = new SignedProposal[1 + random.nextInt(maxBatchSize)];
      Arrays.setAll(
          proposals,
          _ ->
              chain
                  .network()
                  .createProposal(
                      TestNetwork.getMemberId(random.nextInt(7)),
                      random.nextBoolean()
                          ? ProposalType.DISPATCH_RULE
                          : ProposalType.TARIFF_PARAMETER,
                      "key-" + random.nextInt(20),
                      "1",
                      chain.getTimeMs() + 60_000,
                      Proposal.ANY_VERSION));
      chain.vote(
          chain.openBatch(proposals),
          Arrays.stream(proposals)
              .map(_ -> random.nextInt(5) == 0 ? "n" : "y")
              .collect(Collectors.joining()),
          nodeIndexes);
    }
  }

  public long getHeight() {
    return chain.getState().height();
  }

  /**
   * Executes the blocks that {@code ledger} lacks up to {@code lastHeight}, and returns their
   * entries.
   */
  @CanIgnoreReturnValue
  public List<EntryDetails> copyTo(Ledger ledger, long lastHeight) {
    List<EntryDetails> entries = new ArrayList<>();
    for (long height = ledger.getFinalizedState().height() + 1; height <= lastHeight; height++) {
      ChainSegment segment = chain.ledger().readChain(height, 0).orElseThrow();
      Block block = segment.blocks().getFirst();
      try {
        ExecutedBlock executed = ledger.execute(ledger.getFinalizedState(), block);
        for (Entry entry : executed.entries()) {
          int position = (int) (entry.index() - ledger.getFinalizedState().ledgerSize());
          entries.add(
              new EntryDetails(
                  entry,
                  entry.content() instanceof Entry.Decision
                      ? Optional.of(executed.decisions().get(position).proposal())
                      : Optional.empty(),
                  block.getBody().evidence().stream()
                      .findFirst()
                      .filter(_ -> entry.content() instanceof Entry.Offense)));
        }
        ledger.commit(executed, segment.findHead(block));
      } catch (InvalidBlockException e) {
        throw new AssertionError(e);
      }
    }
    return entries;
  }

  /** Moves {@code storage} to the chain's tip without its history. */
  void importCheckpoint(LedgerStorage storage) throws CheckpointException {
    importCheckpoint(chain.store(), storage);
  }

  static void importCheckpoint(LedgerStore source, LedgerStorage storage)
      throws CheckpointException {
    try (CheckpointExport export = CheckpointExport.open(source).orElseThrow()) {
      CheckpointImport.importCheckpoint(
          storage.getLedger(),
          export.getOffer(),
          new CheckpointSource() {
            @Override
            public List<EpochTransition> fetchTransitions(long fromEpoch) {
              return List.of(source.findTransition(fromEpoch).orElseThrow());
            }

            @Override
            public void fetchRows(
                List<RowRequest> requests,
                boolean isOrdered,
                BiPredicate<RowRequest, byte[]> acceptRow) {
              for (RowRequest request : requests) {
                checkState(
                    acceptRow.test(request, export.createReader().apply(request).orElseThrow()));
              }
            }
          });
    }
  }

  void backfillTo(HistoryBackfill backfill, long lastHeight) {
    while (backfill.getHeight() < lastHeight) {
      chain.supplyHeaders(backfill);
      checkState(
          backfill.applySegment(
              chain.ledger().readChain(backfill.getHeight() + 1, 0).orElseThrow()));
    }
  }

  /** Opens a store with small segments. */
  public LedgerStorage openStorage(Path directory) throws IOException {
    return LedgerStorage.open(directory, genesis(), scheme(), _ -> {}, 4_096);
  }

  /** Opens a store and brings it up to the chain's tip. */
  public LedgerStorage openFilledStorage(Path directory) throws IOException {
    LedgerStorage storage = openStorage(directory);
    copyTo(storage.getLedger(), getHeight());
    return storage;
  }

  /**
   * Asserts that the store is at the chain's tip, and that the receipt of each decision verifies.
   */
  void assertComplete(LedgerStorage storage) {
    LedgerArchive archive = storage.getArchive();
    Head head = chain.ledger().findLatestHead().orElseThrow();
    assertEquals(Optional.of(head), archive.findLatestHead());
    assertEquals(
        head.header().computeChainHash(), storage.getLedger().getFinalizedState().blockHash());
    ReceiptVerifier verifier = new ReceiptVerifier(scheme(), genesis());
    List<Entry> entries =
        archive.readEntries(archive.getFirstHeldIndex(), LedgerArchive.MAX_PAGE_SIZE);
    assertEquals(head.header().ledgerSize() - archive.getFirstHeldIndex(), entries.size());
    for (Entry entry : entries) {
      if (entry.content() instanceof Entry.Decision decision) {
        assertEquals(
            OptionalLong.of(entry.index()), archive.findDecisionIndex(decision.proposalId()));
        assertEquals(entry, verifier.verify(archive.createReceipt(entry.index(), head, 0)).entry());
      }
    }
  }
}
