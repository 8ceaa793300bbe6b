/*
 * Progress after a power loss on all nodes, for one window of two views, with every interleaving.
 *
 * Only the notarizations behind finalize votes are journaled, so other certificates can be lost.
 * Before the power loss, the Byzantine node helps to form any certificate. After it, that node
 * reveals some of them and falls silent, and the honest nodes exchange all that they hold. When no
 * step remains, they must hold the certificates that the next window's first block needs.
 */

#include "common.pml"

declare_property(parent_is_recoverable);

#define VIEW_COUNT 2

bool is_power_lost;

/* The view after the highest notarization that a node can obtain, holds, and has journaled. */
byte available_view;
byte current_view[HONEST_COUNT];
byte journaled_view[HONEST_COUNT];

byte nullify_signers[VIEW_COUNT];
byte revealed_nullifications;
byte next_window_nodes;

/* At most one node has rejoined at the finalization just before view 0. */
byte rejoined_nodes;

#define has_nullification(view) \
  (is_power_lost -> \
   has_member(revealed_nullifications, view) || nullify_signers[view] == ALL_HONEST_NODES : \
   is_quorum(nullify_signers[view]))

#define is_window_over(view) \
  (view == VIEW_COUNT || has_nullification(0) || (view == 1 && has_nullification(1)))

#ifdef FAULT_ENTER_WINDOW_ACROSS_GAP
#define may_enter_next_window(node) (is_window_over(current_view[node]) || has_nullification(1))
#else
#define may_enter_next_window(node) is_window_over(current_view[node])
#endif

#ifdef FAULT_REJOINED_NODE_CANNOT_NULLIFY
#define may_nullify(node) (!has_member(rejoined_nodes, node))
#else
#define may_nullify(node) true
#endif

#define may_finalize(node) \
  (!has_member(rejoined_nodes | nullify_signers[0], node) && \
   (available_view == 1 || !has_member(nullify_signers[1], node)))

active [HONEST_COUNT] proctype run_node() {
  do
  :: d_step { /* Receive a notarization, which is journaled only with a finalize vote. */
      current_view[_pid] < available_view ->
      current_view[_pid] = available_view;
      journaled_view[_pid] = (may_finalize(_pid) -> available_view : journaled_view[_pid])
    }
  :: d_step { /* Time out. */
      may_nullify(_pid) && !has_member(next_window_nodes, _pid) &&
      current_view[_pid] < VIEW_COUNT && !has_member(nullify_signers[current_view[_pid]], _pid) ->
      add_member(nullify_signers[current_view[_pid]], _pid)
    }
  :: d_step { /* Follow a leader that ends its window after the current view. */
      !is_power_lost && may_nullify(_pid) && !has_member(next_window_nodes, _pid) &&
      current_view[_pid] == 0 && !has_member(nullify_signers[1], _pid) ->
      add_member(nullify_signers[1], _pid)
    }
  :: d_step {
      !has_member(next_window_nodes, _pid) && may_enter_next_window(_pid) ->
      add_member(next_window_nodes, _pid)
    }
  :: d_step { /* Complete a rejoin, which requires the end of its window. */
      !is_power_lost && rejoined_nodes == 0 && journaled_view[_pid] == 0 &&
      has_member(next_window_nodes & ~nullify_signers[0] & ~nullify_signers[1], _pid) ->
      add_member(rejoined_nodes, _pid)
    }
  od
}

active proctype lose_power() {
  byte index;
  do
  :: d_step { available_view < VIEW_COUNT -> available_view++ }
  :: break
  od;
  atomic {
    for (index : 0 .. VIEW_COUNT - 1) {
      if
      :: has_nullification(index) -> add_member(revealed_nullifications, index)
      :: true
      fi
    }
    available_view = 0;
    for (index : 0 .. HONEST_COUNT - 1) {
      current_view[index] = journaled_view[index];
      available_view = get_maximum(available_view, journaled_view[index])
    }
    next_window_nodes = 0;
    is_power_lost = true
  }
  timeout -> check_property(parent_is_recoverable, is_window_over(available_view))
}
