/*
 * Which records and evidence yield entries, for one faulty voter over three epochs.
 *
 * The voter has contradicted its recorded ballot on proposal 0 once, in an aggregate that also holds
 * an honest voter's ballot, and may do so on proposal 1. Anyone submits these records and any
 * evidence again, in any epoch. fence.pml covers which pairs are offenses.
 */

#include "common.pml"

declare_property(one_offense_has_one_entry);
declare_property(epoch_has_one_entry);
declare_property(offense_has_entry);
declare_property(honest_ballot_counts);
declare_property(valid_input_changes_state);

#define EPOCH_COUNT 3
#define NUMBER_COUNT 2
#define CONFLICT 0
#define OFFENSE 1

byte epoch;
byte entry_epochs[2];  /* By blame: the set of epochs with an entry. */
byte entry_numbers[2]; /* By blame: the set of proposal numbers with an entry. */
bool is_honest_ballot_recorded;

byte offense_entry_count[NUMBER_COUNT]; /* Observer variable. */

#ifdef FAULT_CONFLICT_SUPPRESSES_OFFENSE
#define get_entries(entries, blame) (entries[CONFLICT] | entries[OFFENSE])
#else
#define get_entries(entries, blame) entries[blame]
#endif

#if defined(FAULT_EACH_NUMBER_HAS_ITS_OWN_ENTRY)
#define is_new_entry(number, blame) (!has_member(get_entries(entry_numbers, blame), number))
#elif defined(FAULT_ENTRY_REPEATS_IN_EACH_EPOCH)
#define is_new_entry(number, blame) (!has_member(get_entries(entry_epochs, blame), epoch))
#else
#define is_new_entry(number, blame) \
  (!has_member(get_entries(entry_epochs, blame), epoch) && \
   !has_member(get_entries(entry_numbers, blame), number))
#endif

#if defined(FAULT_REPEATED_CONTRADICTION_IS_VALID)
#define is_valid_aggregate true
#elif defined(FAULT_REPEATED_CONTRADICTION_VOIDS_AGGREGATE)
#define is_valid_aggregate is_new_entry(0, OFFENSE)
#else
#define is_valid_aggregate (!is_honest_ballot_recorded || is_new_entry(0, OFFENSE))
#endif

inline submit_evidence(number, blame) {
  if
  :: is_new_entry(number, blame) ->
    check_property(epoch_has_one_entry, !has_member(entry_epochs[blame], epoch));
    add_member(entry_epochs[blame], epoch);
    add_member(entry_numbers[blame], number);
    offense_entry_count[number] = offense_entry_count[number] + (blame == OFFENSE);
    check_property(one_offense_has_one_entry, offense_entry_count[number] <= 1)
  :: else
  fi;
  check_property(offense_has_entry, blame == CONFLICT || offense_entry_count[number] > 0 ||
                 has_member(entry_epochs[OFFENSE], epoch))
}

inline submit_aggregate() {
  if
  :: is_valid_aggregate ->
    check_property(valid_input_changes_state, !is_honest_ballot_recorded || is_new_entry(0, OFFENSE));
    is_honest_ballot_recorded = true;
    submit_evidence(0, OFFENSE)
  :: else
  fi;
  check_property(honest_ballot_counts, is_honest_ballot_recorded)
}

active proctype run_ledger() {
  do
  :: epoch < EPOCH_COUNT - 1 -> epoch++
  :: d_step { submit_aggregate() }
  :: d_step { submit_evidence(0, OFFENSE) }
  :: d_step { submit_evidence(1, OFFENSE) }
  :: d_step { submit_evidence(0, CONFLICT) }
  :: d_step { submit_evidence(1, CONFLICT) }
  od
}
