/*
 * One node's choices through the upgrade to rules version 4, with a restart at any step.
 *
 * Two batches of one proposal each are open. The boundary either follows a block that decides batch
 * 0, or replaces it. So number 0 means batch 1 on one branch, and batch 0 on the other. The first
 * block of version 4 gives the numbers, and starts each column blank. The node's journal names a
 * choice by batch before the conversion, and by number after it.
 */

#include "common.pml"

declare_property(signature_has_first_choice);
declare_property(choice_is_recorded);

#define BATCH_COUNT 2
#define BLANK 0
#define YES 1
#define NO 2

mtype = { BEFORE_BOUNDARY, BOUNDARY_NOTARIZED, BOUNDARY_FINAL };
mtype phase = BEFORE_BOUNDARY;
bit first_open_batch; /* On the branch that the node sees. Batch b has the number b - first_open_batch. */
byte tally[BATCH_COUNT]; /* By batch. */

byte choice_by_batch[BATCH_COUNT];
byte choice_by_number[BATCH_COUNT];
byte recorded_batches; /* Those on which the node saw its ballot of the earlier version recorded. */
bool is_conversion_written;
byte unsynced_choices[BATCH_COUNT]; /* The converted choices, in memory. */
bool has_unsynced_choices;

byte first_choice[BATCH_COUNT]; /* Observer variable, by batch. */

hidden byte batch;

#define is_carried(batch) ((batch) >= first_open_batch)

#ifdef FAULT_CONVERT_BEFORE_BOUNDARY_IS_FINAL
#define may_convert (phase != BEFORE_BOUNDARY)
#else
#define may_convert (phase == BOUNDARY_FINAL)
#endif

#ifdef FAULT_DELETE_OLD_JOURNAL_BEFORE_SYNC
#define may_delete_old_journal has_unsynced_choices
#else
#define may_delete_old_journal is_conversion_written
#endif

#ifdef FAULT_RECORDED_CHOICE_IS_NOT_CONVERTED
#define get_converted_choice(batch) (has_member(recorded_batches, batch) -> BLANK : choice_by_batch[batch])
#else
#define get_converted_choice(batch) choice_by_batch[batch]
#endif

inline read_old_journal() {
  for (batch : first_open_batch .. BATCH_COUNT - 1) {
    unsynced_choices[batch - first_open_batch] = get_converted_choice(batch)
  }
  has_unsynced_choices = true
}

inline drop_unsynced_choices() {
  unsynced_choices[0] = BLANK;
  unsynced_choices[1] = BLANK;
  has_unsynced_choices = false
}

inline write_conversion() {
  choice_by_number[0] = unsynced_choices[0];
  choice_by_number[1] = unsynced_choices[1];
  is_conversion_written = true;
  drop_unsynced_choices()
}

inline choose_before_upgrade(index, choice) {
  d_step {
    phase != BOUNDARY_FINAL && !is_conversion_written && !has_unsynced_choices &&
    choice_by_batch[index] == BLANK ->
    choice_by_batch[index] = choice;
    first_choice[index] = choice
  }
}

#ifdef FAULT_SIGN_BEFORE_CONVERSION
#define may_sign (phase == BOUNDARY_FINAL)
#else
#define may_sign (phase == BOUNDARY_FINAL && is_conversion_written)
#endif

/* Signs the journaled choice, or else the policy's `choice`, and records it. */
inline vote_after_upgrade(index, choice) {
  d_step {
    may_sign && is_carried(index) && tally[index] == BLANK ->
    batch = index - first_open_batch;
    choice_by_number[batch] = (choice_by_number[batch] == BLANK -> choice : choice_by_number[batch]);
    first_choice[index] = (first_choice[index] == BLANK -> choice : first_choice[index]);
    tally[index] = choice_by_number[batch];
    check_property(signature_has_first_choice, tally[index] == first_choice[index])
  }
}

#define will_be_signed(index) \
  (!is_carried(index) || choice_by_number[index - first_open_batch] == first_choice[index])

active proctype run_node() {
  do
  :: choose_before_upgrade(0, YES) :: choose_before_upgrade(0, NO)
  :: choose_before_upgrade(1, YES) :: choose_before_upgrade(1, NO)
  :: d_step { phase == BEFORE_BOUNDARY && choice_by_batch[1] != BLANK -> add_member(recorded_batches, 1) }
  :: atomic { /* A boundary is notarized, or another one replaces it. */
      phase != BOUNDARY_FINAL -> phase = BOUNDARY_NOTARIZED;
      if :: first_open_batch = 0 :: first_open_batch = 1 fi
    }
  :: d_step { phase == BOUNDARY_NOTARIZED -> phase = BOUNDARY_FINAL }
  :: d_step { may_convert && !is_conversion_written -> read_old_journal() }
  :: d_step { has_unsynced_choices -> write_conversion() }
  :: d_step { may_delete_old_journal -> choice_by_batch[0] = BLANK; choice_by_batch[1] = BLANK }
  :: d_step { drop_unsynced_choices() } /* A restart. */
  :: vote_after_upgrade(0, YES) :: vote_after_upgrade(0, NO)
  :: vote_after_upgrade(1, YES) :: vote_after_upgrade(1, NO)
  :: d_step {
      phase == BOUNDARY_FINAL && is_conversion_written ->
      check_property(choice_is_recorded, will_be_signed(0) && will_be_signed(1))
    }
  od
}
