package coop.cirrane.consensus.ballot;

import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.PackedBatch;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/** This node's choices on one batch. It lives as long as the batch, across epochs. */
final class OwnBatch {
  /** Newest first, so that a backlog never delays a new batch. */
  static final Comparator<OwnBatch> NEWEST_FIRST =
      Comparator.<OwnBatch, EpochView>comparing(own -> own.header.epochView())
          .reversed()
          .thenComparing(own -> own.openingHash);

  static final Comparator<OwnBatch> EARLIEST_DEADLINE_FIRST =
      Comparator.<OwnBatch>comparingLong(own -> own.firstDeadlineMs).thenComparing(NEWEST_FIRST);

  final BlockHeader header;
  final Digest openingHash;
  final PackedBatch proposals;
  final boolean hasExtraWork;

  /** The delivered and the dissenting choices that no final block holds yet, by position. */
  final Map<Integer, DeferredChoice> unrecordedChoices = new LinkedHashMap<>();

  /** What the node would choose where nothing binds it: delivered and carried choices. */
  ChoiceVector offered;

  /** The choices that bind the node in {@link #epoch}. */
  ChoiceVector chosen;

  /** Those of them that this process has passed to the signer, or need no signature. */
  ChoiceVector signed;

  /**
   * The choices that this process has seen recorded in this epoch, or in the one that decided them.
   */
  ChoiceVector recorded;

  /** The choices that this process has seen recorded in any epoch. */
  ChoiceVector everRecorded;

  /** The choices of an earlier process that need a late record if they miss the batch. */
  ChoiceVector inherited;

  long epoch;

  /** When this node executed the opening block, while that is not final. */
  long openedMs;

  /** {@link Batch#getFirstDeadlineMs} when it was queued, or that of its postponed choices. */
  long firstDeadlineMs;

  boolean isPolicyAsked;
  boolean hasDeferredChoices;

  /** Whether its deadline put the batch ahead of the rest of this epoch's backlog. */
  boolean isUrgent;

  /** Whether the wall clock was past the deadline of an offer. */
  boolean hasOverdueOffers;

  /** Whether the journal has been told of the batch in this epoch. */
  boolean isReserved;

  OwnBatch(Batch batch, long epoch) {
    header = batch.openingHeader();
    openingHash = batch.openingHash();
    offered = ChoiceVector.createBlank(batch.size());
    chosen = offered;
    signed = offered;
    recorded = offered;
    everRecorded = offered;
    inherited = offered;
    proposals = batch.packed();
    hasExtraWork = batch.hasExtraWork();
    this.epoch = epoch;
  }

  /** Turns the choices of an earlier epoch into offers, which the node signs again. */
  void enterEpoch(long newEpoch) {
    if (epoch != newEpoch) {
      epoch = newEpoch;
      offered = chosen.fillBlanks(offered);
      chosen = ChoiceVector.createBlank(header.batchSize());
      signed = chosen;
      recorded = isPolicyAsked ? recorded : chosen;
      isPolicyAsked = false;
      isReserved = false;
      isUrgent = false;
    }
  }

  EpochView getOpeningView() {
    return header.getOpeningView(epoch);
  }
}
