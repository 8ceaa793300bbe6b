/*
 * The deadline of one proposal, with every interleaving of time, ballots and blocks.
 *
 * Every leader is Byzantine and chooses any block time and any subset of the ballots. Each
 * notarization has an honest signer, so one honest voter stands for all. Its clock differs from the
 * real time by up to MAX_SKEW, and differently at each reading. Time may pass without blocks, as in
 * an outage.
 */

#include "common.pml"

declare_property(passes_by_deadline);
declare_property(passing_block_arrives_in_time);
declare_property(choice_precedes_deadline);
declare_property(expires_after_deadline);

#define DEADLINE 8
#define END_TIME 18
#define MAX_SKEW 1
#define MAX_LEAD 2
#define MAX_LAG 4 /* 2 s plus twice the timeout. */

mtype = { OPEN, PASSED, EXPIRED };
mtype outcome = OPEN;
byte now = MAX_SKEW;
byte parent_time;
bool has_threshold_voted;

byte clock;
byte block_time;

inline read_clock() {
  if
  :: clock = now - MAX_SKEW
  :: clock = now
  :: clock = now + MAX_SKEW
  fi
}

#ifdef FAULT_CHOOSE_AFTER_DEADLINE
#define may_choose true
#else
#define may_choose (clock <= DEADLINE)
#endif

#ifdef FAULT_ACCEPT_ANY_LEAD
#define is_lead_acceptable true
#else
#define is_lead_acceptable (block_time <= clock + MAX_LEAD || block_time == parent_time)
#endif

#if defined(FAULT_ACCEPT_ANY_LAG)
#define is_lag_acceptable true
#elif defined(FAULT_PARENT_TIME_EXCUSES_LAG)
#define is_lag_acceptable (block_time + MAX_LAG >= clock || block_time == parent_time)
#else
#define is_lag_acceptable (block_time + MAX_LAG >= clock)
#endif

#ifdef FAULT_TALLY_BEFORE_EXPIRY
#define may_pass true
#else
#define may_pass (block_time <= DEADLINE)
#endif

#ifdef FAULT_EXPIRE_AT_DEADLINE
#define may_expire (block_time >= DEADLINE)
#else
#define may_expire (block_time > DEADLINE)
#endif

inline execute_block() {
  parent_time = block_time;
  if
  :: outcome == OPEN && has_threshold_voted && may_pass ->
    outcome = PASSED;
    check_property(passes_by_deadline, block_time <= DEADLINE);
    check_property(passing_block_arrives_in_time, now <= DEADLINE + MAX_LAG + MAX_SKEW)
  :: outcome == OPEN && may_expire ->
    outcome = EXPIRED;
    check_property(expires_after_deadline, now + MAX_LEAD + MAX_SKEW > DEADLINE)
  :: true /* The leader omits the ballots, or the block has reached its limit of expiries. */
  fi
}

active proctype run_ledger() {
  do
  :: now < END_TIME -> now++
  :: atomic {
      read_clock();
      if
      :: !has_threshold_voted && may_choose ->
        has_threshold_voted = true;
        check_property(choice_precedes_deadline, now <= DEADLINE + MAX_SKEW)
      :: else
      fi;
      clock = 0
    }
  :: atomic {
      read_clock();
      block_time = parent_time;
      do
      :: block_time < END_TIME -> block_time++
      :: break
      od;
      if
      :: is_lead_acceptable && is_lag_acceptable -> execute_block()
      :: else
      fi;
      clock = 0;
      block_time = 0
    }
  od
}
