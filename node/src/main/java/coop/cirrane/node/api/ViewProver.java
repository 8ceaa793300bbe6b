package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.reads.AnswerSource;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.values.ValueAnswer;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueProof;
import coop.cirrane.core.values.ValueQuery;
import coop.cirrane.core.values.ValueVerifier;
import coop.cirrane.core.values.VersionEntry;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.EntryPage;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.values.EntrySource;
import coop.cirrane.ledger.values.ValueView;
import java.util.List;
import java.util.OptionalLong;

/** Proves and answers queries under the head of one view, which must stay open. */
record ViewProver(LedgerArchive archive, ValueView view) implements AnswerSource {
  /** {@code beforeIndex} bounds the search for the version below a {@code before_version}. */
  ValueProof proveQuery(ValueQuery requested, OptionalLong beforeIndex) {
    long headTimeMs = getHeader().timestampMs();
    ValueQuery query = requested.dropTimeBefore(headTimeMs);
    EntrySource entries =
        new Entries(Math.min(beforeIndex.orElse(Long.MAX_VALUE), getHeader().ledgerSize()));
    try {
      return new ValueProof(
          query, view.prover().proveQuery(query, headTimeMs, entries), view.head(), List.of());
    } catch (IllegalArgumentException e) {
      // The previous page can be from a server with a later head.
      if (beforeIndex.isPresent() && beforeIndex.getAsLong() >= getHeader().ledgerSize()) {
        throw new HistoryUnavailableException(
            "before_index %d is not under this head of ledger_size %d, so %s"
                .formatted(beforeIndex.getAsLong(), getHeader().ledgerSize(), e.getMessage()));
      }
      throw e;
    }
  }

  private final class Entries implements EntrySource {
    /** The entry that was proved last, or the bound of the first search. */
    private long endIndex;

    Entries(long endIndex) {
      this.endIndex = endIndex;
    }

    @Override
    public VersionEntry proveEntry(long ledgerIndex) {
      endIndex = ledgerIndex;
      EntryDetails details = archive.readEntryDetails(ledgerIndex, 1).getFirst();
      return new VersionEntry(
          details.entry(),
          details.proposal().orElseThrow().proposal(),
          archive.proveInclusion(ledgerIndex, getHeader().ledgerSize()));
    }

    @Override
    public long getLedgerIndex(ValueKey key, long version) {
      EntryFilter filter = EntryFilter.forKeyHistory(key.type(), key.key());
      List<EntryDetails> found = List.of();
      for (OptionalLong nextIndex = OptionalLong.of(endIndex);
          found.isEmpty() && nextIndex.isPresent(); ) {
        EntryPage page = archive.listLastEntries(filter, 0, nextIndex.getAsLong(), 1);
        found = page.entries();
        nextIndex = page.nextIndex();
      }
      checkArgument(
          !found.isEmpty()
              && found.getLast().toKeyValue(key.type(), key.key()).version() == version,
          "version %s is not the key's last one before the ledger index %s",
          version,
          endIndex);
      return found.getLast().entry().index();
    }
  }

  @Override
  public BlockHeader getHeader() {
    return view.head().header();
  }

  @Override
  public ValueAnswer fetchAnswer(ValueQuery query) {
    return fetchLaterAnswer(query, OptionalLong.empty());
  }

  @Override
  public ValueAnswer fetchLaterAnswer(ValueQuery query, OptionalLong beforeIndex) {
    return deriveAnswer(proveQuery(query, beforeIndex));
  }

  /** Throws an exception that a route reports as status 503, if the map cannot prove it yet. */
  ValueAnswer deriveAnswer(ValueProof proof) {
    try {
      return ValueVerifier.verifyAnswer(getHeader(), proof.query(), proof.witness());
    } catch (VerificationException e) {
      throw new ApiException(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }

  @Override
  public Epoch getEpoch(long number) {
    return new GovernedSettings(archive, number).getEpoch(number);
  }

  @Override
  public BlockHeader getClosingHeader(long epochNumber) {
    return new GovernedSettings(archive, epochNumber).getClosingHeader(epochNumber);
  }
}
