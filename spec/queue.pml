/*
 * The order of decisions: the FIFO of pages with new inputs, the governance reserve, and the sweep.
 *
 * Each page has three positions. An input or a boundary can make any open position decidable, and a
 * decided position is open again at once, which stands for an endless load. The FIFO decides one
 * position per block, so a block can stop within a page, and the sweep visits one page per block.
 * The model follows one position, and counts the blocks for which it stays decidable and open. With
 * GOVERNANCE, that position holds a governance proposal.
 *
 * A page's positions are finite in the ledger, so here a page at the head of the FIFO is not
 * refilled at the positions that its current turn has decided.
 */

#include "common.pml"

declare_property(decidable_proposal_is_scheduled);
declare_property(decision_delay_is_bounded);

#define PAGE_COUNT 2
#define POSITION_COUNT 3
#define ALL_POSITIONS 7

byte decidable_positions[PAGE_COUNT];
byte fifo[PAGE_COUNT];
byte fifo_length;
byte queued_pages;
byte head_decided_positions;
byte head_cursor; /* Only FAULT_PAGE_RESUMES_AT_CURSOR reads it. */
byte sweep_cursor;
byte sweep_remaining_count;

byte tracked_page;
byte tracked_position;
byte wait_block_count;
bool has_tracked_input; /* An input, and not only a boundary, made the tracked position decidable. */

hidden byte entry_index, position;
byte page, positions;

#define is_tracked_decidable has_member(decidable_positions[tracked_page], tracked_position)
#define remove_members(set, members) set = set & ~(members)

inline remove_from_fifo(removed_page) {
  position = 0;
  for (entry_index : 0 .. PAGE_COUNT - 1) {
    if
    :: entry_index < fifo_length && fifo[entry_index] != removed_page ->
      fifo[position] = fifo[entry_index];
      position++
    :: else
    fi
  }
  fifo_length--;
  fifo[fifo_length] = 0;
  remove_members(queued_pages, 1 << removed_page);
  head_decided_positions = 0;
  head_cursor = 0
}

inline record_inputs() {
  if
  :: fifo_length > 0 && fifo[0] == page -> remove_members(positions, head_decided_positions)
  :: else
  fi;
  decidable_positions[page] = decidable_positions[page] | positions;
  has_tracked_input = has_tracked_input || (page == tracked_page && has_member(positions, tracked_position));
#ifdef FAULT_RECORD_MOVES_PAGE_TO_TAIL
  if
  :: has_member(queued_pages, page) -> remove_from_fifo(page)
  :: else
  fi;
#endif
  if
  :: !has_member(queued_pages, page) ->
    fifo[fifo_length] = page;
    fifo_length++;
    add_member(queued_pages, page)
  :: else
  fi
}

/* After a boundary the sweep finishes its current pass, if it has one, and then runs one more. */
inline start_sweep() {
#if defined(FAULT_BOUNDARY_RESETS_SWEEP_CURSOR)
  sweep_cursor = 0;
  sweep_remaining_count = PAGE_COUNT
#elif defined(FAULT_SECOND_BOUNDARY_KEEPS_SWEEP_END)
  sweep_remaining_count = (sweep_remaining_count > 0 -> sweep_remaining_count : PAGE_COUNT)
#elif defined(FAULT_BOUNDARY_STARTS_NO_SWEEP)
  sweep_remaining_count = 0
#else
  sweep_remaining_count = (sweep_remaining_count > 0 -> PAGE_COUNT - sweep_cursor : 0) + PAGE_COUNT
#endif
}

#ifdef FAULT_PAGE_RESUMES_AT_CURSOR
#define head_candidates (decidable_positions[fifo[0]] & ~((1 << head_cursor) - 1))
#else
#define head_candidates decidable_positions[fifo[0]]
#endif

/* A page leaves the FIFO only when none of its positions is decidable. */
inline decide_from_fifo() {
  if
  :: fifo_length > 0 && head_candidates != 0 ->
    position = (has_member(head_candidates, 0) -> 0 : (has_member(head_candidates, 1) -> 1 : 2));
    remove_members(decidable_positions[fifo[0]], 1 << position);
    add_member(head_decided_positions, position);
#ifdef FAULT_PAGE_RESUMES_AT_CURSOR
    head_cursor = position + 1
#endif
  :: else
  fi;
  if
#ifdef FAULT_PAGE_LEAVES_AT_WORK_BOUND
  :: fifo_length > 0 -> page = fifo[0]; remove_from_fifo(page); page = 0
#else
  :: fifo_length > 0 && head_candidates == 0 -> page = fifo[0]; remove_from_fifo(page); page = 0
#endif
  :: else
  fi
}

inline execute_block() {
#if defined(GOVERNANCE) && !defined(FAULT_NO_GOVERNANCE_RESERVE)
  remove_members(decidable_positions[tracked_page],
                 has_member(queued_pages, tracked_page) << tracked_position);
#endif
  decide_from_fifo();
  if
  :: sweep_remaining_count > 0 ->
    decidable_positions[sweep_cursor] = 0;
    sweep_cursor = (sweep_cursor + 1) % PAGE_COUNT;
    sweep_remaining_count--
  :: else
  fi;
  has_tracked_input = has_tracked_input && is_tracked_decidable;
  wait_block_count = (is_tracked_decidable -> wait_block_count + 1 : 0);
#ifdef GOVERNANCE
  check_property(decision_delay_is_bounded, !has_tracked_input);
#endif
  check_property(decision_delay_is_bounded, wait_block_count < PAGE_COUNT * POSITION_COUNT)
}

#define is_tracked_scheduled \
  (has_member(queued_pages, tracked_page) || \
   (tracked_page + PAGE_COUNT - sweep_cursor) % PAGE_COUNT < sweep_remaining_count)

active proctype run_ledger() {
  atomic {
    select(tracked_page : 0 .. PAGE_COUNT - 1);
    select(tracked_position : 0 .. POSITION_COUNT - 1)
  }
  do
  :: atomic {
      if
      :: select(page : 0 .. PAGE_COUNT - 1);
        select(positions : 0 .. ALL_POSITIONS);
        d_step { record_inputs(); page = 0; positions = 0 }
      :: start_sweep()
      :: start_sweep(); add_member(decidable_positions[tracked_page], tracked_position)
      :: d_step { execute_block() }
      fi;
      check_property(decidable_proposal_is_scheduled, !is_tracked_decidable || is_tracked_scheduled)
    }
  od
}
