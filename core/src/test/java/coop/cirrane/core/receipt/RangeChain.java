package coop.cirrane.core.receipt;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.block.HeaderLogLeaf;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Charter;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.merkle.GrowingMerkleTree;
import coop.cirrane.core.merkle.MerkleNodeSource;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.SignatureScheme;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * A chain of rules version 4 whose quorum signs whatever a test adds. It keeps its own plain tally,
 * which shares no code with {@link RecordSelector}.
 */
final class RangeChain implements ChainSource {
  static final long BLOCK_INTERVAL_MS = 50;
  private static final long START_MS = 1_800_000_000_000L;

  /** A proposal, and the choice of each voter number. */
  private record Tally(SignedProposal proposal, long height, int position, Choice[] choices) {}

  final NodeKeys keys;
  private final Ed25519Signer memberKey;
  private final List<Epoch> epochs = new ArrayList<>();
  private final List<EpochTransition> transitions = new ArrayList<>();
  private final List<RecordedBlock> blocks = new ArrayList<>();
  private final List<MerkleTree> batchTrees = new ArrayList<>();
  private final List<Tally> tallies = new ArrayList<>();
  private final Map<Long, Long> carriedLeafIndexes = new HashMap<>();
  private final GrowingMerkleTree ledger;
  private final GrowingMerkleTree headerLog;
  private final List<Digest> batch = new ArrayList<>();
  private final List<RangeRecord> records = new ArrayList<>();
  private Digest previousEntryHash;
  private long timeMs = START_MS;
  private long nextNonce;

  RangeChain(SignatureScheme scheme, int rulesVersion, int... weights) {
    this(scheme, rulesVersion, 0, 0, weights);
  }

  /** The two trees start with leaves, so that paths are as long as in an old ledger. */
  RangeChain(
      SignatureScheme scheme, int rulesVersion, long ledgerSize, long headerCount, int[] weights) {
    keys = new NodeKeys(scheme);
    memberKey = keys.deriveSigner(NodeKeys.MEMBER_ID);
    ledger = new GrowingMerkleTree(ledgerSize);
    headerLog = new GrowingMerkleTree(headerCount);
    Snapshot snapshot =
        new Snapshot(
            rulesVersion,
            0,
            List.of(new MemberInfo(NodeKeys.MEMBER_ID, memberKey.getPublicKey())),
            IntStream.range(0, weights.length)
                .mapToObj(index -> keys.createNode(getNodeId(index), weights[index], 0))
                .toList(),
            Optional.of(Charter.DEFAULT));
    epochs.add(Epoch.createFirst(new Genesis("test", 0, ProposalType.DEFAULTS, snapshot)));
    previousEntryHash = genesis().ledgerId();
  }

  static String getNodeId(int index) {
    return "node-" + String.valueOf(10_000 + index).substring(1);
  }

  Genesis genesis() {
    return epochs.getFirst().genesis();
  }

  Epoch epoch() {
    return epochs.getLast();
  }

  long height() {
    return blocks.size();
  }

  void advanceTime(long intervalMs) {
    timeMs += intervalMs;
  }

  /** Adds a proposal to the next block, and returns its number. */
  long openProposal(long deadlineIntervalMs, KeyChange... changes) {
    var proposal =
        new Proposal(
            NodeKeys.MEMBER_ID,
            memberKey.getPublicKey(),
            List.of(changes),
            "",
            OptionalLong.empty(),
            timeMs + deadlineIntervalMs,
            nextNonce++);
    SignedProposal signed = SignedProposal.sign(genesis().ledgerId(), proposal, memberKey);
    Choice[] choices = new Choice[epoch().snapshot().nextVoterNumber() + 16];
    Arrays.fill(choices, Choice.BLANK);
    tallies.add(new Tally(signed, height() + 1, batch.size(), choices));
    batch.add(signed.id());
    return tallies.size() - 1L;
  }

  SignedProposal getProposal(long number) {
    return tallies.get((int) number).proposal;
  }

  BlockHeader getOpening(long number) {
    return getHeader(tallies.get((int) number).height);
  }

  Choice getChoice(long number, int voterNumber) {
    return tallies.get((int) number).choices[voterNumber];
  }

  /** Returns an Ed25519 record for one node index of the present epoch, else an aggregate. */
  RangeRecord signRecord(BlockHeader anchorHeader, RangeChoices choices, int... nodeIndexes) {
    Anchor anchor = new Anchor(anchorHeader.height(), anchorHeader.computeHash());
    Snapshot snapshot = epoch().snapshot();
    Digest ledgerId = genesis().ledgerId();
    if (nodeIndexes.length == 1) {
      return RangeRecord.sign(
          ledgerId,
          anchor,
          choices,
          snapshot.getVoterNumber(nodeIndexes[0]),
          keys.getSigner(snapshot.getNode(nodeIndexes[0])));
    }
    Attestation.Aggregate aggregate =
        keys.signAggregate(
            snapshot, RangeRecord.toSignedBytes(ledgerId, anchor, choices), nodeIndexes);
    return new RangeRecord(
        anchor,
        choices,
        new VoterAttestation.Aggregate(aggregate.signers(), aggregate.signature()));
  }

  /** Signs one ballot with the last block as its anchor, and adds the record to the next block. */
  @CanIgnoreReturnValue
  EpochRecord addBallot(long number, Choice choice, int... nodeIndexes) {
    RangeRecord record =
        signRecord(getHeader(height()), RangeChoices.of(Map.of(number, choice)), nodeIndexes);
    addRecord(record);
    return new EpochRecord(epoch().number(), record);
  }

  void addRecord(RangeRecord record) {
    records.add(record);
    int[] nodeIndexes = record.attestation().listNodeIndexes(epoch().snapshot());
    for (Map.Entry<Long, Choice> ballot : record.choices().toMap().entrySet()) {
      if (ballot.getKey() >= tallies.size()) {
        break;
      }
      Tally tally = tallies.get(ballot.getKey().intValue());
      for (int nodeIndex : nodeIndexes) {
        int voterNumber = epoch().snapshot().getVoterNumber(nodeIndex);
        if (tally.choices[voterNumber] == Choice.BLANK
            && timeMs <= tally.proposal.proposal().deadlineMs()) {
          tally.choices[voterNumber] = ballot.getValue();
        }
      }
    }
  }

  /** Returns the decision that the tally gives now, with {@code outcome} whatever its ballots. */
  Entry.Decision createDecision(long number, Outcome outcome) {
    Tally tally = tallies.get((int) number);
    Proposal proposal = tally.proposal.proposal();
    int weightEpoch = epochs.size() - 1;
    while (weightEpoch > 0
        && getSnapshot(weightEpoch - 1L).rulesVersion() >= RulesVersion.FOURTH
        && transitions.get(weightEpoch - 1).closingHead().header().timestampMs()
            > proposal.deadlineMs()) {
      weightEpoch--;
    }
    Snapshot snapshot = getSnapshot(weightEpoch);
    ChoiceVector column =
        ChoiceVector.create(
            snapshot.nodeCount(), index -> tally.choices[snapshot.getVoterNumber(index)]);
    int passedCount = outcome == Outcome.PASSED ? proposal.changeCount() : 0;
    return new Entry.Decision(
        tally.proposal.id(),
        outcome,
        "",
        getOpening(number).computeHash(),
        tally.position,
        Entry.Decision.hashBallots(column),
        sumWeight(snapshot, column, Choice.YES),
        sumWeight(snapshot, column, Choice.NO),
        sumWeight(snapshot, column, Choice.ABSTAIN),
        Math.min(1, passedCount),
        Collections.nCopies(Math.max(0, passedCount - 1), 1L),
        Optional.of(
            new Entry.Decision.Count(
                number,
                weightEpoch,
                Math.min(timeMs, proposal.deadlineMs()),
                Collections.nCopies(passedCount, -1L))));
  }

  private static long sumWeight(Snapshot snapshot, ChoiceVector column, Choice choice) {
    return IntStream.range(0, column.size())
        .filter(index -> column.get(index) == choice)
        .mapToLong(snapshot::getWeight)
        .sum();
  }

  /** Returns the outcome that the ballots or the deadline give now. */
  Optional<Outcome> findOutcome(long number) {
    Entry.Decision decision = createDecision(number, Outcome.EXPIRED);
    Epoch weights = epochs.get((int) decision.count().orElseThrow().weightEpoch());
    Proposal proposal = getProposal(number).proposal();
    long requiredWeight = weights.getRequiredWeight(proposal);
    if (decision.yesWeight() >= requiredWeight) {
      return Optional.of(Outcome.PASSED);
    }
    if (weights.snapshot().totalWeight() - decision.noWeight() - decision.abstainWeight()
        < requiredWeight) {
      return Optional.of(Outcome.REJECTED);
    }
    return timeMs > proposal.deadlineMs() ? Optional.of(Outcome.EXPIRED) : Optional.empty();
  }

  Entry createEntry(Entry.Content content) {
    return new Entry(ledger.size(), previousEntryHash, epoch().number(), timeMs, content);
  }

  @CanIgnoreReturnValue
  Entry addEntry(Entry entry) {
    previousEntryHash = entry.computeHash();
    ledger.appendLeaf(previousEntryHash);
    return entry;
  }

  Entry addDecision(long number, Outcome outcome) {
    return addEntry(createEntry(createDecision(number, outcome)));
  }

  @CanIgnoreReturnValue
  BlockHeader commitBlock() {
    return commitBlock(Digest.ZERO);
  }

  private BlockHeader commitBlock(Digest nextSnapshotHash) {
    MerkleTree batchTree = new MerkleTree(batch);
    Optional<HeaderExtension> extension =
        epoch().rulesVersion() < RulesVersion.FOURTH
            ? Optional.empty()
            : Optional.of(
                new HeaderExtension(
                    (long) tallies.size() - batch.size(),
                    headerLog.size(),
                    headerLog.computeRoot(headerLog.size()),
                    SigningQuorum.OTHER_HASH,
                    true));
    var header =
        new BlockHeader(
            epoch().number(),
            epoch().snapshot().hash(),
            height(),
            height() + 1,
            height() - 1,
            blocks.isEmpty() ? genesis().ledgerId() : getHeader(height()).computeHash(),
            0,
            timeMs,
            SigningQuorum.OTHER_HASH,
            batch.size(),
            batchTree.computeRoot(),
            ledger.size(),
            ledger.computeRoot(ledger.size()),
            SigningQuorum.OTHER_HASH,
            nextSnapshotHash,
            Digest.ZERO,
            extension);
    extension.ifPresent(_ -> headerLog.appendLeaf(header.toLogLeaf().computeHash()));
    blocks.add(new RecordedBlock(header, epoch().snapshot(), records));
    batchTrees.add(batchTree);
    batch.clear();
    records.clear();
    timeMs += BLOCK_INTERVAL_MS;
    return header;
  }

  /** Commits a boundary block. */
  void closeEpoch(SnapshotChange... changes) {
    Snapshot closed = epoch().snapshot();
    Snapshot next = SnapshotChange.applyAll(closed, closed.epoch() + 1, List.of(changes));
    for (NodeInfo node : next.nodes()) {
      int index = closed.indexOf(node.nodeId());
      if (index >= 0 && !closed.getNode(index).ed25519Key().equals(node.ed25519Key())) {
        tallies.stream()
            .filter(tally -> tally.proposal.proposal().deadlineMs() >= timeMs)
            .forEach(tally -> tally.choices[closed.getVoterNumber(index)] = Choice.BLANK);
      }
    }
    addEntry(createEntry(new Entry.EpochChange(next.hash())));
    transitions.add(
        new EpochTransition(
            signHead(commitBlock(next.hash())), SnapshotChange.computeDifference(closed, next)));
    epochs.add(new Epoch(genesis(), next));
    if (closed.rulesVersion() < RulesVersion.FOURTH && next.rulesVersion() >= RulesVersion.FOURTH) {
      for (int number = 0; number < tallies.size(); number++) {
        if (tallies.get(number).position == 0) {
          carriedLeafIndexes.put(tallies.get(number).height, headerLog.size());
          headerLog.appendLeaf(
              new HeaderLogLeaf(number, getOpening(number).computeHash()).computeHash());
        }
      }
    }
  }

  Head signHead() {
    return signHead(getHeader(height()));
  }

  /** The first nodes that reach the commit quorum sign. */
  Head signHead(BlockHeader header) {
    Epoch epoch = epochs.get((int) header.epoch());
    int signerCount = 0;
    for (long weight = 0; weight < epoch.getCommitQuorum(); signerCount++) {
      weight += epoch.snapshot().getWeight(signerCount);
    }
    byte[] message =
        new Statement(VoteKind.FINALIZE, header.view(), header.computeHash())
            .toSignedBytes(epoch.id());
    Attestation.Aggregate aggregate =
        keys.signAggregate(epoch.snapshot(), message, IntStream.range(0, signerCount).toArray());
    return new Head(header, aggregate.signers(), aggregate.signature());
  }

  /** Returns the blocks after the one that opened {@code number}. */
  List<RecordedBlock> listBlocksAfter(long number) {
    return blocks.subList((int) tallies.get((int) number).height, blocks.size());
  }

  RecordSelection selectRecords(RecordSelector selector, Entry entry, boolean addsLateRecords) {
    long number = ((Entry.Decision) entry.content()).count().orElseThrow().proposalNumber();
    return selector.selectRecords(
        getProposal(number), entry, getOpening(number), listBlocksAfter(number), addsLateRecords);
  }

  /** Returns a receipt with its late records, against the last block. */
  RangeReceipt createReceipt(Entry entry, long knownEpoch) {
    return new ProofAssembler(this)
        .createReceipt(
            selectRecords(new RecordSelector(this), entry, true), signHead(), knownEpoch);
  }

  @Override
  public BlockHeader getHeader(long height) {
    return blocks.get((int) height - 1).header();
  }

  @Override
  public BlockHeader getHeaderOfEpoch(long epochNumber) {
    return getTransition(epochNumber).closingHead().header();
  }

  @Override
  public Snapshot getSnapshot(long epochNumber) {
    return epochs.get((int) epochNumber).snapshot();
  }

  @Override
  public EpochTransition getTransition(long closedEpochNumber) {
    return transitions.get((int) closedEpochNumber);
  }

  @Override
  public MerkleNodeSource getLedgerTree() {
    return ledger;
  }

  @Override
  public MerkleNodeSource getHeaderLog() {
    return headerLog;
  }

  @Override
  public MerkleNodeSource getBatchTree(BlockHeader opening) {
    return batchTrees.get((int) opening.height() - 1);
  }

  @Override
  public long getCarriedLeafIndex(BlockHeader opening) {
    return requireNonNull(carriedLeafIndexes.get(opening.height()));
  }
}
