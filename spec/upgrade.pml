/*
 * The upgrade from rules version 1, with every interleaving of two windows of one view each.
 *
 * Each honest node upgrades at any time. Old and new software exchange no messages, but the
 * Byzantine node leads both windows and carries every vote and certificate across. The old software
 * notarizes ordinary blocks. The new software notarizes only a boundary block, or a tail block on
 * one. It signs version 1 votes, under the journal that the old software wrote.
 */

#define NODE_COUNT 3

#define has_member(set, index) (((set) >> (index)) & 1)
#define add_member(set, index) set = set | (1 << (index))
#define declare_property(name) bool name = true
#define check_property(name, condition) assert(name && (condition))

/* Four equal weights: the Byzantine node and any two honest nodes are a quorum. */
#define is_quorum(signers) \
  (has_member(signers, 0) + has_member(signers, 1) + has_member(signers, 2) >= 2)

declare_property(no_fork);
declare_property(upgrade_can_close_epoch);

/* The blocks of view 0, which extend the last committed block. */
#define ORDINARY 0
#define BOUNDARY 1
/* The blocks of view 1. */
#define ORDINARY_ON_ORDINARY 2
#define BOUNDARY_ON_ORDINARY 3
#define TAIL 4
#define ORDINARY_ON_BASE 5
#define BOUNDARY_ON_BASE 6
#define BLOCK_COUNT 7

#define get_view(block) (block >= 2)
#define is_ordinary(block) \
  (block == ORDINARY || block == ORDINARY_ON_ORDINARY || block == ORDINARY_ON_BASE)

byte upgraded_nodes;
byte notarize_signers[BLOCK_COUNT];
byte finalize_signers[BLOCK_COUNT];
byte nullify_signers; /* For view 0. */

/* What the journal of each node holds, by view. */
byte journaled_notarize_signers[2];
byte journaled_nullify_signers;
byte journaled_finalize_signers; /* For view 0. */

#define is_upgraded has_member(upgraded_nodes, _pid)
#define is_notarized(block) is_quorum(notarize_signers[block])
#define is_finalized(block) is_quorum(finalize_signers[block])

#ifdef FAULT_UPGRADE_EXTENDS_OWN_HEAD
#define may_skip_view_0 (is_quorum(nullify_signers) || is_upgraded)
#else
#define may_skip_view_0 is_quorum(nullify_signers)
#endif

#define has_safe_parent(block) \
  (get_view(block) == 0 || \
   ((block == ORDINARY_ON_ORDINARY || block == BOUNDARY_ON_ORDINARY) && is_notarized(ORDINARY)) || \
   (block == TAIL && is_notarized(BOUNDARY)) || (block >= ORDINARY_ON_BASE && may_skip_view_0))

#ifdef FAULT_UPGRADE_SIGNS_NO_TAIL
#define is_valid_for_new_software(block) (!is_ordinary(block) && block != TAIL)
#else
#define is_valid_for_new_software(block) (!is_ordinary(block))
#endif

#define is_valid(block) (is_upgraded -> is_valid_for_new_software(block) : is_ordinary(block))

#define count_finalized(first, second, third) \
  (is_finalized(first) + is_finalized(second) + is_finalized(third))

/* Blocks on one chain have one ancestor in view 0, or none, and at most one of them is in view 1. */
#define is_one_chain \
  ((count_finalized(ORDINARY, ORDINARY_ON_ORDINARY, BOUNDARY_ON_ORDINARY) > 0) + \
   (is_finalized(BOUNDARY) || is_finalized(TAIL)) + \
   is_finalized(ORDINARY_ON_BASE) + is_finalized(BOUNDARY_ON_BASE) <= 1 && \
   !(is_finalized(ORDINARY_ON_ORDINARY) && is_finalized(BOUNDARY_ON_ORDINARY)))

#define can_close_with(block) (has_safe_parent(block) && is_valid_for_new_software(block))

inline notarize(block) {
  d_step {
    is_valid(block) && has_safe_parent(block) &&
    !has_member(journaled_notarize_signers[get_view(block)], _pid) ->
    add_member(journaled_notarize_signers[get_view(block)], _pid);
    add_member(notarize_signers[block], _pid)
  }
}

/* Either software finalizes any notarized block, since that needs only the certificate. */
inline finalize(block) {
  d_step {
    is_notarized(block) && (get_view(block) == 1 || !has_member(journaled_nullify_signers, _pid)) ->
    add_member(finalize_signers[block], _pid);
    journaled_finalize_signers = journaled_finalize_signers | ((get_view(block) == 0) << _pid);
    check_property(no_fork, is_one_chain)
  }
}

#define forget(signers) signers = signers & ~(1 << _pid)

active [NODE_COUNT] proctype run_node() {
  do
  :: notarize(0) :: notarize(1) :: notarize(2) :: notarize(3) :: notarize(4) :: notarize(5)
  :: notarize(6)
  :: finalize(0) :: finalize(1) :: finalize(2) :: finalize(3) :: finalize(4) :: finalize(5)
  :: finalize(6)
  :: d_step {
      !has_member(journaled_finalize_signers, _pid) ->
      add_member(journaled_nullify_signers, _pid);
      add_member(nullify_signers, _pid)
    }
  :: d_step {
      !is_upgraded ->
      add_member(upgraded_nodes, _pid);
      /* Votes of another version conflict with no earlier vote, which equals an empty journal. */
#ifdef FAULT_UPGRADE_SIGNS_VERSION_2_VOTES
      forget(journaled_notarize_signers[0]);
      forget(journaled_notarize_signers[1]);
#endif
#if defined(FAULT_UPGRADE_SIGNS_VERSION_2_VOTES) || defined(FAULT_UPGRADE_DROPS_FINALIZE_RECORDS)
      forget(journaled_finalize_signers);
#endif
    }
  :: d_step { /* However view 0 has ended, the new software has a block for view 1. */
      is_notarized(ORDINARY) || is_notarized(BOUNDARY) || is_quorum(nullify_signers) ->
      check_property(upgrade_can_close_epoch, can_close_with(BOUNDARY_ON_ORDINARY) ||
                     can_close_with(TAIL) || can_close_with(BOUNDARY_ON_BASE))
    }
  od
}
