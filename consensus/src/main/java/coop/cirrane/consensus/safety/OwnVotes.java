package coop.cirrane.consensus.safety;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The votes that this node has decided to sign in one epoch. {@link VotingRules} reads them. The
 * signer checks each vote again, against its journal.
 */
public final class OwnVotes {
  private final NavigableMap<Long, Digest> notarizedHashesByView = new TreeMap<>();
  private final NavigableSet<Long> nullifyViews = new TreeSet<>();
  private long firstSignableView = Long.MAX_VALUE;
  private long lastFinalizeView = Views.BASE_VIEW;

  /** Allows votes from {@code firstView} on. Until then, the rules allow none. */
  public void enable(long firstView) {
    firstSignableView = firstView;
  }

  /** Allows no further vote until {@link #enable}. */
  public void disable() {
    firstSignableView = Long.MAX_VALUE;
  }

  public boolean isSignable(long view) {
    return view >= firstSignableView;
  }

  public void add(Statement statement) {
    switch (statement.kind()) {
      case NOTARIZE -> {
        Digest earlier = notarizedHashesByView.putIfAbsent(statement.view(), statement.blockHash());
        checkState(
            earlier == null || earlier.equals(statement.blockHash()),
            "%s follows a notarize vote for %s",
            statement,
            earlier);
      }
      case FINALIZE -> lastFinalizeView = Math.max(lastFinalizeView, statement.view());
      case NULLIFY -> nullifyViews.add(statement.view());
      case PROPOSE -> {}
    }
  }

  /** Returns the block that this node has voted to notarize at {@code view}. */
  public Optional<Digest> findNotarizedHash(long view) {
    return Optional.ofNullable(notarizedHashesByView.get(view));
  }

  /** Returns whether a nullify vote of this node covers {@code view}. */
  public boolean hasNullified(long view) {
    Long nullifyView = nullifyViews.floor(view);
    return nullifyView != null && Views.getWindow(nullifyView) == Views.getWindow(view);
  }

  public long getLastFinalizeView() {
    return lastFinalizeView;
  }

  /** Forgets the votes below {@code committedView}, on which no rule depends. */
  public void prune(long committedView) {
    notarizedHashesByView.headMap(committedView).clear();
    nullifyViews.headSet(Views.getFirstView(Views.getWindow(committedView))).clear();
  }
}
