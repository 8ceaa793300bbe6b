package coop.cirrane.node.api;

import com.google.common.collect.Lists;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.DryRunResult;
import coop.cirrane.core.api.OpenBallots;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.api.TallyResponse;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.MemberSignature;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.BallotColumn;
import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.core.receipt.LegacyReceipt;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.OpenBatch;
import coop.cirrane.ledger.OpenPosition;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.governance.GovernedValues;
import coop.cirrane.ledger.governance.PendingChanges;
import coop.cirrane.ledger.table.KeyValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The routes that show proposals before their outcome: dry run, tally and the open list. */
final class OpenProposalRoutes {
  private static final MemberSignature NO_SIGNATURE =
      new MemberSignature(
          0, 1, List.of(), Ed25519Signature.fromBytes(new byte[Ed25519Signature.LENGTH]));

  private final LedgerArchive archive;
  private final ReplicaGateway gateway;
  private final FilterValidator filters;

  OpenProposalRoutes(LedgerArchive archive, ReplicaGateway gateway, FilterValidator filters) {
    this.filters = filters;
    this.archive = archive;
    this.gateway = gateway;
  }

  void register(Router router) {
    router.addPublicRoute("POST", "/v1/proposals/dry-run", this::previewProposal);
    router.addPublicRoute(
        "GET",
        "/v1/proposals/open",
        this::listOpenProposals,
        "from",
        "limit",
        "member_id",
        "type",
        "key",
        "before",
        "cursors",
        "key_contains",
        "id_prefix");
    router.addPublicRoute(
        "GET", "/v1/proposals/{proposal_id}/tally", this::getTally, "known_epoch");
  }

  /** What a dry run needs of the finalized state. */
  private record PreviewState(Epoch epoch, PendingChanges pendingChanges) {}

  private ApiResponse previewProposal(ApiRequest request) throws InterruptedException {
    SignedProposal unsigned = new SignedProposal(request.parseBody(Proposal.class), NO_SIGNATURE);
    gateway.awaitBarrier();
    long nowMs = gateway.readPresentTime().requireTimeMs("the deadline is valid");
    PreviewState preview = gateway.readState(state -> checkProposal(state, unsigned, nowMs));
    // Reading the keys and checking new nodes' keys is too slow for the replica thread.
    return gateway.runQuery(
        request, () -> ApiResponse.createJson(forecastEffect(preview, unsigned.proposal())));
  }

  private static PreviewState checkProposal(
      LedgerState state, SignedProposal unsigned, long nowMs) {
    state
        .checkProposal(unsigned, nowMs)
        .ifPresent(
            rejection -> {
              throw new ApiException(ApiErrors.fromRejection(rejection));
            });
    return new PreviewState(state.epoch(), state.copyPendingChanges());
  }

  private DryRunResult forecastEffect(PreviewState preview, Proposal proposal) {
    List<KeyChange> changes = proposal.changes();
    List<DryRunResult.Key> keys = new ArrayList<>();
    Snapshot snapshot = preview.pendingChanges.getSnapshot();
    long valueLength = 0;
    for (KeyChange change : changes) {
      Optional<KeyValue> current =
          GovernedValues.findCurrent(
              snapshot,
              change.type(),
              change.key(),
              archive.findLatestValue(change.type(), change.key()));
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

  private ApiResponse listOpenProposals(ApiRequest request) throws InterruptedException {
    OpenProposalSearch search = new OpenProposalSearch(request);
    filters.checkNames(request);
    gateway.awaitBarrier();
    List<OpenBatch> batches = gateway.readState(search::listBatches);
    return gateway.runQuery(request, () -> ApiResponse.createJson(search.readPage(batches)));
  }

  /** Where a proposal is open at {@code height}, in the epoch that counts its ballots. */
  record OpenLocation(Epoch epoch, OpenBatch batch, int position, long height) {}

  private ApiResponse getTally(ApiRequest request) throws InterruptedException {
    Digest proposalId = request.getDigest("proposal_id");
    long knownEpoch = request.getKnownEpoch();
    gateway.awaitBarrier();
    Optional<OpenLocation> open = gateway.readState(state -> findOpenLocation(state, proposalId));
    return gateway.runQuery(
        request,
        () ->
            request.createProofResponse(
                open.isPresent()
                    ? createOpenTally(open.get(), knownEpoch)
                    : createFinalTally(proposalId, knownEpoch)));
  }

  private TallyResponse createFinalTally(Digest proposalId, long knownEpoch) {
    long ledgerIndex =
        archive
            .findDecisionIndex(proposalId)
            .orElseThrow(
                () ->
                    ProposalRoutes.createAbsenceError(
                        archive, "proposal " + proposalId + " is not open and has no outcome"));
    // The receipt comes last, so that its transitions reach the epoch of every late ballot.
    List<LateBallot> lateBallots = archive.readLateBallots(ledgerIndex);
    LegacyReceipt receipt =
        archive.createLegacyReceipt(
            ledgerIndex, archive.findLatestHead().orElseThrow(), knownEpoch);
    Epoch epoch = archive.findEpoch(receipt.entry().epoch()).orElseThrow();
    ChoiceVector counted =
        BallotColumn.count(
                epoch.snapshot(), receipt.ballots(), (Entry.Decision) receipt.entry().content())
            .choicesByNode();
    return new TallyResponse(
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
        lateBallots);
  }

  Optional<OpenLocation> findOpenLocation(LedgerState state, Digest proposalId) {
    Optional<OpenPosition> open = state.findOpenPosition(proposalId);
    if (open.isEmpty() && state.ledgerSize() > archive.getLedgerSize()) {
      throw new HistoryUnavailableException("this node is catching up");
    }
    return open.map(
        found ->
            new OpenLocation(
                state.epoch(),
                state.listOpenBatches(found.openingHeight(), false, 1).getFirst(),
                found.position(),
                state.height()));
  }

  TallyResponse createOpenTally(OpenLocation location, long knownEpoch) {
    int position = location.position();
    long epochNumber = location.epoch().number();
    BlockHeader header = location.batch().openingHeader();
    List<SignedProposal> proposals = OpenProposalSearch.readProposals(location.batch());
    OpenBallots ballots =
        new OpenBallots(
            proposals.get(position),
            header,
            position,
            new MerkleTree(Lists.transform(proposals, SignedProposal::id)).proveInclusion(position),
            archive.readBallots(header, epochNumber, position, location.height()),
            LedgerRoutes.readTransitions(archive, knownEpoch, epochNumber));
    return new TallyResponse(ballots.toTally(location.epoch()), null, ballots, List.of());
  }
}
