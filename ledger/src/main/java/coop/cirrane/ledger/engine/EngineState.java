package coop.cirrane.ledger.engine;

import coop.cirrane.core.api.QuotaStatus;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.NumberedWithdrawal;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.merkle.MerkleNodeSource;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.OpenBatch;
import coop.cirrane.ledger.OpenPosition;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.governance.PendingChanges;
import coop.cirrane.ledger.page.PageEditor;
import coop.cirrane.ledger.page.PageTable;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.ledger.quota.OpenUsage;
import coop.cirrane.ledger.state.Admissions;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.state.ProposalRules;
import coop.cirrane.ledger.state.StateContext;
import coop.cirrane.ledger.state.StateRoot;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.table.OpenedId;
import coop.cirrane.ledger.values.ValueMap;
import coop.cirrane.ledger.voter.Voters;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The state after one block, which need not be final. Its contents never change. It is valid on the
 * engine's thread while the block is the finalized tip or a descendant of it.
 */
public final class EngineState implements LedgerState {
  /** How far {@link #hasDueExpiry} looks ahead, so that a later call needs no scan. */
  private static final long EXPIRY_LOOKAHEAD_MS = 1_000;

  final StateContext context;
  final Overlay overlay;
  final StateRoot root;
  final PageTable pages;
  final OpenNumberIndex openIndex;

  private final @Nullable BlockHeader header;
  private final Digest blockHash;
  private final Epoch epoch;
  private final Voters voters;
  private final ValueMap values;

  /** Read on first use, and never changed or charged. */
  private @Nullable ChainRow chainRow;

  private @Nullable DecisionCursors cursors;
  private @Nullable Admissions admissions;
  private @Nullable Boolean hasMemberQueues;

  /** No open proposal has an earlier deadline. */
  private long minDeadlineMs;

  EngineState(
      StateContext context,
      Overlay overlay,
      @Nullable BlockHeader header,
      Epoch epoch,
      StateRoot root,
      PageTable pages,
      Voters voters,
      ValueMap values,
      OpenNumberIndex openIndex) {
    this.openIndex = openIndex;
    this.context = context;
    this.overlay = overlay;
    this.header = header;
    this.epoch = epoch;
    this.root = root;
    this.pages = pages;
    this.voters = voters;
    this.values = values;
    blockHash = header == null ? context.genesis.ledgerId() : header.computeHash();
  }

  @Override
  public Epoch epoch() {
    return epoch;
  }

  /** Returns empty at height 0. */
  public Optional<BlockHeader> findHeader() {
    return Optional.ofNullable(header);
  }

  @Override
  public long height() {
    return header == null ? 0 : header.height();
  }

  @Override
  public Digest blockHash() {
    return blockHash;
  }

  @Override
  public long view() {
    return header == null || header.closesEpoch() ? Views.BASE_VIEW : header.view();
  }

  @Override
  public long timestampMs() {
    return header == null ? 0 : header.timestampMs();
  }

  @Override
  public long ledgerSize() {
    return root.entries().size();
  }

  /** Returns the number that the next opened proposal gets. */
  public long nextNumber() {
    return header == null || needsConversion()
        ? 0
        : header.extension().orElseThrow().firstProposalNumber() + header.batchSize();
  }

  /** Returns the stored header log, which can prove each page of a finalized state. */
  public MerkleNodeSource getHeaderLog() {
    return new HeaderLogStore(context.store);
  }

  public Voters voters() {
    return voters;
  }

  public ValueMap values() {
    return values;
  }

  /** Returns whether the next block is the first after an upgrade, which has no inputs. */
  public boolean needsConversion() {
    return header != null && header.extension().isEmpty();
  }

  /** Returns whether a passed change makes the next block a boundary. */
  public boolean isBoundaryDue() {
    return !root.pendingChanges().isEmpty();
  }

  @Override
  public boolean hasQueuedWork() {
    return isBoundaryDue()
        || getCursors().hasWork()
        || getChainRow().conversionKey().isPresent()
        || hasMemberQueues();
  }

  @Override
  public boolean hasDueExpiry(long timestampMs) {
    if (minDeadlineMs < timestampMs) {
      long endMs = timestampMs + EXPIRY_LOOKAHEAD_MS;
      List<byte[]> keys =
          overlay.listKeys(
              EngineKeys.EXPIRY.createKey(Math.max(minDeadlineMs, getCursors().expiryFloorMs)),
              EngineKeys.EXPIRY.createKey(endMs),
              1);
      minDeadlineMs = keys.isEmpty() ? endMs : EngineKeys.readNumber(keys.getFirst(), 0);
    }
    return minDeadlineMs < timestampMs;
  }

  @Override
  public PendingChanges copyPendingChanges() {
    return new PendingChanges(epoch.snapshot(), root.pendingChanges(), context.scheme);
  }

  /** Returns the page that holds {@code number}, or else the next one. */
  public Optional<PageView> findPage(long number) {
    return pages.findPage(number, timestampMs());
  }

  /** Returns the pages with an open proposal that end at or above {@code fromNumber}, in order. */
  public List<PageView> listOpenPages(long fromNumber, int maxCount) {
    return pages.listOpenLastNumbers(fromNumber, Long.MAX_VALUE, maxCount).stream()
        .map(lastNumber -> findPage(lastNumber).orElseThrow())
        .toList();
  }

  /** Returns the number of a proposal that has no outcome. */
  public OptionalLong findOpenNumber(Digest proposalId) {
    return openIndex.findNumber(this, proposalId);
  }

  @Override
  public Optional<OpenPosition> findOpenPosition(Digest proposalId) {
    OptionalLong number = findOpenNumber(proposalId);
    if (number.isEmpty()) {
      return Optional.empty();
    }
    PageView page = findPage(number.getAsLong()).orElseThrow();
    return Optional.of(
        new OpenPosition(
            page.batch().openingHash(),
            page.batch().openingHeader().height(),
            (int) (number.getAsLong() - page.layout().firstNumber())));
  }

  @Override
  public List<OpenBatch> listOpenBatches(long firstHeight, boolean isBackward, int maxCount) {
    return PageListing.listOpenBatches(this, firstHeight, isBackward, maxCount);
  }

  @Override
  public boolean needsUpgrade() {
    return false;
  }

  @Override
  public boolean isSupported() {
    return epoch.rulesVersion() <= context.latestRulesVersion;
  }

  @Override
  public int getOpenProposalCount() {
    return pages.usage().getTotalProposalCount();
  }

  @Override
  public long getOldestReferencedHeight() {
    return Math.min(
        findPage(0).map(page -> page.batch().openingHeader().height()).orElse(height()),
        pages.findFirstReplayedHeight().orElse(height()));
  }

  @Override
  public Optional<Rejection> checkProposal(SignedProposal proposal, long timestampMs) {
    long blockTimeMs = Math.max(timestampMs, timestampMs());
    // A proposal stays open after its deadline until its turn, and a retry must get its outcome.
    if (proposal.proposal().deadlineMs() < blockTimeMs
        && findOpenNumber(proposal.id()).isPresent()) {
      return ProposalRules.reject(
          Rejection.Code.DUPLICATE, "proposal %s is already open", proposal.id());
    }
    return ProposalRules.checkProposal(epoch, overlay, proposal, blockTimeMs)
        .or(() -> getAdmissions().checkProposal(proposal, blockTimeMs));
  }

  @Override
  public boolean containsProposal(SignedProposal proposal) {
    return overlay.hasOpened(OpenedId.of(proposal));
  }

  @Override
  public QuotaStatus getQuotaStatus(long timestampMs) {
    return getAdmissions().createStatus(Math.max(timestampMs, timestampMs()));
  }

  /**
   * Returns why a block with {@code timestampMs} gains nothing from the record, whatever the
   * signers' tokens and its other inputs. Checks no signature, and can read cold tallies.
   */
  public Optional<RecordRefusal> checkRecord(RangeRecord record, long timestampMs) {
    return assessRecord(record, timestampMs).refusal();
  }

  /** Like {@link #checkRecord}, with what a leader needs to schedule the record. */
  public RecordAssessment assessRecord(RangeRecord record, long timestampMs) {
    long blockTimeMs = Math.max(timestampMs, timestampMs());
    ResolvedRecord resolved = new ResolvedRecord(this, pages.getReader(blockTimeMs), record, null);
    if (resolved.findRefusal() != null) {
      return resolved.createAssessment(resolved.findRefusal(), false, blockTimeMs);
    }
    boolean isLate = false;
    for (int nodeIndex : resolved.nodeIndexes) {
      PageEditor.Gain gain = resolved.findGain(nodeIndex);
      long number = gain == PageEditor.Gain.NONE ? resolved.findContradiction(nodeIndex) : -1;
      if (gain == PageEditor.Gain.OPEN
          || (number >= 0
              && new EvidenceLog(this, overlay).isNewContradiction(nodeIndex, number))) {
        return resolved.createAssessment(null, false, blockTimeMs);
      }
      isLate |= gain == PageEditor.Gain.LATE;
    }
    return resolved.createAssessment(
        isLate ? null : RecordRefusal.NOTHING_NEW, isLate, blockTimeMs);
  }

  /** Returns a sum that grows by the load of each page and tally that is read from the store. */
  public long getReadLoad() {
    return pages.getReadLoad();
  }

  /**
   * Returns whether an open proposal would pass or be rejected with further ballots: {@code
   * yesWeight} for it, and {@code otherWeight} with the other choices.
   */
  public boolean isDecidable(long number, long yesWeight, long otherWeight) {
    PageEditor page = pages.getReader(timestampMs()).findContainingPage(number);
    int position = page == null ? 0 : (int) (number - page.layout().firstNumber());
    return page != null
        && page.isOpen(position)
        && PageDecider.isDecidable(epoch, page, position, yesWeight, otherWeight);
  }

  /** Returns how long after {@code timestampMs} the node has a token, or a value up to 0. */
  public long getTokenWaitMs(TokenBucket bucket, int nodeIndex, long timestampMs) {
    return bucket.load(overlay, epoch.snapshot(), timestampMs).getWaitMs(nodeIndex);
  }

  @Override
  public Optional<Rejection> checkWithdrawal(Withdrawal withdrawal) {
    long number = findOpenNumber(withdrawal.proposalId()).orElse(nextNumber());
    return checkWithdrawal(
        pages.getReader(timestampMs()).findContainingPage(number),
        new NumberedWithdrawal(number, withdrawal),
        timestampMs());
  }

  Optional<Rejection> checkWithdrawal(
      @Nullable PageEditor page, NumberedWithdrawal input, long timestampMs) {
    Digest proposalId = input.withdrawal().proposalId();
    int position = page == null ? 0 : (int) (input.proposalNumber() - page.layout().firstNumber());
    if (page == null
        || !page.isOpen(position)
        || !page.batch().getId(position).equals(proposalId)) {
      return ProposalRules.reject(Rejection.Code.NOT_OPEN, "proposal %s is not open", proposalId);
    }
    if (page.layout().getDeadlineMs(position) < timestampMs) {
      return ProposalRules.reject(
          Rejection.Code.NOT_OPEN, "the deadline of proposal %s has passed", proposalId);
    }
    if (page.isWithdrawn(position)) {
      return ProposalRules.reject(
          Rejection.Code.DUPLICATE, "the chain already holds a withdrawal of %s", proposalId);
    }
    return ProposalRules.checkWithdrawalKey(
        epoch,
        overlay,
        input.withdrawal(),
        page.batch().getTerms().getCategory(position).memberId(),
        page.batch().openingHeader().epoch());
  }

  @Override
  public boolean isNewEvidence(Evidence evidence) {
    return new EvidenceLog(this, overlay).isNew(evidence);
  }

  /** Returns whether the evidence yields only conflicts, for which no node is blamed. */
  public boolean isBlameless(Evidence evidence) {
    return new EvidenceLog(this, overlay).isBlameless(evidence);
  }

  @Override
  public boolean hasOffense(String nodeId) {
    return context.offenders.hasOffense(epoch, overlay, nodeId);
  }

  @Override
  public Optional<KeyValue> findValue(String type, String key) {
    return values
        .findLatest(type, key)
        .or(
            () ->
                getChainRow()
                    .conversionKey()
                    .flatMap(_ -> KeyValue.findInTable(overlay, type, key)));
  }

  ChainRow getChainRow() {
    if (chainRow == null) {
      chainRow = ChainRow.load(overlay, needsConversion());
    }
    return chainRow;
  }

  private DecisionCursors getCursors() {
    if (cursors == null) {
      cursors = DecisionCursors.load(overlay, epoch.number());
    }
    return cursors;
  }

  private boolean hasMemberQueues() {
    if (hasMemberQueues == null) {
      hasMemberQueues = MemberQueues.hasQueuedPages(overlay);
    }
    return hasMemberQueues;
  }

  private Admissions getAdmissions() {
    if (admissions == null) {
      admissions = createAdmissions();
    }
    return admissions;
  }

  /** Returns the quotas for one child block to charge. They count no batches. */
  Admissions createAdmissions() {
    return new Admissions(
        epoch,
        scope -> new OpenUsage.Count(pages.usage().getCount(scope).proposalCount(), 0),
        0,
        Math.ceilDiv(epoch.snapshot().nodeCount(), 4),
        overlay);
  }
}
