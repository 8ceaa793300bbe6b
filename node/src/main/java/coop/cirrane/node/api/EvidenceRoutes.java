package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.EvidencePreview;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.RecordEvidence;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.offense.RecordComparator;
import coop.cirrane.node.runtime.ForkReport;
import java.util.List;

/** The routes that build and prove evidence. */
record EvidenceRoutes(LedgerAccess node, LedgerGateway gateway) {
  void register(Router router) {
    router.addPublicRoute("POST", "/v1/evidence/preview", this::previewEvidence);
    router.addPublicRoute(
        "GET", "/v1/evidence/{ledger_index}/proof", this::getProof, "known_epoch");
    router.addPublicRoute(
        "GET", "/v1/epochs/{epoch}/nullifications/{view}", this::getNullification);
  }

  private ApiResponse getProof(ApiRequest request) throws InterruptedException {
    long ledgerIndex = request.getInteger("ledger_index", 0, Limits.MAX_JSON_INTEGER);
    long knownEpoch = request.getKnownEpoch();
    if (ledgerIndex >= node.archive().getLedgerSize()) {
      gateway.awaitBarrier();
    }
    return gateway.runQuery(
        request,
        () -> {
          Head head =
              node.archive()
                  .findLatestHead()
                  .filter(found -> ledgerIndex < found.header().ledgerSize())
                  .orElseThrow(
                      () ->
                          new ApiException(
                              ErrorCode.NOT_FOUND, "the ledger has no entry " + ledgerIndex));
          return request.createProofResponse(
              node.archive()
                  .getProofs()
                  .createConflictProof(
                      ledgerIndex, head, Math.min(knownEpoch, head.header().epoch())));
        });
  }

  /** A node has only those that it received, so its answer never proves an absence. */
  private ApiResponse getNullification(ApiRequest request) throws InterruptedException {
    long epochNumber = request.getInteger("epoch", 0, Limits.MAX_JSON_INTEGER);
    long view = request.getInteger("view", 0, Views.MAX_VIEW);
    return gateway.runQuery(
        request,
        () ->
            node.ledger()
                .getVoteArchive()
                .findNullification(new EpochView(epochNumber, view))
                .filter(found -> found.view() <= view)
                .map(
                    found ->
                        ApiResponse.createJson(
                            ForkReport.Nullification.create(
                                new EpochCertificate(getEpoch(epochNumber), found))))
                .orElseThrow(
                    () ->
                        new ApiException(
                            ErrorCode.NOT_FOUND,
                            "this node holds no nullification that covers view "
                                + view
                                + " of epoch "
                                + epochNumber)));
  }

  private ApiResponse previewEvidence(ApiRequest request) throws InterruptedException {
    EvidencePreview.Request body = request.parseBody(EvidencePreview.Request.class);
    gateway.awaitBarrier();
    Evidence evidence =
        body.evidence() != null
            ? prepareEvidence(body.evidence())
            : prepareEvidence(
                gateway.runQuery(
                    request,
                    () ->
                        createEvidence(
                            requireNonNull(body.nodeId()),
                            requireNonNull(body.first()),
                            requireNonNull(body.second()))));
    return ApiResponse.createJson(
        new EvidencePreview(
            evidence,
            gateway.readState(
                state -> state instanceof EngineState engine && engine.isBlameless(evidence))));
  }

  /** Verifies the signatures before it reads a block. */
  private Evidence createEvidence(String nodeId, EpochRecord first, EpochRecord second) {
    Epoch epoch = getEpoch(Math.max(first.epoch(), second.epoch()));
    int nodeIndex = epoch.snapshot().indexOf(nodeId);
    checkArgument(nodeIndex >= 0, "epoch %s has no node %s", epoch.number(), nodeId);
    int voterNumber = epoch.snapshot().getVoterNumber(nodeIndex);
    for (EpochRecord signed : List.of(first, second)) {
      if (!RecordEvidence.isSignedBy(
          node.scheme(), signed, voterNumber, node.archive()::findEpoch)) {
        throw new ApiException(
            ErrorCode.INVALID_SIGNATURE,
            "a record has no valid signature of " + nodeId + " in epoch " + signed.epoch());
      }
    }
    checkArgument(
        first.record().choices().findConflict(second.record().choices()).isPresent(),
        "the two records have no proposal number with different choices");
    if (!(node.ledger().getFinalizedState() instanceof EngineState state)) {
      throw new ApiException(ErrorCode.UNAVAILABLE, "the ledger awaits its upgrade");
    }
    String refusal = "the two records have different anchors, of which this chain lacks one";
    checkArgument(
        first.record().anchor().equals(second.record().anchor())
            || Math.max(first.record().anchor().height(), second.record().anchor().height())
                <= state.height(),
        refusal);
    return new RecordComparator(node.ledger(), state.getHeaderLog(), epoch, voterNumber)
        .createEvidence(first, second)
        .orElseThrow(() -> new IllegalArgumentException(refusal));
  }

  /** Returns verified evidence as a block of the current epoch can hold it. */
  Evidence prepareEvidence(Evidence evidence) {
    Epoch epoch = getEpoch(evidence.epoch());
    boolean isValid =
        switch (evidence) {
          case Evidence.OfClaims claims -> claims.verify(node.scheme(), epoch);
          case Evidence.OfRecords pair ->
              RecordEvidence.verify(node.scheme(), pair, node.archive()::findEpoch);
          case Evidence.OfChoices _ ->
              throw new IllegalArgumentException(
                  "only a block of rules version 3 can hold two choices of different epochs or forms");
          case Evidence.OfContradiction _ ->
              throw new IllegalArgumentException(
                  "one record is no evidence; pass it and the record that it contradicts to /v1/evidence/preview");
        };
    if (!isValid) {
      throw new ApiException(
          ErrorCode.INVALID_SIGNATURE,
          "a signature of the evidence is invalid in epoch " + epoch.number());
    }
    return RecordEvidence.moveToEpoch(
        evidence, epoch.snapshot(), node.ledger().getFinalizedState().epoch().snapshot());
  }

  private Epoch getEpoch(long epochNumber) {
    if (node.archive().findEpoch(epochNumber).isEmpty()) {
      gateway.awaitBarrier();
    }
    return node.archive()
        .findEpoch(epochNumber)
        .orElseThrow(() -> new IllegalArgumentException("the ledger has no epoch " + epochNumber));
  }
}
