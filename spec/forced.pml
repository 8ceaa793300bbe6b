/*
 * Forced recovery after the loss of a third of the journals, with every interleaving.
 *
 * Node 0 (weight 4 of 10) loses its journal at any time, and its earlier votes stay available to
 * the Byzantine node (2). Nodes 1 and 2 (2 each) keep their journals, and may lose their certificates.
 * A silent node is a special case of the Byzantine one. The operator tolerates a lying weight of 2.
 *
 * The model checks the two facts from which ordering.pml derives no_fork: no view is both finalized
 * and nullified, and the forced node notarizes and proposes only where it has no lost vote. From there
 * on it is an ordinary node with a journal.
 */

#define NODE_COUNT 3
#define FORCED 0
#define QUORUM_WEIGHT 7
#define TOTAL_WEIGHT 10
#define BYZANTINE_WEIGHT 2

#ifdef FAULT_LYING_WEIGHT_ABOVE_TOLERANCE
#define TOLERATED_WEIGHT 0
#else
#define TOLERATED_WEIGHT 2
#endif

#define get_maximum(first, second) (first > second -> first : second)
#define has_member(set, index) (((set) >> (index)) & 1)
#define add_member(set, index) set = set | (1 << (index))
#define declare_property(name) bool name = true
#define check_property(name, condition) assert(name && (condition))

declare_property(finalized_view_is_not_nullified);
declare_property(lost_votes_precede_signing);

#define sum_weight(nodes) \
  (4 * has_member(nodes, 0) + 2 * has_member(nodes, 1) + 2 * has_member(nodes, 2) + BYZANTINE_WEIGHT)
#define is_quorum(nodes) (sum_weight(nodes) >= QUORUM_WEIGHT)

/* Every quorum shares more than the tolerated weight with such a set. */
#define is_witness_set(nodes) (sum_weight(nodes) > TOTAL_WEIGHT - QUORUM_WEIGHT + TOLERATED_WEIGHT)

/* Window 0 has views 0 and 1, and window 1 has view 2. The model ends on entering window 2. */
#define VIEW_COUNT 3
#define get_window(view) (view < 2 -> 0 : view - 1)
#define get_next_window_view(view) (view < 2 -> 2 : view + 1)

byte current_view[NODE_COUNT];
byte window_1_notarize_signers; /* All nodes have notarized both views of window 0. */
byte finalize_signers[VIEW_COUNT];
byte nullify_signers[VIEW_COUNT];

/* The nodes with a nullify vote that covers the view, and those with a finalize vote that it covers. */
#define get_covering_signers(view) (nullify_signers[view] | (view == 1 -> nullify_signers[0] : 0))
#define get_covered_signers(view) (finalize_signers[view] | (view == 0 -> finalize_signers[1] : 0))

#define is_notarized(view) (view < 2 || is_quorum(window_1_notarize_signers))
#define is_nullified(view) \
  (is_quorum(nullify_signers[view]) || (view == 1 && is_quorum(nullify_signers[0])))

mtype = { INTACT, LOST, FORCING };
mtype phase = INTACT;
byte highest_window[NODE_COUNT]; /* The highest window that a node has entered with this journal. */
byte lost_window;                /* The same for the lost journal. */
byte answered_nodes;
byte answered_window;            /* The highest window in any answer. */

#ifdef FAULT_VOTE_ONE_WINDOW_EARLIER
#define FIRST_VOTING_WINDOW (answered_window + 1)
#else
#define FIRST_VOTING_WINDOW (answered_window + 2)
#endif

#ifdef FAULT_PROPOSE_ONE_WINDOW_EARLIER
#define FIRST_PROPOSING_WINDOW (answered_window + 2)
#else
#define FIRST_PROPOSING_WINDOW (answered_window + 3)
#endif

#ifdef FAULT_ANSWER_IGNORES_JOURNAL
#define get_answer(node) get_window(current_view[node])
#else
#define get_answer(node) highest_window[node]
#endif

#define has_journal(node) (node != FORCED || phase == INTACT)

/* Below its first voting window, the forced node only repeats the nullify votes of a witness set. */
#if defined(FAULT_NULLIFY_ABOVE_HIGHEST_CERTIFICATE)
#define may_repeat_nullify(view) true
#elif defined(FAULT_COUNT_NULLIFY_OF_LATER_VIEW)
#define may_repeat_nullify(view) \
  is_witness_set((get_covering_signers(view) | (view == 0 -> nullify_signers[1] : 0)) & ~1)
#else
#define may_repeat_nullify(view) is_witness_set(get_covering_signers(view) & ~1)
#endif

#define is_consistent(view) (!(is_quorum(finalize_signers[view]) && is_nullified(view)))

inline check_certificates() {
  check_property(finalized_view_is_not_nullified,
                 is_consistent(0) && is_consistent(1) && is_consistent(2))
}

#define CURRENT current_view[_pid]

/* A notarize vote disables no step, so a node with a journal signs it on entering the window. */
inline enter_view(view) {
  CURRENT = view;
  highest_window[_pid] = get_maximum(highest_window[_pid], get_window(CURRENT));
  if
  :: get_window(CURRENT) == 1 -> add_member(window_1_notarize_signers, _pid)
  :: else
  fi
}

#define is_active (has_journal(_pid) && CURRENT < VIEW_COUNT)

active [NODE_COUNT] proctype run_node() {
  do
  :: d_step { /* Receive a notarization and sign finalize. */
      is_active && is_notarized(CURRENT) && !has_member(get_covering_signers(CURRENT), _pid) ->
      add_member(finalize_signers[CURRENT], _pid);
      check_certificates();
      enter_view(CURRENT + 1)
    }
  :: d_step { is_active && is_notarized(CURRENT) -> enter_view(CURRENT + 1) }
  :: d_step { is_active && is_nullified(CURRENT) -> enter_view(get_next_window_view(CURRENT)) }
  :: d_step { /* Time out. */
      is_active && !has_member(get_covered_signers(CURRENT), _pid) ->
      add_member(nullify_signers[CURRENT], _pid);
      check_certificates()
    }
  :: d_step { /* Follow a leader that ends its window after the current view. */
      is_active && CURRENT == 0 && !has_member(get_covered_signers(1), _pid) ->
      add_member(nullify_signers[1], _pid);
      check_certificates()
    }
  :: d_step { /* Answer the query of the forced node. */
      _pid != FORCED && phase == LOST && !has_member(answered_nodes, _pid) ->
      add_member(answered_nodes, _pid);
      answered_window = get_maximum(answered_window, get_answer(_pid))
    }
  od
}

/* The forced node may be in any view, and its new journal holds no finalize vote. */
inline repeat_nullify(view) {
  d_step {
    phase == FORCING && may_repeat_nullify(view) ->
    add_member(nullify_signers[view], FORCED);
    check_certificates()
  }
}

active proctype force_recovery() {
  do
  :: d_step {
      phase == INTACT ->
      phase = LOST;
      lost_window = highest_window[FORCED];
      highest_window[FORCED] = 0;
      current_view[FORCED] = 0
    }
  :: d_step { /* The other nodes lose their certificates. */
      phase == LOST && answered_nodes == 0 ->
      current_view[1] = 0;
      current_view[2] = 0
    }
  :: d_step { /* The operator's command. A lost proposal is at most one window early. */
      phase == LOST && is_witness_set(answered_nodes) ->
      check_property(lost_votes_precede_signing,
                     FIRST_VOTING_WINDOW > lost_window && FIRST_PROPOSING_WINDOW > lost_window + 1);
      phase = FORCING;
      lost_window = 0;
      answered_nodes = 0;
      answered_window = 0
    }
  :: repeat_nullify(0)
  :: repeat_nullify(1)
  :: repeat_nullify(2)
  od
}
