package coop.cirrane.consensus.casting;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.merkle.MerkleNodeSource;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.engine.EngineState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shows the ballot signer the chain, which it verifies for itself. Requests keep their order, so
 * this class tracks what it has sent and waits for no result. Each head repairs a lost header.
 */
final class SignerChain {
  /** The signer keeps four times as many final blocks. */
  private static final int CACHED_BLOCK_COUNT = 1_024;

  private static final int MAX_EPOCHS_PER_STEP = 64;

  private final ReplicaContext replica;

  /** The headers that were sent since the head. */
  private final Set<Digest> addedHashes = new HashSet<>();

  /** The signer's epoch, or -1 before its status is known. */
  private long epochNumber = -1;

  private boolean isStatusRequested;
  private @Nullable BlockHeader head;

  SignerChain(ReplicaContext replica) {
    this.replica = replica;
  }

  /** Forgets what was sent, because the signer may have restarted. */
  void reset() {
    epochNumber = -1;
    head = null;
    addedHashes.clear();
  }

  /** Moves the signer toward the ledger's epoch, and returns whether it has got there. */
  boolean advanceEpoch() {
    if (epochNumber < 0) {
      if (!isStatusRequested) {
        isStatusRequested = true;
        replica.host().signBallot(new BallotRequest.GetStatus(), this::onFirstStatus);
      }
      return false;
    }
    long ledgerEpochNumber = replica.getFinalizedState().epoch().number();
    closeEpochsBefore(Math.min(ledgerEpochNumber, epochNumber + MAX_EPOCHS_PER_STEP));
    return epochNumber >= ledgerEpochNumber;
  }

  private void onFirstStatus(BallotResult result) {
    isStatusRequested = false;
    if (result instanceof BallotResult.Status status) {
      epochNumber = status.epoch();
    }
  }

  private void closeEpochsBefore(long endNumber) {
    Ledger ledger = replica.ledger();
    for (; epochNumber < endNumber; epochNumber++) {
      List<SnapshotChange> changes =
          SnapshotChange.computeDifference(
              ledger.findEpoch(epochNumber).orElseThrow().snapshot(),
              ledger.findEpoch(epochNumber + 1).orElseThrow().snapshot());
      sendRequest(
          new BallotRequest.CloseEpoch(
              new EpochTransition(ledger.findClosingHead(epochNumber).orElseThrow(), changes)));
    }
  }

  /** Sends the ledger's latest head, if it is new. Requires that {@link #advanceEpoch} held. */
  void advanceHead() {
    Head latest = replica.ledger().findLatestHead().orElseThrow();
    BlockHeader header = latest.header();
    if (header.height() <= getHeadHeight()) {
      return;
    }
    head = header;
    addedHashes.clear();
    closeEpochsBefore(header.epoch());
    sendRequest(new BallotRequest.Finalize(latest, listPeaks()));
    closeEpochsBefore(header.epoch() + (header.closesEpoch() ? 1 : 0));
    replica.host().signBallot(new BallotRequest.GetStatus(), this::resolveOpenings);
  }

  private List<Digest> listPeaks() {
    long size = getHeaderCount();
    List<Digest> peaks = new ArrayList<>();
    for (long bits = size; bits != 0; bits &= bits - 1) {
      int level = Long.numberOfTrailingZeros(bits);
      peaks.add(getHeaderLog().getNode(level, (size >>> level) - 1));
    }
    return peaks.reversed();
  }

  /** Tells the signer which of the openings in its journal became final while it saw no header. */
  private void resolveOpenings(BallotResult result) {
    if (head != null && result instanceof BallotResult.Status status) {
      try {
        for (long height : status.unresolvedHeights().reversed()) {
          replica.ledger().findBlock(height).ifPresent(block -> proveHeader(block.header()));
        }
      } catch (HistoryUnavailableException e) {
        // provePage resolves each opening that a choice needs, without its block.
      }
    }
  }

  /** Makes a child of the head, or of an added header, usable as an anchor. */
  void addHeader(Block block) {
    if (head != null && !replica.host().isSignerBacklogged() && addedHashes.add(block.hash())) {
      sendRequest(new BallotRequest.AddHeader(block.header()));
    }
  }

  /** Like {@link #provePage}, if the signer may have forgotten the opening. */
  void provePageIfOld(PageChoices page) {
    if (page.opening.height() < getHeadHeight() - CACHED_BLOCK_COUNT) {
      provePage(page);
    }
  }

  /** Lets the signer find its choices on the page, and anchor a record at its opening. */
  void provePage(PageChoices page) {
    if (page.opening.extension().isEmpty()) {
      sendRequest(
          new BallotRequest.ImportChoices(
              page.opening, page.firstNumber, page.logIndex, proveLeaf(page.logIndex)));
    } else if (page.isFinal) {
      proveHeader(page.opening);
    }
  }

  void proveHeader(BlockHeader header) {
    if (header.height() < getHeadHeight()) {
      sendRequest(
          new BallotRequest.AddFinalHeader(
              header, proveLeaf(header.extension().orElseThrow().headerCount())));
    }
  }

  private List<Digest> proveLeaf(long leafIndex) {
    return getHeaderLog().proveInclusion(leafIndex, getHeaderCount());
  }

  boolean hasHead() {
    return head != null;
  }

  private long getHeadHeight() {
    return head == null ? 0 : head.height();
  }

  private long getHeaderCount() {
    return requireNonNull(head).extension().orElseThrow().headerCount();
  }

  private MerkleNodeSource getHeaderLog() {
    return ((EngineState) replica.getFinalizedState()).getHeaderLog();
  }

  /** A refusal shows in the result of the request that depends on this one. */
  private void sendRequest(BallotRequest request) {
    replica.host().signBallot(request, _ -> {});
  }
}
