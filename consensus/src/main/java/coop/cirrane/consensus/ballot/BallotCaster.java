package coop.cirrane.consensus.ballot;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.dissemination.LeaderRoute;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.pacing.LeaderTargets;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.recovery.Recovery;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.consensus.safety.VotingRules;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerState;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Asks the policy about each batch, signs this node's sheets, and resends them until they are
 * recorded.
 */
public final class BallotCaster {
  private static final long RESEND_INTERVAL_MS = 1_500;

  /** Bounds the work of one step, and stays below what a leader holds per signer. */
  private static final int MAX_SHEETS_PER_STEP = 32;

  /**
   * Bounds the sheets for final batches. A leader records only a few per block, and drops those
   * beyond a signer's share.
   */
  private static final int MAX_LATE_SHEETS_IN_FLIGHT = 48;

  private static final class OwnSheet {
    /** Packed, since a stalled threshold keeps many batches open. */
    final byte[] proposalIds;

    final long openingView;

    /** All choices passed to the signer so far. */
    ChoiceVector choices;

    Message.@Nullable SheetVote vote;
    long sentWindow = -1;
    long sentMs;
    long signedMs;

    /** Whether the opening block is final. The policy may have seen forged content in any other. */
    boolean isOpeningFinal;

    OwnSheet(Batch batch, ChoiceVector choices) {
      ByteWriter writer = new ByteWriter(choices.size() * Digest.LENGTH);
      batch.proposals().forEach(proposal -> writer.write(proposal.id()));
      this.proposalIds = writer.toBytes();
      this.openingView = batch.openingHeader().view();
      this.choices = choices;
    }
  }

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final LeaderRoute leaderRoute;
  private final Recovery recovery;

  /** By proposal ID, the choices that an epoch boundary voided. */
  private final Map<Digest, Choice> carriedChoices;

  /** The opening views of the batches that wait for the policy. */
  private final Map<Digest, Long> dueBatches = new LinkedHashMap<>();

  private final Map<Digest, OwnSheet> sheets = new LinkedHashMap<>();
  private final Map<Digest, OwnSheet> unrecordedSheets = new LinkedHashMap<>();

  private boolean hasResendBacklog;

  public BallotCaster(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      LeaderRoute leaderRoute,
      Recovery recovery,
      Map<Digest, Choice> carriedChoices) {
    this.leaderRoute = leaderRoute;
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.recovery = recovery;
    this.carriedChoices = carriedChoices;
    context.replica.getFinalizedState().getBatches().forEach(this::onBatchOpened);
  }

  public void onBatchOpened(Batch batch) {
    if (context.selfIndex >= 0 && !sheets.containsKey(batch.openingHash())) {
      dueBatches.put(batch.openingHash(), batch.openingHeader().view());
    }
  }

  /** Makes every batch with a blank position due again. */
  public void reevaluate() {
    sheets.forEach(
        (openingHash, own) -> {
          if (own.choices.countBallots() < own.choices.size()) {
            dueBatches.put(openingHash, own.openingView);
          }
        });
  }

  /** Returns the lowest opening view whose batch has not been passed to the signer. */
  public long getLowestUnsignedView() {
    return dueBatches.entrySet().stream()
        .filter(due -> !sheets.containsKey(due.getKey()))
        .mapToLong(Map.Entry::getValue)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns whether a sheet that can still affect an outcome waits for a block. */
  public boolean hasWork() {
    LedgerState finalized = context.replica.getFinalizedState();
    return unrecordedSheets.keySet().stream()
        .anyMatch(
            openingHash ->
                finalized.findBatch(openingHash).filter(Batch::hasOpenProposals).isPresent());
  }

  /** Returns sheets for open batches that were signed before the time and that the tip lacks. */
  public List<BlockBody> listOverdueInputs(long signedBeforeMs, int maxCount) {
    LedgerState tip = tree.getTipState();
    return unrecordedSheets.entrySet().stream()
        .limit(MAX_LATE_SHEETS_IN_FLIGHT)
        .filter(
            entry ->
                entry.getValue().signedMs < signedBeforeMs
                    && tip.findBatch(entry.getKey()).filter(Batch::hasOpenProposals).isPresent()
                    && isRecordable(entry.getKey(), entry.getValue(), tip))
        .limit(maxCount)
        .map(entry -> requireNonNull(entry.getValue().vote))
        .map(
            vote ->
                BlockBody.ofBallots(
                    List.of(
                        new BatchBallots(
                            vote.sheet().openingHash(),
                            List.of(
                                new BallotRecord(
                                    vote.sheet().choices(),
                                    new Attestation.Single(
                                        context.selfIndex, vote.ed25519Signature())))))))
        .toList();
  }

  /** Signs for the due batches, except those of a later window: the rejoin rule depends on that. */
  public void castBallots() {
    if (dueBatches.isEmpty()) {
      return;
    }
    LedgerState tip = tree.getTipState();
    int sheetCount = 0;
    for (Iterator<Digest> hashes = dueBatches.keySet().iterator();
        hashes.hasNext() && sheetCount < MAX_SHEETS_PER_STEP; ) {
      Batch batch = tip.findBatch(hashes.next()).orElse(null);
      if (batch != null
          && VotingRules.maySignBallots(batch.openingHeader().view(), certificates)
          && !recovery.isAwaitingSheets(batch)) {
        hashes.remove();
        sheetCount += signSheet(batch) ? 1 : 0;
      }
    }
  }

  private boolean signSheet(Batch batch) {
    Digest openingHash = batch.openingHash();
    if (!recovery.getHistory().covers(batch.openingHeader().epochView(), openingHash)) {
      return false;
    }
    // A sheet counts only if its opening block becomes final. A later block may hold forged
    // signatures and never become final, so neither the policy nor this sheet may depend on it.
    PendingBlock opening = tree.find(openingHash);
    LedgerState state =
        opening != null && opening.getExecuted() != null
            ? opening.getExecuted().state()
            : context.replica.getFinalizedState();
    OwnSheet previous = sheets.get(openingHash);
    ChoiceVector recorded =
        state.findBatch(openingHash).orElseThrow().getRecordedChoices(context.selfIndex);
    ChoiceVector fixed =
        recorded.fillBlanks(previous != null ? previous.choices : recovery.getSignedChoices(batch));
    ChoiceVector choices =
        ChoiceVector.create(
            fixed.size(),
            position ->
                fixed.get(position) != Choice.BLANK
                    ? fixed.get(position)
                    : decide(batch.proposals().get(position), state));
    if (previous != null && choices.equals(previous.choices)) {
      return false;
    }
    OwnSheet own = previous != null ? previous : new OwnSheet(batch, choices);
    own.choices = choices;
    own.isOpeningFinal = opening == null;

    sheets.put(openingHash, own);
    context.sign(
        new SigningRequest.SignSheet(context.epoch.id(), batch.openingHeader(), choices),
        result -> {
          if (!choices.equals(recorded)) {
            own.vote =
                new Message.SheetVote(
                    context.getEpochNumber(),
                    new Sheet(openingHash, choices),
                    result.bls().orElseThrow(),
                    result.ed25519().orElseThrow());
            own.sentWindow = -1;
            own.signedMs = context.getNowMs();
            unrecordedSheets.put(openingHash, own);
            if (own.isOpeningFinal && unrecordedSheets.size() > MAX_LATE_SHEETS_IN_FLIGHT) {
              hasResendBacklog = true;
            } else {
              send(own, LeaderTargets.create(certificates, tree));
            }
          }
        });
    return true;
  }

  private Choice decide(SignedProposal proposal, LedgerState state) {
    Choice carried = carriedChoices.isEmpty() ? null : carriedChoices.get(proposal.id());
    return carried != null ? carried : context.replica.policy().decide(proposal, state);
  }

  /** Sends each unrecorded sheet to the leaders that lack it, or again if it is overdue. */
  public void resendSheets(LeaderTargets targets) {
    LedgerState tip = tree.getTipState();
    int sheetCount = 0;
    int lateCount = 0;
    for (Map.Entry<Digest, OwnSheet> entry : unrecordedSheets.entrySet()) {
      OwnSheet own = entry.getValue();
      if (own.isOpeningFinal
          && (lateCount > MAX_LATE_SHEETS_IN_FLIGHT
              || !isRecordable(entry.getKey(), own, tip)
              || ++lateCount > MAX_LATE_SHEETS_IN_FLIGHT)) {
        continue;
      }
      if (context.getNowMs() - own.sentMs >= RESEND_INTERVAL_MS) {
        own.sentWindow = -1;
      }
      if (own.sentWindow < targets.currentWindow()
          && isRecordable(entry.getKey(), own, tip)
          && sheetCount++ < MAX_SHEETS_PER_STEP) {
        send(own, targets);
      }
    }
    hasResendBacklog = sheetCount > MAX_SHEETS_PER_STEP || lateCount > MAX_LATE_SHEETS_IN_FLIGHT;
  }

  private void send(OwnSheet own, LeaderTargets targets) {
    Message.SheetVote vote = requireNonNull(own.vote);
    OptionalInt relay = leaderRoute.takeRelay(vote.sheet().openingHash());
    context.send(
        relay.isPresent()
            ? relay.stream()
            : targets.streamLeadersAfter(own.sentWindow, context.schedule),
        vote);
    own.sentWindow = targets.lastWindow();
    own.sentMs = context.getNowMs();
  }

  private boolean isRecordable(Digest openingHash, OwnSheet own, LedgerState state) {
    return state
        .findBatch(openingHash)
        .map(batch -> batch.getRecordedChoices(context.selfIndex))
        .filter(
            recorded ->
                !recorded.conflictsWith(own.choices)
                    && !recorded.fillBlanks(own.choices).equals(recorded))
        .isPresent();
  }

  public void onCommitted(Digest blockHash) {
    OwnSheet own = sheets.get(blockHash);
    if (own != null) {
      own.isOpeningFinal = true;
    }
    removeRecordedSheets();
    if (hasResendBacklog) { // Each block frees the leader's share for this node.
      resendSheets(LeaderTargets.create(certificates, tree));
    }
  }

  private void removeRecordedSheets() {
    LedgerState finalized = context.replica.getFinalizedState();
    unrecordedSheets
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().openingView <= finalized.view()
                    && !isRecordable(entry.getKey(), entry.getValue(), finalized));
  }

  /** Forgets the batches that need no further sheet. */
  public void prune() {
    removeRecordedSheets();
    LedgerState finalized = context.replica.getFinalizedState();
    dueBatches
        .entrySet()
        .removeIf(
            due ->
                due.getValue() <= finalized.view() && finalized.findBatch(due.getKey()).isEmpty());
    sheets
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().openingView <= finalized.view()
                    && !unrecordedSheets.containsKey(entry.getKey())
                    && !dueBatches.containsKey(entry.getKey())
                    && finalized
                        .findBatch(entry.getKey())
                        .filter(Batch::hasOpenProposals)
                        .isEmpty());
    if (!finalized.hasQueuedWork() && dueBatches.isEmpty()) {
      carriedChoices.clear();
    }
  }

  /** Returns this node's choices by proposal ID, for the next epoch. */
  public Map<Digest, Choice> exportChoices() {
    Map<Digest, Choice> choices = new HashMap<>(carriedChoices);
    for (OwnSheet own : sheets.values()) {
      ByteReader proposalIds = new ByteReader(own.proposalIds);
      for (int position = 0; position < own.choices.size(); position++) {
        Digest proposalId = Digest.read(proposalIds);
        if (own.isOpeningFinal && own.choices.get(position) != Choice.BLANK) {
          choices.put(proposalId, own.choices.get(position));
        }
      }
    }
    return choices;
  }
}
