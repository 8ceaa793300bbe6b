package coop.cirrane.node.api;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.EntryBallots;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.api.TallyResponse;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.OpenPosition;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.util.List;
import java.util.Optional;

/** The route that returns the ballots on a proposal, open or decided. */
record TallyRoute(LedgerArchive archive, LedgerGateway gateway) {
  void register(Router router) {
    router.addPublicRoute(
        "GET",
        "/v1/proposals/{proposal_id}/tally",
        this::getTally,
        "known_epoch",
        ReadPoints.PARAMETER);
  }

  private ApiResponse getTally(ApiRequest request) throws InterruptedException {
    Digest proposalId = request.getDigest("proposal_id");
    long knownEpoch = request.getKnownEpoch();
    ReadPoint point = new ReadPoints(archive, gateway).awaitPoint(request);
    Optional<OpenPosition> open = gateway.readState(state -> findOpenPosition(state, proposalId));
    return gateway.runQuery(
        request,
        () -> request.createProofResponse(createTally(proposalId, open, point, knownEpoch)));
  }

  Optional<OpenPosition> findOpenPosition(LedgerState state, Digest proposalId) {
    Optional<OpenPosition> open = state.findOpenPosition(proposalId);
    if (open.isEmpty()) {
      ReadPoints.checkServed(archive, state.ledgerSize());
    }
    return open;
  }

  /** {@code open} is the proposal's position in a state at or after {@code point}. */
  TallyResponse createTally(
      Digest proposalId, Optional<OpenPosition> open, ReadPoint point, long knownEpoch) {
    if (open.isPresent()) {
      return createOpenTally(
          proposalId, open.get().openingHeight(), open.get().position(), point, knownEpoch);
    }
    long ledgerIndex =
        archive
            .findDecisionIndexInWholeLedger(proposalId)
            .orElseThrow(() -> new ApiException(ErrorCode.NOT_FOUND, describeAbsence(proposalId)));
    Entry entry = archive.readEntries(ledgerIndex, 1).getFirst();
    Entry.Decision decision = (Entry.Decision) entry.content();
    if (ledgerIndex >= point.ledgerSize()) {
      BlockHeader opening =
          archive.getTallies().getOpeningHeader(PastBatches.getProposalNumber(decision));
      return createOpenTally(proposalId, opening.height(), decision.position(), point, knownEpoch);
    }
    return decision.count().isPresent()
        ? archive.getTallies().createFinalTally(entry, point, knownEpoch)
        : createLegacyTally(entry, point, knownEpoch);
  }

  private static String describeAbsence(Digest proposalId) {
    return "proposal " + proposalId + " is not open and has no outcome";
  }

  private TallyResponse createOpenTally(
      Digest proposalId, long openingHeight, int position, ReadPoint point, long knownEpoch) {
    if (openingHeight > point.height()) {
      throw new ApiException(ErrorCode.NOT_FOUND, describeAbsence(proposalId));
    }
    return archive.getTallies().createOpenTally(openingHeight, position, point, knownEpoch);
  }

  private TallyResponse createLegacyTally(Entry entry, ReadPoint point, long knownEpoch) {
    // The receipt comes last, so that its transitions reach the epoch of every late ballot.
    List<LateBallot> lateBallots = archive.readLateBallots(entry.index());
    Receipt receipt =
        archive.createReceipt(entry.index(), archive.findLatestHead().orElseThrow(), knownEpoch);
    EntryBallots ballots = requireNonNull(archive.readBallots(List.of(entry)).get(entry.index()));
    int nodeCount = ballots.counted().length();
    return new TallyResponse(
        Tally.create(
            archive.findEpoch(entry.epoch()).orElseThrow(),
            receipt.proposal(),
            entry,
            ChoiceVector.create(
                nodeCount,
                index -> ballots.isLate(index) ? Choice.BLANK : ballots.getChoice(index)),
            ChoiceVector.create(nodeCount, ballots::getChoice)),
        receipt,
        null,
        lateBallots,
        List.of(),
        point.height());
  }
}
