package coop.cirrane.ledger.engine;

import static com.google.common.base.Preconditions.checkState;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.merkle.MerkleNodeSource;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.BlsSigner;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.state.StateContext;
import coop.cirrane.ledger.voter.Voter;
import coop.cirrane.ledger.voter.VoterEdits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Builds and finalizes a validly signed chain of rules version 4 or 5, without consensus. A
 * follower with its own store decodes, verifies and executes each block again.
 */
public final class EngineChain {
  private final TestNetwork network;
  private final InMemoryLedgerStore store;
  private final WorkLimits workLimits;

  private final List<BlockOutcome> outcomes = new ArrayList<>();
  private LedgerEngine engine;
  private final InMemoryLedgerStore followerStore;
  private final LedgerEngine follower;
  private long timeMs;
  private long nonceCount;

  /** Continues the chain in {@code store}, which may be empty. */
  public EngineChain(TestNetwork network, InMemoryLedgerStore store) {
    this(network, store, WorkLimits.RULES);
  }

  EngineChain(TestNetwork network, InMemoryLedgerStore store, WorkLimits workLimits) {
    this.workLimits = workLimits;
    this.network = network;
    this.store = store;
    engine = createEngine(store);
    followerStore = store.copy();
    follower = createEngine(followerStore);
    timeMs = Math.max(TestChain.START_TIME_MS, getState().timestampMs());
  }

  /** Returns a chain with modelled signatures whose first block holds every node's fence. */
  public static EngineChain createFenced(int... weights) {
    return createFenced(TestNetwork.createModelled(weights));
  }

  public static EngineChain createFenced(TestNetwork network) {
    return createFenced(network, RulesVersion.LATEST);
  }

  public static EngineChain createFenced(TestNetwork network, int rulesVersion) {
    EngineChain chain =
        new EngineChain(network.withRulesVersion(rulesVersion), new InMemoryLedgerStore());
    chain.commitFences(chain.listNodeIndexes());
    return chain;
  }

  private LedgerEngine createEngine(InMemoryLedgerStore target) {
    return new LedgerEngine(
        new StateContext(network.genesis(), network.scheme(), target, RulesVersion.LATEST),
        workLimits);
  }

  public TestNetwork network() {
    return network;
  }

  public InMemoryLedgerStore store() {
    return store;
  }

  public LedgerEngine engine() {
    return engine;
  }

  public EngineState getState() {
    return engine.getFinalizedState();
  }

  public Snapshot getSnapshot() {
    return getState().epoch().snapshot();
  }

  public int[] listNodeIndexes() {
    return IntStream.range(0, getSnapshot().nodeCount()).toArray();
  }

  /** Returns the blocks that this instance has committed. */
  public List<BlockOutcome> listOutcomes() {
    return Collections.unmodifiableList(outcomes);
  }

  /** Empties {@link #listOutcomes} and syncs the stores, so that a long chain fits the heap. */
  public void releaseOldStates() {
    outcomes.clear();
    store.sync();
    followerStore.sync();
  }

  public MerkleNodeSource getHeaderLog() {
    return getState().getHeaderLog();
  }

  public BlockHeader getHeader(long height) {
    return store.findBlock(height).orElseThrow().header();
  }

  public long getTimeMs() {
    return timeMs;
  }

  public void advanceTime(long intervalMs) {
    timeMs += intervalMs;
  }

  /** Discards the leader's memory. The follower keeps its own, so the two are compared. */
  public void restart() {
    engine = createEngine(store);
  }

  public BlockExecutor startBlock() {
    return engine.startBlock(getState(), timeMs);
  }

  @CanIgnoreReturnValue
  public BlockOutcome commitBlock(Consumer<BlockExecutor> addInputs) {
    BlockExecutor executor = startBlock();
    addInputs.accept(executor);
    return commit(executor.build(getState().view() + 1, 0));
  }

  @CanIgnoreReturnValue
  public BlockOutcome commit(BlockOutcome outcome) {
    Optional<Head> head = Optional.of(signHead(outcome.epoch(), outcome.block().header()));
    Block received = ByteReader.decode(outcome.block().encode(), Block::read);
    for (BodyPart part : received.getParts()) {
      checkState(follower.verifyPart(outcome.epoch(), part), "a signature is invalid in %s", part);
    }
    try {
      follower.commit(follower.executeFinal(received), head);
    } catch (InvalidBlockException e) {
      throw new AssertionError("the follower refuses " + received, e);
    }
    engine.commit(outcome, head);
    outcomes.add(outcome);
    return outcome;
  }

  @CanIgnoreReturnValue
  public BlockOutcome commitEmptyBlock() {
    return commitBlock(_ -> {});
  }

  /** Commits empty blocks until no work is queued, and returns their decisions. */
  @CanIgnoreReturnValue
  public List<DecidedProposal> commitQueuedWork() {
    List<DecidedProposal> decisions = new ArrayList<>();
    for (int count = 0; getState().hasQueuedWork() || getState().hasDueExpiry(timeMs); count++) {
      checkState(count < 1_000, "the queued work does not end");
      decisions.addAll(commitEmptyBlock().decisions());
    }
    return decisions;
  }

  public Fence signFence(int nodeIndex) {
    return Fence.sign(
        network.genesis().ledgerId(),
        getSnapshot().getVoterNumber(nodeIndex),
        getState().voters().getVoter(nodeIndex).nonce(),
        new Digest(getState().height(), 0, 0, ++nonceCount),
        getEd25519Signer(getSnapshot(), nodeIndex));
  }

  /** Commits as many blocks as the fences need. */
  public void commitFences(int... nodeIndexes) {
    for (List<Integer> group :
        Lists.partition(Ints.asList(nodeIndexes), VoterEdits.MAX_FENCES_PER_BLOCK)) {
      commitBlock(
          block -> group.forEach(index -> checkState(block.addFence(signFence(index)), "refused")));
    }
  }

  /** Returns a proposal of member 0 with a deadline in 60 s. */
  public SignedProposal createProposal(String type, String key, String value) {
    return network.createProposal(type, key, value, timeMs + 60_000);
  }

  /** Returns a {@code dispatch_rule}, which needs 67%. */
  public SignedProposal createPlainProposal(long deadlineIntervalMs) {
    return network.createProposal(
        ProposalType.DISPATCH_RULE, "key", "1", timeMs + deadlineIntervalMs);
  }

  /** Returns the change that gives a node the signing keys of {@code keyId}. */
  public SignedProposal createKeyChange(String nodeId, String keyId) {
    NodeInfo keys = createNode(nodeId, keyId, 1);
    return createProposal(
        ProposalType.MEMBERSHIP_CHANGE,
        nodeId,
        """
        {"action":"update_node","node":{"bls_key":"%s","proof_of_possession":"%s","ed25519_key":"%s"}}"""
            .formatted(keys.blsKey(), keys.proofOfPossession(), keys.ed25519Key()));
  }

  /** Returns a node of member 0 with the signing keys of {@code keyId}. */
  public NodeInfo createNode(String nodeId, String keyId, int weight) {
    NodeInfo keys = network.createNode(keyId, TestNetwork.getMemberId(0), weight, "region-0");
    return new NodeInfo(
        nodeId,
        keys.memberId(),
        weight,
        keys.region(),
        keys.address(),
        keys.blsKey(),
        keys.proofOfPossession(),
        keys.ed25519Key(),
        keys.tlsKeyHash());
  }

  /** Commits a block that opens {@code proposals}, and returns the number of the first. */
  @CanIgnoreReturnValue
  public long openProposals(SignedProposal... proposals) {
    long firstNumber = getState().nextNumber();
    commitBlock(
        block -> {
          for (SignedProposal proposal : proposals) {
            assertEquals(Optional.empty(), block.addProposal(proposal));
          }
        });
    return firstNumber;
  }

  /** Parses one character per number from {@code firstNumber} on: y, n, a, or - for blank. */
  public static RangeChoices parseChoices(long firstNumber, String text) {
    Map<Long, Choice> choices = new HashMap<>();
    for (int index = 0; index < text.length(); index++) {
      choices.put(firstNumber + index, Choice.values()["-yna".indexOf(text.charAt(index))]);
    }
    return RangeChoices.of(choices);
  }

  /** Returns the later of the block that opened {@code number} and the nodes' latest fence. */
  public Anchor findAnchor(long number, int... nodeIndexes) {
    PackedBatch batch = getState().findPage(number).orElseThrow().batch();
    Anchor anchor = new Anchor(batch.openingHeader().height(), batch.openingHash());
    for (int nodeIndex : nodeIndexes) {
      Voter voter = getState().voters().getVoter(nodeIndex);
      anchor =
          voter.fenceHeight() > anchor.height()
              ? new Anchor(voter.fenceHeight(), voter.fenceHash())
              : anchor;
    }
    return anchor;
  }

  /** See {@link #parseChoices} and {@link #findAnchor}. */
  public RangeRecord signRecord(long firstNumber, String text, int... nodeIndexes) {
    RangeChoices choices = parseChoices(firstNumber, text);
    return signRecord(findAnchor(choices.lastNumber(), nodeIndexes), choices, nodeIndexes);
  }

  /** Returns an Ed25519 record for one signer, and a BLS aggregate for several. */
  public RangeRecord signRecord(Anchor anchor, RangeChoices choices, int... nodeIndexes) {
    Snapshot snapshot = getSnapshot();
    Digest ledgerId = network.genesis().ledgerId();
    if (nodeIndexes.length == 1) {
      return RangeRecord.sign(
          ledgerId,
          anchor,
          choices,
          snapshot.getVoterNumber(nodeIndexes[0]),
          getEd25519Signer(snapshot, nodeIndexes[0]));
    }
    Attestation.Aggregate aggregate =
        signAggregate(snapshot, RangeRecord.toSignedBytes(ledgerId, anchor, choices), nodeIndexes);
    return new RangeRecord(
        anchor,
        choices,
        new VoterAttestation.Aggregate(aggregate.signers(), aggregate.signature()));
  }

  @CanIgnoreReturnValue
  public BlockOutcome commitRecords(RangeRecord... records) {
    return commitBlock(
        block -> {
          for (RangeRecord record : records) {
            assertEquals(Optional.empty(), block.addRecord(record));
          }
        });
  }

  /** Commits a block with one record. */
  @CanIgnoreReturnValue
  public BlockOutcome vote(long firstNumber, String text, int... nodeIndexes) {
    return commitRecords(signRecord(firstNumber, text, nodeIndexes));
  }

  /** Opens and passes a governance proposal, and commits the boundary, but no later block. */
  public void applyGovernance(SignedProposal proposal) {
    BlockOutcome outcome = vote(openProposals(proposal), "y", listNodeIndexes());
    Entry.Decision decision = outcome.decisions().getFirst().decision();
    assertEquals(Outcome.PASSED, decision.outcome(), decision.reason());
    checkState(commitEmptyBlock().block().header().closesEpoch());
  }

  public Head signHead(Epoch epoch, BlockHeader header) {
    Attestation.Aggregate aggregate =
        signAggregate(
            epoch.snapshot(),
            new Statement(VoteKind.FINALIZE, header.view(), header.computeHash())
                .toSignedBytes(epoch.id()),
            IntStream.range(0, epoch.snapshot().nodeCount()).toArray());
    return new Head(header, aggregate.signers(), aggregate.signature());
  }

  public Ed25519Signer getEd25519Signer(Snapshot snapshot, int nodeIndex) {
    return network.getEd25519Signer(getKeyId(snapshot, nodeIndex));
  }

  public BlsSigner getBlsSigner(Snapshot snapshot, int nodeIndex) {
    return network.getBlsSigner(getKeyId(snapshot, nodeIndex));
  }

  private Attestation.Aggregate signAggregate(Snapshot snapshot, byte[] message, int[] indexes) {
    List<BlsSignature> signatures =
        Arrays.stream(indexes)
            .mapToObj(index -> getBlsSigner(snapshot, index).sign(message))
            .toList();
    return new Attestation.Aggregate(
        NodeSet.of(snapshot.nodeCount(), Arrays.stream(indexes)),
        network.scheme().aggregate(signatures).orElseThrow());
  }

  private String getKeyId(Snapshot snapshot, int nodeIndex) {
    return network.getKeyId(snapshot.getNode(nodeIndex));
  }
}
