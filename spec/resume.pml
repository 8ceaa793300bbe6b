/*
 * A restart from a journal that may be rolled back, with every interleaving.
 *
 * Node 3 restarts. Any other node may hold a vote that its journal lacks, and any honest node may be
 * recovering too. The Byzantine node withholds what it holds and reports any state. Time is the
 * number of query rounds since a quorum answered. The timing assumption is that, before the last
 * round, each reachable honest node answers, and a quorum of voting nodes commits the rejoin. The other nodes
 * may answer at any time after the resume.
 */

#include "common.pml"

declare_property(exposed_vote_blocks_resume);
declare_property(resumes_only_if_needed);
declare_property(exposed_vote_stops_signing);

#define SELF 3
#define BYZANTINE HONEST_COUNT
#define ALL_NODES (ALL_HONEST_NODES | (1 << BYZANTINE))
#define ROUND_COUNT 2

#define sum_weight(nodes) \
  (HEAVIEST_WEIGHT * has_member(nodes, 0) + 2 * has_member(nodes, 1) + has_member(nodes, 2) + \
   has_member(nodes, 3) + BYZANTINE_WEIGHT * has_member(nodes, BYZANTINE))

/* The state of the cluster. */
byte reachable_nodes;
byte recovering_nodes;
byte lost_vote_holders;
bit is_byzantine_voting;

/* What the restarted node knows. */
byte answered_nodes = 1 << SELF;
byte reported_recovering_nodes = 1 << SELF;
byte round_count;
bool is_journal_stale;
bool has_resumed;

#define can_commit_rejoin \
  (sum_weight(reachable_nodes & ~recovering_nodes) + is_byzantine_voting * BYZANTINE_WEIGHT >= \
   QUORUM_WEIGHT)
#define has_quorum_answered (sum_weight(answered_nodes) >= QUORUM_WEIGHT)
#define has_timeout_passed (round_count == ROUND_COUNT)

#ifdef FAULT_QUORUM_OF_ANSWERS_SUFFICES
#define are_answers_complete has_quorum_answered
#else
#define are_answers_complete (answered_nodes == ALL_NODES)
#endif

#ifdef FAULT_TRUST_A_THIRD_THAT_REPORTS_RECOVERY
#define is_stall_proved (TOTAL_WEIGHT - sum_weight(reported_recovering_nodes) < QUORUM_WEIGHT)
#else
#define is_stall_proved (sum_weight(reported_recovering_nodes) >= QUORUM_WEIGHT)
#endif

#ifdef FAULT_SHORT_WAIT_WITHOUT_READY_QUORUM
#define has_waited \
  (has_timeout_passed || \
   (round_count > 0 && sum_weight(answered_nodes & ~reported_recovering_nodes) < QUORUM_WEIGHT))
#else
#define has_waited has_timeout_passed
#endif

#ifdef FAULT_IGNORE_EXPOSED_VOTE
#define is_journal_usable true
#else
#define is_journal_usable (!is_journal_stale)
#endif

#define may_resume (is_journal_usable && (has_waited || (are_answers_complete && is_stall_proved)))

inline receive_answer(node) {
  d_step {
    has_member(reachable_nodes & ~answered_nodes, node) ->
    add_member(answered_nodes, node);
    reported_recovering_nodes = reported_recovering_nodes | (recovering_nodes & (1 << node));
#ifdef FAULT_IGNORE_LATE_ANSWER
    is_journal_stale = is_journal_stale || (!has_resumed && has_member(lost_vote_holders, node))
#else
    is_journal_stale = is_journal_stale || has_member(lost_vote_holders, node)
#endif
  }
}

active proctype restart_node() {
  select(reachable_nodes : 0 .. 7);
  select(recovering_nodes : 0 .. 7);
  select(lost_vote_holders : 0 .. 7);
  select(is_byzantine_voting : 0 .. 1);
  do
  :: receive_answer(0)
  :: receive_answer(1)
  :: receive_answer(2)
  :: add_member(answered_nodes, BYZANTINE)
  :: add_member(reported_recovering_nodes, BYZANTINE)
  :: d_step {
      has_quorum_answered && !has_timeout_passed &&
      (round_count + 1 < ROUND_COUNT ||
       ((reachable_nodes & ~answered_nodes) == 0 && !can_commit_rejoin)) ->
      round_count++
    }
  :: d_step {
      may_resume && !has_resumed ->
      has_resumed = true;
      check_property(exposed_vote_blocks_resume, (lost_vote_holders & reachable_nodes) == 0);
      check_property(resumes_only_if_needed, !can_commit_rejoin)
    }
  :: d_step { has_resumed -> reachable_nodes = 7 }
  :: d_step { /* Sign a vote. */
      has_resumed && is_journal_usable ->
      check_property(exposed_vote_stops_signing, (lost_vote_holders & answered_nodes) == 0)
    }
  od
}
