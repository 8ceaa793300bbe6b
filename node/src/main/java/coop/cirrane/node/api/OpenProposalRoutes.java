package coop.cirrane.node.api;

import com.google.common.collect.Lists;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.DryRunResult;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.LateBallot;
import coop.cirrane.core.api.OpenBallots;
import coop.cirrane.core.api.OpenProposalList;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.api.TallyResponse;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.MemberSignature;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.BallotColumn;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.OpenProposal;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.governance.PendingChanges;
import coop.cirrane.ledger.table.KeyValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** The routes that show proposals before their outcome: dry run, tally and the open list. */
final class OpenProposalRoutes {
  /** Bounds the replica thread's work for one page. */
  private static final int MAX_BATCHES_PER_PAGE = 8;

  private static final MemberSignature NO_SIGNATURE =
      new MemberSignature(
          0, 1, List.of(), Ed25519Signature.fromBytes(new byte[Ed25519Signature.LENGTH]));

  private final LedgerArchive archive;
  private final ReplicaGateway gateway;

  OpenProposalRoutes(LedgerArchive archive, ReplicaGateway gateway) {
    this.archive = archive;
    this.gateway = gateway;
  }

  void register(Router router) {
    router.addPublicRoute("POST", "/v1/proposals/dry-run", this::previewProposal);
    router.addPublicRoute("GET", "/v1/proposals/open", this::listOpenProposals);
    router.addPublicRoute("GET", "/v1/proposals/{proposal_id}/tally", this::getTally);
  }

  /** What a dry run needs of the finalized state. */
  private record PreviewState(Epoch epoch, PendingChanges pendingChanges) {}

  private ApiResponse previewProposal(ApiRequest request) throws InterruptedException {
    SignedProposal unsigned = new SignedProposal(request.parseBody(Proposal.class), NO_SIGNATURE);
    gateway.awaitBarrier();
    PreviewState preview = gateway.readState(state -> checkProposal(state, unsigned));
    // Reading the keys and checking new nodes' keys is too slow for the replica thread.
    return gateway.runQuery(
        request, () -> ApiResponse.createJson(forecastEffect(preview, unsigned.proposal())));
  }

  private static PreviewState checkProposal(LedgerState state, SignedProposal unsigned) {
    state
        .checkProposal(unsigned, System.currentTimeMillis())
        .ifPresent(
            rejection -> {
              throw new ApiException(ApiErrors.fromRejection(rejection));
            });
    return new PreviewState(state.epoch(), state.copyPendingChanges());
  }

  private DryRunResult forecastEffect(PreviewState preview, Proposal proposal) {
    List<KeyChange> changes = proposal.changes();
    List<DryRunResult.Key> keys = new ArrayList<>();
    long valueLength = 0;
    for (KeyChange change : changes) {
      Optional<KeyValue> current = archive.findLatestValue(change.type(), change.key());
      String value =
          valueLength < ApiLimits.MAX_PAGE_VALUE_BYTES
              ? current.map(KeyValue::value).orElse(null)
              : null;
      keys.add(
          new DryRunResult.Key(
              change.type(), change.key(), current.map(KeyValue::version).orElse(0L), value));
      valueLength += value == null ? 0 : value.length();
    }
    Epoch epoch = preview.epoch;
    return new DryRunResult(
        epoch.number(),
        epoch.getRequiredWeight(proposal),
        epoch.snapshot().totalWeight(),
        keys.getFirst().currentVersion(),
        keys.getFirst().currentValue(),
        preview
            .pendingChanges
            .applyChanges(changes, index -> keys.get(index).currentVersion())
            .orElse(null),
        keys.size() > 1 ? keys : null);
  }

  private ApiResponse listOpenProposals(ApiRequest request) {
    long cursor = request.getIndex("from", 0);
    int pageSize = request.getPageSize();
    Optional<String> memberId = request.findText("member_id");
    String type = request.findText("type").orElse(null);
    String key = request.findText("key").orElse(null);
    Predicate<Proposal> filter =
        proposal ->
            memberId.map(proposal.memberId()::equals).orElse(true) && proposal.hasChange(type, key);
    gateway.awaitBarrier();
    return ApiResponse.createJson(
        gateway.readState(state -> readOpenPage(state, cursor, pageSize, filter)));
  }

  /** A cursor is the opening height times the greatest batch size, plus the position. */
  private static OpenProposalList readOpenPage(
      LedgerState state, long cursor, int pageSize, Predicate<Proposal> filter) {
    if (state.hasQueuedWork()) {
      throw createEpochChangeError();
    }
    List<OpenProposalList.Item> items = new ArrayList<>();
    long valueByteCount = 0;
    List<Batch> batches =
        state.getBatches().stream()
            .filter(
                batch ->
                    batch.hasOpenProposals()
                        && batch.openingHeader().height() >= cursor / Limits.MAX_BATCH_SIZE)
            .limit(MAX_BATCHES_PER_PAGE + 1)
            .toList();
    for (int batchIndex = 0; batchIndex < batches.size(); batchIndex++) {
      Batch batch = batches.get(batchIndex);
      long firstCursor = batch.openingHeader().height() * Limits.MAX_BATCH_SIZE;
      for (int position = (int) Math.max(0, cursor - firstCursor);
          position < batch.size();
          position++) {
        if (items.size() == pageSize
            || valueByteCount >= ApiLimits.MAX_PAGE_VALUE_BYTES
            || batchIndex == MAX_BATCHES_PER_PAGE) {
          return new OpenProposalList(items, firstCursor + position);
        }
        SignedProposal signed = batch.proposals().get(position);
        if (!batch.isDecided(position) && filter.test(signed.proposal())) {
          items.add(new OpenProposalList.Item(signed.id(), signed));
          valueByteCount += signed.proposal().valueByteCount();
        }
      }
    }
    return new OpenProposalList(items, null);
  }

  private static ApiException createEpochChangeError() {
    return new ApiException(
        ErrorCode.UNAVAILABLE, "the open proposals are being carried over into a new epoch");
  }

  /** What the replica thread copies out of a batch. */
  private record OpenBatch(
      Epoch epoch, BlockHeader header, List<SignedProposal> proposals, int position) {}

  private ApiResponse getTally(ApiRequest request) {
    Digest proposalId = request.getDigest("proposal_id");
    long knownEpoch = request.getKnownEpoch();
    gateway.awaitBarrier();
    Optional<OpenBatch> open = gateway.readState(state -> findOpenBatch(state, proposalId));
    if (open.isPresent()) {
      return ApiResponse.createJson(createOpenTally(open.get(), knownEpoch));
    }
    long ledgerIndex =
        archive
            .findDecisionIndex(proposalId)
            .orElseThrow(
                () ->
                    ProposalRoutes.createAbsenceError(
                        archive, "proposal " + proposalId + " is not open and has no outcome"));
    // The receipt comes last, so that its transitions reach the epoch of every late ballot.
    List<LateBallot> lateBallots = archive.readLateBallots(ledgerIndex);
    Receipt receipt =
        archive.createReceipt(ledgerIndex, archive.findLatestHead().orElseThrow(), knownEpoch);
    Epoch epoch = archive.findEpoch(receipt.entry().epoch()).orElseThrow();
    ChoiceVector counted =
        BallotColumn.count(
                epoch.snapshot(), receipt.ballots(), (Entry.Decision) receipt.entry().content())
            .choicesByNode();
    return ApiResponse.createJson(
        new TallyResponse(
            Tally.create(
                epoch,
                receipt.proposal(),
                receipt.entry(),
                counted,
                LateBallot.addLateChoices(
                    counted,
                    epoch.snapshot(),
                    (Entry.Decision) receipt.entry().content(),
                    lateBallots,
                    number -> archive.findEpoch(number).orElseThrow())),
            receipt,
            null,
            lateBallots));
  }

  private Optional<OpenBatch> findOpenBatch(LedgerState state, Digest proposalId) {
    Optional<OpenProposal> open = state.findOpenProposal(proposalId);
    if (open.isEmpty() && state.ledgerSize() > archive.getLedgerSize()) {
      throw new HistoryUnavailableException("this node is catching up");
    }
    return open.map(
        found -> {
          Batch batch = found.batch().orElseThrow(OpenProposalRoutes::createEpochChangeError);
          return new OpenBatch(
              state.epoch(), batch.openingHeader(), batch.proposals(), found.position());
        });
  }

  private TallyResponse createOpenTally(OpenBatch batch, long knownEpoch) {
    int position = batch.position();
    OpenBallots ballots =
        new OpenBallots(
            batch.proposals().get(position),
            batch.header(),
            position,
            new MerkleTree(Lists.transform(batch.proposals(), SignedProposal::id))
                .proveInclusion(position),
            archive.readBallots(batch.header(), batch.epoch().number(), position),
            LedgerRoutes.readTransitions(archive, knownEpoch, batch.epoch().number()));
    return new TallyResponse(ballots.toTally(batch.epoch()), null, ballots, List.of());
  }
}
