/*
 * One page of two proposals and two voters, through two boundaries, with any delay of decisions.
 *
 * The page is brought up to date only when a record or a decision touches it. A reference keeps one
 * column and one weight table per proposal, updates them at once, and freezes both at the deadline.
 * Each decision must equal the reference's. queue.pml covers when a page has its turn.
 *
 * Several steps can share a block time, so the model has every order of events at a deadline.
 */

#include "common.pml"

declare_property(outcome_matches_reference);
declare_property(recorded_ballot_stands);

#define VOTER_COUNT 2
#define PROPOSAL_COUNT 2
#define LAST_EPOCH 2
#define END_TIME 3
#define get_deadline(proposal) ((proposal) + 1)

#define BLANK 0
#define YES 1
#define NO 2

/* The total weight is 4, and the threshold is 3. Voter 0 has this weight, and voter 1 the rest. */
#define TOTAL_WEIGHT_OF_VOTERS 4
#define THRESHOLD_WEIGHT 3
#define HEAVY 3
#define EQUAL 2
#define BANNED 0

mtype = { OPEN, PASSED, REJECTED, WITHDRAWN, EXPIRED };

#define get_weight(first_ballot, second_ballot, choice, first_weight) \
  ((first_ballot == choice) * first_weight + \
   (second_ballot == choice) * (TOTAL_WEIGHT_OF_VOTERS - first_weight))
#define get_ballot_outcome(first_ballot, second_ballot, first_weight) \
  (get_weight(first_ballot, second_ballot, YES, first_weight) >= THRESHOLD_WEIGHT -> PASSED : \
   (TOTAL_WEIGHT_OF_VOTERS - get_weight(first_ballot, second_ballot, NO, first_weight) < \
    THRESHOLD_WEIGHT -> REJECTED : OPEN))

typedef Snapshot {
  byte start_time;   /* The time of the boundary block before this epoch. */
  byte first_weight;
  bool has_new_key   /* That boundary changed a key of voter 0. */
}

typedef Column {
  byte ballot[VOTER_COUNT];
  bool has_withdrawal
}

byte time;
byte epoch;
Snapshot snapshot[LAST_EPOCH + 1];

byte page_epoch;
Column page[PROPOSAL_COUNT];
bool is_decided[PROPOSAL_COUNT];

Column reference[PROPOSAL_COUNT];
byte reference_weight[PROPOSAL_COUNT];

hidden byte column_index, weight_epoch, outcome, expected_outcome;

#define is_timely(proposal) (time <= get_deadline(proposal))

#ifdef FAULT_BOUNDARY_AT_DEADLINE_IS_LATE
#define starts_by_deadline(later_epoch, proposal) (snapshot[later_epoch].start_time < get_deadline(proposal))
#else
#define starts_by_deadline(later_epoch, proposal) (snapshot[later_epoch].start_time <= get_deadline(proposal))
#endif

#if defined(FAULT_KEY_CHANGE_CLEARS_NOTHING)
#define clears_ballot(proposal) false
#elif defined(FAULT_KEY_CHANGE_CLEARS_OVERDUE_BALLOT)
#define clears_ballot(proposal) snapshot[page_epoch].has_new_key
#elif defined(FAULT_ONLY_LAST_KEY_CHANGE_CLEARS)
#define clears_ballot(proposal) \
  (snapshot[page_epoch].has_new_key && starts_by_deadline(page_epoch, proposal) && \
   (page_epoch == epoch || !snapshot[epoch].has_new_key))
#elif defined(FAULT_BOUNDARY_VOIDS_BALLOTS)
#define clears_ballot(proposal) starts_by_deadline(page_epoch, proposal)
#elif defined(FAULT_BAN_ERASES_BALLOTS)
#define clears_ballot(proposal) \
  (snapshot[page_epoch].first_weight == BANNED || \
   (snapshot[page_epoch].has_new_key && starts_by_deadline(page_epoch, proposal)))
#else
#define clears_ballot(proposal) (snapshot[page_epoch].has_new_key && starts_by_deadline(page_epoch, proposal))
#endif

/* Applies each boundary since the page's epoch, in order. */
inline update_page() {
  do
  :: page_epoch < epoch ->
    page_epoch++;
    for (column_index : 0 .. PROPOSAL_COUNT - 1) {
      page[column_index].ballot[0] = (clears_ballot(column_index) -> BLANK : page[column_index].ballot[0])
    }
  :: else -> break
  od;
  skip
}

#ifdef FAULT_RECORD_COUNTS_AFTER_DEADLINE
#define takes_ballots(proposal) true
#else
#define takes_ballots(proposal) is_timely(proposal)
#endif

#ifdef FAULT_LAST_BALLOT_STANDS
#define takes_ballot_of(voter, proposal) true
#else
#define takes_ballot_of(voter, proposal) (page[proposal].ballot[voter] == BLANK)
#endif

inline record_ballot(proposal, voter, choice) {
  d_step {
    !is_decided[proposal] && takes_ballots(proposal) &&
    (voter != 0 || snapshot[epoch].first_weight != BANNED) ->
#ifndef FAULT_RECORD_ON_STALE_PAGE
    update_page();
#endif
    if
    :: takes_ballot_of(voter, proposal) -> page[proposal].ballot[voter] = choice
    :: else
    fi;
    if
    :: is_timely(proposal) && reference[proposal].ballot[voter] == BLANK ->
      reference[proposal].ballot[voter] = choice
    :: else
    fi
  }
}

inline record_withdrawal(proposal) {
  d_step {
    !is_decided[proposal] ->
#ifdef FAULT_WITHDRAWAL_AFTER_DEADLINE
    page[proposal].has_withdrawal = true;
#else
    page[proposal].has_withdrawal = page[proposal].has_withdrawal || is_timely(proposal);
#endif
    reference[proposal].has_withdrawal = reference[proposal].has_withdrawal || is_timely(proposal)
  }
}

/* A ban is permanent. */
inline append_boundary(new_weight, is_key_changed) {
  d_step {
    epoch < LAST_EPOCH && (snapshot[epoch].first_weight != BANNED || new_weight == BANNED) ->
    epoch++;
    snapshot[epoch].start_time = time;
    snapshot[epoch].first_weight = new_weight;
    snapshot[epoch].has_new_key = is_key_changed;
    for (column_index : 0 .. PROPOSAL_COUNT - 1) {
      if
      :: is_timely(column_index) && !is_decided[column_index] ->
        reference_weight[column_index] = new_weight;
        reference[column_index].ballot[0] = (is_key_changed -> BLANK : reference[column_index].ballot[0])
      :: else
      fi
    }
    skip
  }
}

inline find_weight_epoch(proposal) {
#if defined(FAULT_WEIGHTS_OF_OPENING)
  weight_epoch = 0
#elif defined(FAULT_WEIGHTS_OF_TURN_AFTER_DEADLINE)
  weight_epoch = epoch
#else
  weight_epoch = epoch;
  do
  :: weight_epoch > 0 && !starts_by_deadline(weight_epoch, proposal) -> weight_epoch--
  :: else -> break
  od
#endif
}

#define get_outcome(ballot_outcome, column, proposal) \
  (ballot_outcome != OPEN -> ballot_outcome : \
   (column[proposal].has_withdrawal -> WITHDRAWN : (is_timely(proposal) -> OPEN : EXPIRED)))

inline clear_column(column) {
  column.ballot[0] = BLANK;
  column.ballot[1] = BLANK;
  column.has_withdrawal = false
}

inline evaluate_proposal(proposal) {
  d_step {
    !is_decided[proposal] ->
#ifndef FAULT_DECISION_ON_STALE_PAGE
    update_page();
#endif
    check_property(recorded_ballot_stands, page[proposal].ballot[0] == reference[proposal].ballot[0] &&
                   page[proposal].ballot[1] == reference[proposal].ballot[1]);
    find_weight_epoch(proposal);
    outcome = get_ballot_outcome(page[proposal].ballot[0], page[proposal].ballot[1],
                                 snapshot[weight_epoch].first_weight);
#if defined(FAULT_EXPIRY_PRECEDES_BALLOTS)
    outcome = (is_timely(proposal) -> outcome : OPEN);
#elif defined(FAULT_WITHDRAWAL_PRECEDES_BALLOTS)
    outcome = (page[proposal].has_withdrawal -> OPEN : outcome);
#endif
    outcome = get_outcome(outcome, page, proposal);
    expected_outcome = get_ballot_outcome(reference[proposal].ballot[0], reference[proposal].ballot[1],
                                          reference_weight[proposal]);
    expected_outcome = get_outcome(expected_outcome, reference, proposal);
    check_property(outcome_matches_reference, outcome == expected_outcome);
    if
    :: outcome != OPEN -> /* Nothing in this model reads a decided column. */
      is_decided[proposal] = true;
      clear_column(page[proposal]);
      clear_column(reference[proposal]);
      reference_weight[proposal] = 0
    :: else
    fi
  }
}

#define offer_inputs(proposal) \
  record_ballot(proposal, 0, YES) :: record_ballot(proposal, 0, NO) :: \
  record_ballot(proposal, 1, YES) :: record_ballot(proposal, 1, NO) :: record_withdrawal(proposal)

active proctype run_ledger() {
  time = 1;
  snapshot[0].first_weight = EQUAL;
  reference_weight[0] = EQUAL;
  reference_weight[1] = EQUAL;
  do
  :: time < END_TIME -> time++
  :: offer_inputs(0)
  :: offer_inputs(1)
  :: append_boundary(HEAVY, false) :: append_boundary(HEAVY, true)
  :: append_boundary(EQUAL, false) :: append_boundary(EQUAL, true)
  :: append_boundary(BANNED, false)
  :: evaluate_proposal(0)
  :: evaluate_proposal(1)
  od
}
