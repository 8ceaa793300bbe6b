package coop.cirrane.ledger.offense;

import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.receipt.ChoiceConflict;
import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.ChainHistory;
import coop.cirrane.ledger.ChainHistory.LateRow;
import coop.cirrane.ledger.SignerBallots;
import coop.cirrane.ledger.state.RejoinHeights;
import coop.cirrane.ledger.state.StateContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Compares the choices of one final block with those of the rest of the stored chain. */
final class BlockSearch {
  private final ChoiceConflictFinder finder;
  private final StateContext context;
  private final ChainHistory history;
  private final Set<Digest> scannedBatches = new TreeSet<>();
  private final Map<Offender, Evidence> evidenceByOffender = new LinkedHashMap<>();

  private record Offender(long epoch, int nodeIndex) {}

  /** A recorded choice whose signature is read only for a conflict. */
  record Candidate(long epoch, Supplier<Optional<LateBallot>> readSignature) {}

  BlockSearch(ChoiceConflictFinder finder, ChainHistory history) {
    this.finder = finder;
    this.history = history;
    context = finder.context;
  }

  List<Evidence> findBallotEvidence(long height) {
    history.findBlock(height).ifPresent(this::checkBlock);
    return listEvidence();
  }

  List<Evidence> findRecordEvidence(long height, int signerIndex) {
    history.findBlock(height).ifPresent(stored -> checkRecords(stored.block(), signerIndex));
    return listEvidence();
  }

  private void checkBlock(ChainHistory.FinalBlock stored) {
    Block block = stored.block();
    BlockBallots ballots = BlockBallots.create(block);
    listVotedBatches(ballots).forEach(openingHash -> checkBallots(ballots, openingHash));
    for (Entry entry : stored.entries()) {
      if (entry.content() instanceof Entry.Decision) {
        checkEarlierRecords(block, entry);
      }
    }
  }

  private void checkRecords(Block block, int signerIndex) {
    for (LateBallots record : block.getBody().lateBallots()) {
      if (record.signerIndex() != signerIndex) {
        continue;
      }
      for (LateBallots.Item item : record.items()) {
        history
            .findDecision(item.proposalId())
            .ifPresent(entry -> checkRecord(block.header().epoch(), record, entry));
      }
    }
  }

  private static Set<Digest> listVotedBatches(BlockBallots block) {
    Set<Digest> openingHashes = new TreeSet<>();
    block.sheets().forEach(batch -> openingHashes.add(batch.openingHash()));
    for (BallotSet set : block.sets()) {
      for (int index = 0; index < set.getLeafCount(); index++) {
        openingHashes.add(set.getOpeningHash(index));
      }
    }
    return openingHashes;
  }

  private void checkBallots(BlockBallots block, Digest openingHash) {
    BlockHeader header = findOpeningHeader(openingHash).orElse(null);
    if (header == null) {
      return;
    }
    if (header.epoch() < block.epoch()) {
      // The index omits a block whose ballots on the batch count for nothing.
      findBatch(openingHash).ifPresent(batch -> addBlock(batch, block));
    }
    Map<String, BitSet> recorded =
        finder.recordedPositions.getPositions(
            header.height(), () -> readRecordedPositions(openingHash));
    if (recorded.isEmpty()) {
      return;
    }
    block.visitBallots(
        openingHash,
        header.batchSize(),
        (choices, signerIndex) -> {
          String nodeId = getNodeId(block.epoch(), signerIndex);
          recorded.getOrDefault(nodeId, new BitSet()).stream()
              .filter(position -> choices.get(position) != Choice.BLANK)
              .forEach(position -> checkFirstRecords(openingHash, position, nodeId));
        });
  }

  private Map<String, BitSet> readRecordedPositions(Digest openingHash) {
    Map<String, BitSet> positionsByNodeId = new TreeMap<>();
    ChainHistory.Opening opening = history.findOpening(openingHash).orElse(null);
    for (int position = 0; opening != null && position < opening.header().batchSize(); position++) {
      Digest proposalId = opening.getProposalId().apply(position);
      LateRow row = history.findLateRow(proposalId, new LateRow(0, 0, 0)).orElse(null);
      while (row != null) {
        positionsByNodeId
            .computeIfAbsent(getNodeId(row.epoch(), row.signerIndex()), _ -> new BitSet())
            .set(position);
        LateRow next = new LateRow(row.epoch(), row.signerIndex() + 1, 0);
        row = history.findLateRow(proposalId, next).orElse(null);
      }
    }
    return positionsByNodeId;
  }

  /** Checks the node's first late record in each epoch, with which its others are compared. */
  private void checkFirstRecords(Digest openingHash, int position, String nodeId) {
    ChainHistory.Opening opening = history.findOpening(openingHash).orElse(null);
    if (opening == null) {
      return;
    }
    Digest proposalId = opening.getProposalId().apply(position);
    history
        .findDecision(proposalId)
        .ifPresent(
            entry ->
                listFirstRows(proposalId, nodeId, opening.header().epoch())
                    .forEach(row -> checkRow(row, entry)));
  }

  private Optional<BlockHeader> findOpeningHeader(Digest openingHash) {
    return Optional.ofNullable(
        finder
            .openingHeaders
            .asMap()
            .computeIfAbsent(
                openingHash,
                hash -> history.findOpening(hash).map(ChainHistory.Opening::header).orElse(null)));
  }

  /** Returns the choices of all indexed blocks, and reports the conflicts that are new in them. */
  Optional<BatchChoices> findBatch(Digest openingHash) {
    BatchChoices cached = finder.batches.getIfPresent(openingHash);
    if (!scannedBatches.add(openingHash) && cached != null) {
      return Optional.of(cached);
    }
    return Optional.ofNullable(cached)
        .or(() -> findOpeningHeader(openingHash).map(BatchChoices::new))
        .map(this::addIndexedBlocks);
  }

  private BatchChoices addIndexedBlocks(BatchChoices batch) {
    BitSet positions = new BitSet();
    positions.set(0, batch.opening.batchSize());
    history.scanBallotHeights(
        AddedBallots.forPositions(batch.openingHash, positions),
        batch.scannedHeight + 1,
        height -> {
          findBallots(height)
              .ifPresent(
                  block -> {
                    addBlock(batch, block);
                    batch.scannedHeight = height;
                  });
          return true;
        });
    finder.batches.put(batch.openingHash, batch);
    return batch;
  }

  private Optional<BlockBallots> findBallots(long height) {
    return Optional.ofNullable(
        finder
            .blockBallots
            .asMap()
            .computeIfAbsent(
                height, _ -> findBlock(height).map(BlockBallots::create).orElse(null)));
  }

  private Optional<Block> findBlock(long height) {
    return history.findBlock(height).map(ChainHistory.FinalBlock::block);
  }

  private void addBlock(BatchChoices batch, BlockBallots block) {
    batch.addBlock(
        block,
        getEpoch(block.epoch()),
        (nodeId, firstEpoch, secondEpoch, position) ->
            reportConflict(
                batch.opening,
                position,
                nodeId,
                createCandidate(batch, position, nodeId, firstEpoch, block),
                createCandidate(batch, position, nodeId, secondEpoch, block),
                null));
  }

  /** Prefers the node's ballots in {@code block}, which the index can omit. */
  Candidate createCandidate(
      BatchChoices batch, int position, String nodeId, long epoch, @Nullable BlockBallots block) {
    return new Candidate(
        epoch,
        () -> {
          BitSet positions = new BitSet();
          positions.set(position);
          SignerBallots filter =
              new SignerBallots(
                  batch.openingHash, getEpoch(epoch).snapshot().indexOf(nodeId), positions);
          List<BallotProof> proofs = new ArrayList<>();
          Predicate<Block> searchBlock =
              next -> {
                if (next.header().epoch() == epoch) {
                  filter.listClaims(next.getBody()).stream()
                      .map(SignedClaim.OfBallots::toBallotProof)
                      .filter(proof -> proof.fitsBatchSize(batch.opening.batchSize()))
                      .forEach(proofs::add);
                }
                return proofs.isEmpty();
              };
          if (block == null || findBlock(block.height()).map(searchBlock::test).orElse(true)) {
            history.scanBallotHeights(
                AddedBallots.forPositions(batch.openingHash, positions),
                context.store.getFirstHeight(epoch),
                height ->
                    findBlock(height)
                        .map(next -> next.header().epoch() <= epoch && searchBlock.test(next))
                        .orElse(true));
          }
          return proofs.stream().findFirst().map(proof -> new LateBallot(epoch, proof, null));
        });
  }

  /**
   * Checks the late records up to {@code block}, whose own searches can have preceded {@code
   * entry}.
   */
  private void checkEarlierRecords(Block block, Entry entry) {
    Digest proposalId = getDecision(entry).proposalId();
    LateRow row = history.findLateRow(proposalId, new LateRow(0, 0, 0)).orElse(null);
    while (row != null) {
      boolean isEarlier = row.height() <= block.header().height();
      if (isEarlier) {
        checkRow(row, entry);
      }
      LateRow next =
          isEarlier
              ? new LateRow(row.epoch(), row.signerIndex(), row.height() + 1)
              : new LateRow(row.epoch(), row.signerIndex() + 1, 0);
      row = history.findLateRow(proposalId, next).orElse(null);
    }
  }

  private void checkRow(LateRow row, Entry entry) {
    readRecords(row, getDecision(entry).proposalId())
        .forEach(record -> checkRecord(row.epoch(), record, entry));
  }

  List<LateBallots> readRecords(LateRow row, Digest proposalId) {
    return history.findBlock(row.height()).stream()
        .flatMap(stored -> stored.block().getBody().lateBallots().stream())
        .filter(record -> record.signerIndex() == row.signerIndex())
        .filter(record -> !record.listChoices(proposalId).isEmpty())
        .toList();
  }

  /** Compares a late record with its signer's ballots, and with its first records in each epoch. */
  void checkRecord(long epoch, LateBallots record, Entry entry) {
    Entry.Decision decision = getDecision(entry);
    boolean acceptsBallots = finder.acceptsBallots.test(decision.openingHash());
    BatchChoices batch = findBatch(decision.openingHash()).orElse(null);
    if (batch == null || epoch < batch.opening.epoch()) {
      return;
    }
    String nodeId = getNodeId(epoch, record.signerIndex());
    if (acceptsBallots) {
      finder.recordedPositions.addPosition(batch.opening.height(), nodeId, decision.position());
    }
    Digest proposalId = decision.proposalId();
    List<Choice> choices = record.listChoices(proposalId);
    List<Candidate> others = new ArrayList<>();
    batch
        .getChoicesByEpoch(nodeId)
        .forEach(
            (ballotEpoch, ballots) -> {
              Choice choice = ballots.get(decision.position());
              if (choice != Choice.BLANK && !choices.equals(List.of(choice))) {
                others.add(createCandidate(batch, decision.position(), nodeId, ballotEpoch, null));
              }
            });
    for (LateRow row : listFirstRows(proposalId, nodeId, batch.opening.epoch())) {
      for (LateBallots other : readRecords(row, proposalId)) {
        if (choices.size() > 1 || !choices.equals(other.listChoices(proposalId))) {
          others.add(createCandidate(row.epoch(), other));
        }
      }
    }
    Candidate own = createCandidate(epoch, record);
    for (Candidate other : others) {
      reportUnordered(batch.opening, decision.position(), nodeId, own, other, entry);
    }
  }

  void reportUnordered(
      BlockHeader opening,
      int position,
      String nodeId,
      Candidate own,
      Candidate other,
      @Nullable Entry entry) {
    boolean isFirst = other.epoch() <= own.epoch();
    reportConflict(opening, position, nodeId, isFirst ? other : own, isFirst ? own : other, entry);
  }

  List<Evidence> listEvidence() {
    return List.copyOf(evidenceByOffender.values());
  }

  static Candidate createCandidate(long epoch, LateBallots record) {
    return new Candidate(epoch, () -> Optional.of(new LateBallot(epoch, null, record)));
  }

  /** Returns the node's first row in each epoch from {@code firstEpoch} on. */
  List<LateRow> listFirstRows(Digest proposalId, String nodeId, long firstEpoch) {
    List<LateRow> rows = new ArrayList<>();
    Optional<LateRow> next = history.findLateRow(proposalId, new LateRow(firstEpoch, 0, 0));
    while (next.isPresent()) {
      long epoch = next.get().epoch();
      int nodeIndex = getEpoch(epoch).snapshot().indexOf(nodeId);
      history
          .findLateRow(proposalId, new LateRow(epoch, Math.max(0, nodeIndex), 0))
          .filter(row -> row.epoch() == epoch && row.signerIndex() == nodeIndex)
          .ifPresent(rows::add);
      next = history.findLateRow(proposalId, new LateRow(epoch + 1, 0, 0));
    }
    return rows;
  }

  /** {@code entry} is the proposal's decision if one of the two is a late record. */
  private void reportConflict(
      BlockHeader opening,
      int position,
      String nodeId,
      Candidate first,
      Candidate second,
      @Nullable Entry entry) {
    Epoch epoch = getEpoch(second.epoch());
    Offender offender = new Offender(epoch.number(), epoch.snapshot().indexOf(nodeId));
    if (evidenceByOffender.containsKey(offender)
        || !RejoinHeights.isNewOffense(
            context.table, opening, getEpoch(first.epoch()), epoch, offender.nodeIndex())) {
      return;
    }
    LateBallot firstBallot = first.readSignature().get().orElse(null);
    LateBallot secondBallot = second.readSignature().get().orElse(null);
    ChoiceConflict.DecisionProof proof = entry == null ? null : proveDecision(entry, epoch);
    if (firstBallot != null
        && secondBallot != null
        && (entry == null || proof != null)
        && ChoiceConflict.isConflict(opening, position, firstBallot, secondBallot, proof)) {
      evidenceByOffender.put(
          offender,
          new ChoiceConflict(opening, position, firstBallot, secondBallot, proof)
              .toEvidence(offender.nodeIndex()));
    }
  }

  private ChoiceConflict.@Nullable DecisionProof proveDecision(Entry entry, Epoch minEpoch) {
    Head head = context.store.findLatestHead().orElse(null);
    return head == null
            || head.header().ledgerSize() <= entry.index()
            || head.header().epoch() < minEpoch.number()
        ? null
        : history
            .proveInclusion(entry.index(), head.header().ledgerSize())
            .map(path -> new ChoiceConflict.DecisionProof(entry, path, head))
            .orElse(null);
  }

  String getNodeId(long epoch, int nodeIndex) {
    return getEpoch(epoch).snapshot().getNode(nodeIndex).nodeId();
  }

  private Epoch getEpoch(long number) {
    return context.epochs.getEpoch(number);
  }

  static Entry.Decision getDecision(Entry entry) {
    return (Entry.Decision) entry.content();
  }
}
