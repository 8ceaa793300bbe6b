/*
 * Rejoin after a lost journal, included by ordering.pml.
 *
 * The nonce is drawn after the loss, so a block that holds it and all certificates that depend on
 * that block are newer than the loss. Every other certificate is assumed to be older, and the node
 * is assumed to have signed everything that those certificates allow. If all of that is below the
 * first window in which the node signs again, it is equivalent to a slow node that lost nothing.
 */

#ifdef REJOIN

declare_property(lost_votes_precede_rejoin);

bool is_rejoined;             /* A finalization covers the nonce. */
bool is_signing_resumed;      /* The current window is at or above the node's floor. */
bool is_old_window = true;    /* The node may have signed in this window before the loss. */
bool is_old_view;             /* The node may have entered this view before the loss. */
bool is_old_nullification;    /* This window may have been nullified before the loss. */
bool is_old_epoch_change;     /* The node may have entered the next epoch before the loss. */

#define is_old_notarization(block_index) \
  (is_notarized(previous, block_index) && !(previous.block[block_index] & HAS_NONCE))
#define has_old_notarization (is_old_notarization(0) || is_old_notarization(1))
#define is_old_notarize_vote(block_index) \
  (current.notarize_signers[block_index] != 0 && !(current.block[block_index] & HAS_NONCE))

inline choose_nonce(properties) {
  if
#ifdef FAULT_REJOIN_IN_BOUNDARY_DESCENDANT
  :: true ->
#else
  :: !(properties & BOUNDARY_BITS) ->
#endif
    properties = properties | HAS_NONCE
  :: true
  fi
}

inline enter_rejoin_view() {
  is_old_view = (is_window_start -> is_old_window : has_old_notarization)
}

inline check_votes_before_journal_loss() {
  is_old_window = is_old_window || is_old_notarize_vote(0) || is_old_notarize_vote(1);
  check_property(lost_votes_precede_rejoin, !(is_signing_resumed && is_old_window));
  is_old_nullification = is_old_nullification ||
    ((is_view_nullified || is_window_nullified) && is_old_view);
  is_old_view = false
}

inline complete_rejoin(properties) {
  is_old_epoch_change = is_old_epoch_change ||
    ((properties & BOUNDARY_BITS) && !(properties & HAS_NONCE));
#ifdef FAULT_REJOIN_REUSES_NONCE
  is_rejoined = true;
#else
  is_rejoined = is_rejoined || (properties & HAS_NONCE);
#endif
#ifdef FAULT_SIGN_IN_REJOIN_WINDOW
  is_signing_resumed = is_rejoined;
#endif
  check_property(lost_votes_precede_rejoin, !(is_rejoined && is_old_epoch_change))
}

/*
 * The next leader may propose on the last block of its current window. So a node proposes in a window
 * only if it cannot have been in the previous one before the loss.
 */
#ifdef FAULT_PROPOSE_IN_FIRST_SIGNING_WINDOW
#define may_propose_in_next_window is_rejoined
#else
#define may_propose_in_next_window is_signing_resumed
#endif

inline start_rejoin_window() {
  check_property(lost_votes_precede_rejoin, !(may_propose_in_next_window && is_old_window));
#ifdef FAULT_NULLIFY_BEFORE_ENTERING_WINDOW
  is_old_window = is_old_window || is_old_nullification || has_old_notarization;
#else
  is_old_window = is_old_nullification || has_old_notarization;
#endif
  is_old_nullification = false;
  is_signing_resumed = is_rejoined
}

/*
 * The rejoin's finalization is above every lost notarization, and so above every lost finalize vote.
 * The node may therefore answer barriers, and nullify the later views of the rejoin's own window.
 */
inline check_rejoin_is_highest(properties) {
  check_property(lost_votes_precede_rejoin, !is_rejoined || (properties & HAS_NONCE))
}

#else
#define choose_nonce(properties) skip
#define enter_rejoin_view() skip
#define check_votes_before_journal_loss() skip
#define complete_rejoin(properties) skip
#define start_rejoin_window() skip
#define check_rejoin_is_highest(properties) skip
#endif
