/*
 * The read barrier across an epoch change, restarts, and a lost journal or a restored ledger, with
 * every interleaving.
 *
 * ordering.pml shows that finalized blocks form one chain, so a block is only a position here: its
 * rank in (epoch, view) order. A client sees a commit as soon as its finalization can be assembled.
 * The Byzantine node answers every barrier with position 0.
 */

#include "common.pml"

declare_property(read_includes_commit);

#define BOUNDARY 2      /* Positions 1 and 2 are in the first epoch, and 2 closes it. */
#define LAST_POSITION 3 /* Position 3 is in the next epoch. */
#define NO_LOSS 255

byte notarized_position;
byte committed_position;
byte finalize_signers[LAST_POSITION + 1];

byte highest_notarized[HONEST_COUNT];
byte journaled_notarized[HONEST_COUNT];

/* One node may lose its journal, once. */
byte recovering_nodes;
byte notarized_position_at_loss = NO_LOSS;

/* Or its ledger returns to the first epoch, whose votes its surviving journal has dropped. */
byte restored_nodes;

bool is_request_received;
byte required_position; /* What clients had seen when the request arrived. */
byte reader_position;   /* The reader's highest finalized position. */
bool is_barrier_started;
bool is_barrier_in_next_epoch;
byte barrier_repliers;
byte barrier_target;

#define is_epoch_quorum(is_next_epoch, signers) \
  (is_next_epoch -> is_next_epoch_quorum(signers) : is_quorum(signers))

#ifdef FAULT_BARRIER_KEEPS_OLD_WEIGHTS
#define has_barrier_quorum is_quorum(barrier_repliers)
#else
#define has_barrier_quorum is_epoch_quorum(is_barrier_in_next_epoch, barrier_repliers)
#endif

#ifdef FAULT_BARRIER_ENDS_AT_EPOCH_BOUNDARY
#define is_barrier_outdated false
#else
#define is_barrier_outdated (!is_barrier_in_next_epoch && reader_position >= BOUNDARY)
#endif

#if defined(FAULT_NO_BARRIER)
#define is_barrier_complete true
#elif defined(FAULT_READ_BEFORE_FINALIZED_REACHES_TARGET)
#define is_barrier_complete (has_barrier_quorum && !is_barrier_outdated)
#else
#define is_barrier_complete \
  (has_barrier_quorum && reader_position >= barrier_target && !is_barrier_outdated)
#endif

#ifdef FAULT_SHARE_EARLIER_BARRIER
#define may_start_barrier true
#else
#define may_start_barrier is_request_received
#endif

#ifdef FAULT_ANSWER_WHILE_RECOVERING
#define may_answer(node) (!has_member(restored_nodes, node))
#elif defined(FAULT_ANSWER_BELOW_JOURNAL_EPOCH)
#define may_answer(node) \
  (!has_member(recovering_nodes | (is_barrier_in_next_epoch -> restored_nodes : 0), node))
#else
#define may_answer(node) (!has_member(recovering_nodes | restored_nodes, node))
#endif

/* Views restart in each epoch, so the reader does not count a reply from a later epoch. */
#define is_in_later_epoch(node) (!is_barrier_in_next_epoch && highest_notarized[node] > BOUNDARY)
#ifdef FAULT_COUNT_REPLY_OF_LATER_EPOCH
#define is_reply_counted(node) true
#else
#define is_reply_counted(node) (!is_in_later_epoch(node))
#endif
#define get_reply(node) (highest_notarized[node] - (is_in_later_epoch(node) -> BOUNDARY : 0))

#define may_finalize(node, position) \
  (!has_member(recovering_nodes | restored_nodes, node) && committed_position < position && \
   position <= notarized_position)

inline sign_finalize(node, position) {
  highest_notarized[node] = get_maximum(highest_notarized[node], position);
#ifndef FAULT_NOTARIZATION_NOT_JOURNALED
  journaled_notarized[node] = highest_notarized[node];
#endif
  add_member(finalize_signers[position], node);
  if
  :: is_epoch_quorum(position > BOUNDARY, finalize_signers[position]) ->
    do
    :: committed_position < position ->
      committed_position++;
      finalize_signers[committed_position] = 0
    :: else -> break
    od
  :: else
  fi;
  skip
}

active [HONEST_COUNT] proctype run_node() {
  do
  :: d_step { may_finalize(_pid, 1) -> sign_finalize(_pid, 1) }
  :: d_step { may_finalize(_pid, 2) -> sign_finalize(_pid, 2) }
  :: d_step { may_finalize(_pid, 3) -> sign_finalize(_pid, 3) }
  :: d_step { /* Answer the barrier. */
      is_barrier_started && may_answer(_pid) && is_reply_counted(_pid) &&
      !has_member(barrier_repliers, _pid) ->
      add_member(barrier_repliers, _pid);
      barrier_target = get_maximum(barrier_target, get_reply(_pid))
    }
  :: d_step { /* Restart from the journal. */
      !has_member(restored_nodes, _pid) -> highest_notarized[_pid] = journaled_notarized[_pid]
    }
  :: d_step { /* Restore a backup, or wipe the ledger. */
      notarized_position_at_loss == NO_LOSS && committed_position >= BOUNDARY ->
      notarized_position_at_loss = 0;
      add_member(restored_nodes, _pid);
      highest_notarized[_pid] = 0
    }
  :: d_step { /* The ledger reaches the journal's epoch again. */
      has_member(restored_nodes, _pid) ->
      restored_nodes = 0;
      journaled_notarized[_pid] = get_maximum(journaled_notarized[_pid], BOUNDARY);
      highest_notarized[_pid] = journaled_notarized[_pid]
    }
  :: d_step { /* Lose the journal. */
      notarized_position_at_loss == NO_LOSS ->
      notarized_position_at_loss = notarized_position;
      add_member(recovering_nodes, _pid);
      highest_notarized[_pid] = 0;
      journaled_notarized[_pid] = 0
    }
  :: d_step { /* Rejoin: a block proposed after the loss is final. */
      has_member(recovering_nodes, _pid) && committed_position > notarized_position_at_loss ->
      recovering_nodes = 0;
      highest_notarized[_pid] = notarized_position_at_loss + 1;
      journaled_notarized[_pid] = highest_notarized[_pid];
      notarized_position_at_loss = 0
    }
  od
}

active proctype notarize_blocks() {
  do
  :: d_step {
      notarized_position < (committed_position < BOUNDARY -> BOUNDARY : LAST_POSITION) ->
      notarized_position++
    }
  od
}

active proctype run_reader() {
  do
  :: d_step { reader_position < committed_position -> reader_position++ }
  :: d_step {
      !is_request_received ->
      is_request_received = true;
      required_position = committed_position
    }
  :: d_step {
      (is_barrier_started -> is_barrier_outdated : may_start_barrier) ->
      is_barrier_started = true;
      is_barrier_in_next_epoch = reader_position >= BOUNDARY;
      barrier_repliers = 0;
      barrier_target = 0
    }
  :: d_step {
      is_request_received && is_barrier_complete ->
      check_property(read_includes_commit, reader_position >= required_position)
    }
  od
}
