/*
 * The signing rules of one epoch: pipelined notarize, range nullify and finalize.
 *
 * The model visits views in ascending order and chooses all votes of a view before the next. A
 * rule needs only certificates of its own or earlier views, so every asynchronous execution can be
 * sorted this way. The state holds no view number and any view may end its window, so the search
 * covers any number of windows of any length. Every leader is Byzantine and proposes two blocks.
 *
 * -DEPOCH and -DREJOIN add the rules and assertions of the included files.
 */

#include "common.pml"

declare_property(no_fork);

/* A block is abstracted to the following properties, which its descendants inherit. */
#define HAS_NONCE 1     /* It or an ancestor holds the rejoin nonce. */
#define BOUNDARY_BITS 6 /* Which boundary block it is or repeats: 2 or 4, or 0 for none. */
#define CONFLICTS 8     /* It does not descend from the highest finalized block. */

#define BLOCK_COUNT 2
#define CERTIFIED_PARENT 2 /* A parent_index: the parent comes from certified_parents. */

typedef View {
  byte block[BLOCK_COUNT];
  byte notarize_signers[BLOCK_COUNT];
}

View current;
View previous;
byte parent_index[BLOCK_COUNT];

/* Property values of the notarized blocks after which nullifications cover every view. */
int certified_parents = 1;
#ifdef FAULT_NULLIFICATION_COVERS_WHOLE_WINDOW
int window_start_parents = 1;
#endif

bool is_window_start = true;
bool is_view_entered;
bool is_view_nullified;    /* A nullification names the current view. */
bool is_window_nullified;  /* A nullification of this window covers the current view. */
byte window_nullify_signers;
byte signers;
byte node;
byte index;

#define is_notarized(view, block_index) is_quorum(view.notarize_signers[block_index])
#define has_notarization(view) (is_notarized(view, 0) || is_notarized(view, 1))

#ifdef FAULT_PIPELINE_ON_ANY_PARENT
#define has_signed_parent(block_index) \
  has_member(previous.notarize_signers[0] | previous.notarize_signers[1], node)
#else
#define has_signed_parent(block_index) \
  has_member(previous.notarize_signers[parent_index[block_index]], node)
#endif

#ifdef FAULT_PIPELINE_ACROSS_WINDOWS
#define may_extend_previous_view true
#else
#define may_extend_previous_view (!is_window_start)
#endif

#define may_notarize(block_index) \
  (parent_index[block_index] == CERTIFIED_PARENT || \
   is_notarized(previous, parent_index[block_index]) || has_signed_parent(block_index))

/*
 * A node enters a window only by a certificate that ends the previous window. It may then nullify
 * any view of that window.
 */
#define can_enter_view (!is_window_start || certified_parents != 0)

#include "epoch.pml"
#include "rejoin.pml"

/* Chooses any quorum or no node: fewer nullify votes would only restrict their signers. */
inline choose_nullify_signers() {
  if
  :: is_view_entered ->
    select(signers : 0 .. 15);
    signers = (is_quorum(signers) -> signers : 0)
  :: else -> signers = 0
  fi
}

inline propose_blocks() {
  is_view_entered = can_enter_view;
  enter_rejoin_view();
  for (index : 0 .. BLOCK_COUNT - 1) {
    if
    :: is_window_start && certified_parents != 0 ->
      parent_index[index] = CERTIFIED_PARENT;
      do
      :: has_member(certified_parents, current.block[index]) -> break
      :: certified_parents >> (current.block[index] + 1) != 0 -> current.block[index]++
      od
    :: may_extend_previous_view -> parent_index[index] = 0; current.block[index] = previous.block[0]
    :: may_extend_previous_view -> parent_index[index] = 1; current.block[index] = previous.block[1]
    fi;
    choose_nonce(current.block[index]);
    choose_boundary(current.block[index])
  }
}

/* A notarize vote disables no step but a second one, so every node that may sign one does. */
inline sign_notarize_votes() {
  for (node : 0 .. HONEST_COUNT - 1) {
    if
    :: may_notarize(0) -> add_member(current.notarize_signers[0], node)
    :: may_notarize(1) -> add_member(current.notarize_signers[1], node)
#ifdef FAULT_NOTARIZE_TWICE
    :: may_notarize(0) && may_notarize(1) ->
      add_member(current.notarize_signers[0], node);
      add_member(current.notarize_signers[1], node)
#endif
    :: else
    fi
  }
}

inline sign_nullify_votes() {
  choose_nullify_signers();
  is_view_nullified = signers != 0;
  check_votes_before_journal_loss();
  is_window_nullified = is_window_nullified || is_view_nullified;
  is_view_entered = false;
  is_view_nullified = false;
#if defined(FAULT_NULLIFY_CONFLICTS_ONLY_IN_ITS_VIEW)
  window_nullify_signers = signers
#elif !defined(FAULT_FINALIZE_AFTER_NULLIFY)
  window_nullify_signers = window_nullify_signers | signers
#endif
}

inline update_certified_parents() {
#ifndef FAULT_SKIP_VIEW_WITHOUT_NULLIFICATION
  certified_parents = (is_window_nullified -> certified_parents : 0);
#endif
#ifdef FAULT_NULLIFICATION_COVERS_WHOLE_WINDOW
  certified_parents = certified_parents | (is_window_nullified -> window_start_parents : 0);
#endif
  skip
}

/* Marks every property value in `set` as CONFLICTS. */
#define mark_conflicting(set) set = ((set | (set >> CONFLICTS)) & 255) << CONFLICTS

inline finalize_block(block_index) {
  check_property(no_fork, !(current.block[block_index] & CONFLICTS));
  close_epoch(current.block[block_index]);
  complete_rejoin(current.block[block_index]);
  current.block[1 - block_index] = current.block[1 - block_index] | CONFLICTS;
#ifdef FAULT_NULLIFICATION_COVERS_WHOLE_WINDOW
  mark_conflicting(window_start_parents);
#endif
  mark_conflicting(certified_parents)
}

inline sign_finalize_votes() {
  for (index : 0 .. BLOCK_COUNT - 1) {
    if
    :: is_notarized(current, index) ->
      check_rejoin_is_highest(current.block[index]);
#ifdef FAULT_EPOCH_CLOSES_ON_NOTARIZATION
      close_epoch(current.block[index]);
#endif
      if
      :: signers = ALL_HONEST_NODES & ~window_nullify_signers
      :: signers = 0
      fi;
      if
      :: is_quorum(signers) -> finalize_block(index)
      :: else
      fi
    :: else
    fi
  }
}

inline advance_view() {
  for (index : 0 .. BLOCK_COUNT - 1) {
    if
    :: is_notarized(current, index) -> add_member(certified_parents, current.block[index])
    :: else
    fi;
    previous.block[index] = current.block[index];
    previous.notarize_signers[index] = current.notarize_signers[index];
    current.block[index] = 0;
    current.notarize_signers[index] = 0
  }
  if
  :: is_window_start = false
  :: is_window_start = true;
    is_window_nullified = false;
    window_nullify_signers = 0;
#ifdef FAULT_NULLIFICATION_COVERS_WHOLE_WINDOW
    window_start_parents = certified_parents;
#endif
    start_rejoin_window()
  fi
}

/* Clears values that no later step reads, so that equivalent states are stored once. */
inline clear_temporaries() {
  node = 0;
  index = 0;
  signers = 0
}

inline clear_previous_view() {
  for (index : 0 .. BLOCK_COUNT - 1) {
    previous.block[index] = 0;
    previous.notarize_signers[index] = 0;
    parent_index[index] = 0
  }
}

active proctype run_epoch() {
  do
  :: atomic { propose_blocks(); clear_temporaries() }
    atomic { sign_notarize_votes(); clear_previous_view(); clear_temporaries() }
    atomic { sign_nullify_votes(); update_certified_parents(); clear_temporaries() }
    atomic { sign_finalize_votes(); clear_temporaries() }
    atomic { advance_view(); clear_temporaries() }
  od
}
