package coop.cirrane.consensus.ballotsigning;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import coop.cirrane.consensus.ballotsigning.BallotJournalRecord.VerifiedEpoch;
import coop.cirrane.consensus.ballotsigning.BallotResult.Refusal.Reason;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.HeaderLogLeaf;
import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.crypto.BlsSigner;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.SignatureScheme;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Signs a voter's fences and range records. It verifies the chain from the genesis, so no sequence
 * of requests gets two choices on one proposal signed while its journal and store are intact. One
 * thread owns it, and must not use it again after it has thrown.
 */
public final class BallotSigner {
  private static final BallotResult DONE = new BallotResult.Done();

  private final Genesis genesis;
  private final SignatureScheme scheme;
  private final Ed25519Signer ed25519Key;
  private final BlsSigner blsKey;
  private final Supplier<Digest> nonceSource;
  private final BallotJournal journal;
  private final ChoiceStore store;
  private final ChoiceHistory history;
  private final VerifiedChain chain = new VerifiedChain();
  private final List<BallotJournalRecord> unwrittenRecords = new ArrayList<>();

  /** Records that a node can prove again wait for the next append. Others set this flag. */
  private boolean needsAppend;

  private VerifiedEpoch verifiedEpoch;

  /** Whether the history's voter has this signer's keys in the verified epoch. */
  private boolean isVoter;

  private @Nullable Fence fence;
  private @Nullable ChainBlock fenceBlock;

  /**
   * Replays {@code journal}.
   *
   * @param nonceSource returns unpredictable values, also after the machine's disk is restored
   */
  public BallotSigner(
      Genesis genesis,
      SignatureScheme scheme,
      Ed25519Signer ed25519Key,
      BlsSigner blsKey,
      Supplier<Digest> nonceSource,
      BallotJournal journal,
      ChoiceStore store) {
    this.genesis = genesis;
    this.scheme = scheme;
    this.ed25519Key = ed25519Key;
    this.blsKey = blsKey;
    this.nonceSource = nonceSource;
    this.journal = journal;
    this.store = store;
    history = new ChoiceHistory(store);
    verifiedEpoch = new VerifiedEpoch(genesis.ledgerId(), genesis.snapshot(), 0);
    unwrittenRecords.add(verifiedEpoch);
    journal.replay(this::replayRecord);
    updateVoter();
  }

  private void replayRecord(BallotJournalRecord record) {
    if (record instanceof VerifiedEpoch epoch) {
      checkArgument(
          epoch.ledgerId().equals(genesis.ledgerId()),
          "the signing journal is for ledger %s, but the genesis is that of %s",
          epoch.ledgerId(),
          genesis.ledgerId());
      verifiedEpoch = epoch;
      unwrittenRecords.clear();
    }
    history.apply(record);
    history.trimCache();
  }

  /** Returns one result per request. The requests share one atomic write, if they need any. */
  public List<BallotResult> process(List<BallotRequest> requests) {
    List<BallotResult> results = new ArrayList<>();
    for (BallotRequest request : requests) {
      try {
        results.add(processRequest(request));
      } catch (RefusalException e) {
        results.add(e.toResult());
      }
      history.trimCache();
    }
    if (journal.isCompactionDue()) {
      List<BallotJournalRecord> records = history.toRecords();
      records.addFirst(verifiedEpoch);
      journal.replace(records);
      unwrittenRecords.clear();
      history.pruneStore();
    } else if (needsAppend) {
      journal.append(List.copyOf(unwrittenRecords));
      unwrittenRecords.clear();
    }
    needsAppend = false;
    return results;
  }

  private BallotResult processRequest(BallotRequest request) throws RefusalException {
    return switch (request) {
      case BallotRequest.GetStatus _ -> getStatus();
      case BallotRequest.CloseEpoch(EpochTransition transition) -> closeEpoch(transition);
      case BallotRequest.Finalize(Head head, List<Digest> peaks) -> advanceHead(head, peaks);
      case BallotRequest.AddHeader(BlockHeader header) -> {
        chain.addHeader(header);
        yield DONE;
      }
      case BallotRequest.AddFinalHeader(BlockHeader header, List<Digest> path) -> {
        resolveOpenings(chain.addFinalHeader(header, path));
        yield DONE;
      }
      case BallotRequest.SignFence(Digest previousNonce) -> signFence(previousNonce);
      case BallotRequest.ConfirmFence(Block block) -> confirmFence(block);
      case BallotRequest.SignRecord sign -> signRecord(sign);
      case BallotRequest.ReadChoices read -> readChoices(read);
      case BallotRequest.ImportChoices carried -> importChoices(carried);
      case BallotRequest.SignUpgradeConsent _ -> signUpgradeConsent();
    };
  }

  private Epoch getEpoch() {
    return new Epoch(genesis, verifiedEpoch.snapshot());
  }

  private BallotResult getStatus() {
    return new BallotResult.Status(
        getEpoch().number(),
        chain.getHeadHeight(),
        Optional.ofNullable(fenceBlock).map(ChainBlock::anchor),
        history.listUnresolvedOpenings(chain.getHeadHeight()).stream()
            .map(ChainBlock::height)
            .sorted()
            .distinct()
            .toList());
  }

  private BallotResult closeEpoch(EpochTransition transition) throws RefusalException {
    Epoch epoch = getEpoch();
    if (transition.closingHead().header().epoch() < epoch.number()) {
      return DONE;
    }
    checkEpoch(transition.closingHead());
    Snapshot next;
    try {
      next = transition.verifyAndApply(scheme, epoch).snapshot();
    } catch (IllegalArgumentException e) {
      throw new RefusalException(Reason.INVALID, "%s", String.valueOf(e.getMessage()));
    }

    verifiedEpoch =
        new VerifiedEpoch(
            genesis.ledgerId(),
            next,
            epoch.rulesVersion() < RulesVersion.FOURTH
                ? next.nextVoterNumber()
                : verifiedEpoch.upgradeVoterCount());
    unwrittenRecords.removeIf(VerifiedEpoch.class::isInstance);
    addRecord(verifiedEpoch);
    // Keys that this epoch retires may leak, so a restart must not return to an earlier one.
    needsAppend = true;
    updateVoter();
    return DONE;
  }

  private void checkEpoch(Head head) throws RefusalException {
    long epochNumber = getEpoch().number();
    if (head.header().epoch() != epochNumber) {
      throw new RefusalException(
          head.header().epoch() > epochNumber ? Reason.UNKNOWN_EPOCH : Reason.INVALID,
          "the head is of epoch %s, but the signer is in epoch %s",
          head.header().epoch(),
          epochNumber);
    }
  }

  /** Finds the signer's keys in the verified epoch. A fence does not outlast its voter or keys. */
  private void updateVoter() {
    Snapshot snapshot = verifiedEpoch.snapshot();
    int nodeIndex = Iterables.indexOf(snapshot.nodes(), this::hasOwnKeys);
    int previousVoterNumber = history.getVoterNumber();
    if (nodeIndex >= 0
        && snapshot.rulesVersion() >= RulesVersion.FOURTH
        && snapshot.indexOfVoter(previousVoterNumber) < 0) {
      addRecord(new BallotJournalRecord.Voter(snapshot.getVoterNumber(nodeIndex)));
    }
    isVoter = nodeIndex >= 0 && snapshot.indexOfVoter(history.getVoterNumber()) == nodeIndex;
    if (!isVoter || history.getVoterNumber() != previousVoterNumber) {
      fence = null;
      fenceBlock = null;
    }
  }

  /**
   * Returns whether the keys are one voter's and the journal is another's, so nothing is signed.
   */
  public boolean hasJournalOfOtherVoter() {
    return !isVoter
        && history.getVoterNumber() != -1
        && verifiedEpoch.snapshot().nodes().stream().anyMatch(this::hasOwnKeys);
  }

  private boolean hasOwnKeys(NodeInfo node) {
    return node.ed25519Key().equals(ed25519Key.getPublicKey())
        && node.blsKey().equals(blsKey.getPublicKey());
  }

  private BallotResult advanceHead(Head head, List<Digest> peaks) throws RefusalException {
    BlockHeader header = head.header();
    if (header.height() <= chain.getHeadHeight()) {
      return DONE;
    }
    checkEpoch(head);
    if (!head.verify(scheme, getEpoch())) {
      throw new RefusalException(
          Reason.INVALID, "the head at height %s has no valid finalization", header.height());
    }
    List<ChainBlock> finalBlocks = chain.advanceHead(header, peaks);
    finalBlocks.forEach(this::resolveOpenings);
    if (history.isFinalTimeDue(header.timestampMs())) {
      addRecord(
          new BallotJournalRecord.FinalTime(
              header.timestampMs(), finalBlocks.getLast().endNumber()));
      needsAppend = true;
    }
    return DONE;
  }

  private void resolveOpenings(ChainBlock finalBlock) {
    history.listResolutions(finalBlock).forEach(this::addRecord);
  }

  private BallotResult signFence(Digest previousNonce) throws RefusalException {
    if (!isVoter) {
      throw new RefusalException(
          Reason.NOT_A_VOTER,
          "epoch %s has no voter with the signer's keys and journal (voterNumber %s)",
          getEpoch().number(),
          history.getVoterNumber());
    }
    fenceBlock = null;
    fence =
        Fence.sign(
            genesis.ledgerId(),
            history.getVoterNumber(),
            previousNonce,
            nonceSource.get(),
            ed25519Key);
    return new BallotResult.SignedFence(fence);
  }

  private BallotResult confirmFence(Block block) throws RefusalException {
    ChainBlock finalBlock = chain.findFinalBlock(block.hash());
    if (finalBlock == null) {
      throw new RefusalException(Reason.UNKNOWN_BLOCK, "%s is not known to be final", block);
    }
    if (fence == null
        || block.getParts().stream().noneMatch(part -> part.inputs().contains(fence))) {
      throw new RefusalException(Reason.NO_FENCE, "%s lacks the signer's latest fence", block);
    }
    fenceBlock = finalBlock;
    return DONE;
  }

  private ChainBlock getFenceBlock() throws RefusalException {
    if (fenceBlock == null) {
      throw new RefusalException(Reason.NO_FENCE, "the signer has confirmed no fence");
    }
    return fenceBlock;
  }

  /** Returns the blocks up to {@code anchor} that are not final, if it may anchor the number. */
  private List<ChainBlock> verifyAnchor(Anchor anchor, long lastNumber) throws RefusalException {
    ChainBlock lowestBlock = getFenceBlock();
    ChainBlock block =
        anchor.equals(lowestBlock.anchor()) ? lowestBlock : chain.findBlock(anchor.hash());
    if (block == null || block.height() != anchor.height()) {
      throw new RefusalException(Reason.UNKNOWN_BLOCK, "%s is no block of the signer", anchor);
    }
    if (block.height() < lowestBlock.height()) {
      throw new RefusalException(
          Reason.INVALID, "%s is below the fence at height %s", anchor, lowestBlock.height());
    }
    if (lastNumber >= block.endNumber()) {
      throw new RefusalException(
          Reason.INVALID, "number %s was not opened by %s or an ancestor", lastNumber, anchor);
    }
    return chain.listUnfinalizedBlocks(block);
  }

  private void checkResolved(Predicate<ChainBlock> isAffected) throws RefusalException {
    for (ChainBlock opening : history.listUnresolvedOpenings(chain.getHeadHeight())) {
      if (isAffected.test(opening)) {
        throw new RefusalException(
            Reason.UNRESOLVED_OPENING,
            "the signer has not seen the final header at height %s",
            opening.height());
      }
    }
  }

  private BallotResult signRecord(BallotRequest.SignRecord request) throws RefusalException {
    RangeChoices choices = request.choices();
    List<ChainBlock> openings =
        verifyAnchor(request.anchor(), choices.lastNumber()).stream()
            .filter(block -> block.opensBallotOf(choices))
            .toList();
    if (choices.firstNumber() < history.getFloorNumber()) {
      throw new RefusalException(
          Reason.EXPIRED,
          "numbers must be >= %s, got %s",
          history.getFloorNumber(),
          choices.firstNumber());
    }
    checkResolved(opening -> opening.opensBallotOf(choices));
    if (!history.hasCapacity(openings)) {
      throw new RefusalException(
          Reason.CAPACITY,
          "at most %s openings with choices may be unresolved",
          BallotResult.Status.MAX_OPENING_COUNT);
    }
    RangeChoices.Builder contradictions = new RangeChoices.Builder();
    boolean hasNewChoice = false;
    for (int listIndex = 0; listIndex < choices.wordCount(); listIndex++) {
      long wordIndex = choices.getWordIndex(listIndex);
      long word = choices.getWord(listIndex);
      long earlierWord = history.getWord(openings, wordIndex);
      long marks = ChoiceWords.markConflicts(word, earlierWord);
      if (!contradictions.tryAddWord(wordIndex, ChoiceWords.selectChoices(earlierWord, marks))) {
        break;
      }
      hasNewChoice |= FinalChoices.selectNewChoices(earlierWord, word) != 0;
    }
    if (!contradictions.isEmpty()) {
      return new BallotResult.Contradiction(contradictions.build());
    }
    if (hasNewChoice) {
      addRecord(new BallotJournalRecord.Choices(openings, choices));
      needsAppend = true;
    }
    Digest ledgerId = genesis.ledgerId();
    return new BallotResult.SignedRecord(
        RangeRecord.sign(ledgerId, request.anchor(), choices, history.getVoterNumber(), ed25519Key),
        request.signsBls()
            ? Optional.of(
                blsKey.sign(RangeRecord.toSignedBytes(ledgerId, request.anchor(), choices)))
            : Optional.empty());
  }

  private BallotResult readChoices(BallotRequest.ReadChoices request) throws RefusalException {
    long endNumber = request.firstNumber() + request.count();
    List<ChainBlock> openings = verifyAnchor(request.anchor(), endNumber - 1);
    checkResolved(
        opening ->
            opening.firstNumber() < endNumber && request.firstNumber() < opening.endNumber());
    long firstWordIndex = ChoiceWords.getWordIndex(request.firstNumber());
    long firstNumber = Math.max(request.firstNumber(), history.getFloorNumber());
    long[] words = new long[(int) (ChoiceWords.getWordIndex(endNumber - 1) - firstWordIndex + 1)];
    for (int offset = 0; offset < words.length; offset++) {
      long wordIndex = firstWordIndex + offset;
      words[offset] =
          ChoiceWords.selectChoices(
              history.getWord(openings, wordIndex),
              ChainBlock.markRange(wordIndex, firstNumber, endNumber));
    }
    return new BallotResult.Choices(FinalChoices.collectChoices(firstWordIndex, words));
  }

  private BallotResult importChoices(BallotRequest.ImportChoices request) throws RefusalException {
    var _ = getFenceBlock();
    Digest openingHash = request.opening().computeHash();
    chain.verifyLeaf(
        new HeaderLogLeaf(request.firstNumber(), openingHash), request.leafIndex(), request.path());
    Optional<ChoiceVector> carried = store.findCarriedChoices(openingHash);
    // A voter that was admitted after the upgrade inherits nothing with a predecessor's disk.
    if (carried.isPresent() && history.getVoterNumber() < verifiedEpoch.upgradeVoterCount()) {

      ChoiceVector vector = carried.get().resize(request.opening().batchSize());
      Map<Long, Choice> choices = new HashMap<>();
      for (int position = vector.findNextBallot(0);
          position >= 0;
          position = vector.findNextBallot(position + 1)) {
        choices.put(request.firstNumber() + position, vector.get(position));
      }
      if (!choices.isEmpty()) {
        addRecord(new BallotJournalRecord.Choices(List.of(), RangeChoices.of(choices)));
        needsAppend = true;
      }
    }
    return DONE;
  }

  private BallotResult signUpgradeConsent() throws RefusalException {
    Epoch epoch = getEpoch();
    if (epoch.rulesVersion() >= RulesVersion.FOURTH) {
      throw new RefusalException(
          Reason.INVALID, "epoch %s has rules version %s", epoch.number(), epoch.rulesVersion());
    }
    return new BallotResult.Consent(blsKey.sign(UpgradeConsent.toSignedBytes(epoch.id())));
  }

  private void addRecord(BallotJournalRecord record) {
    history.apply(record);
    unwrittenRecords.add(record);
  }
}
