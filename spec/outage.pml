/*
 * A node returns after an outage in which its peers nullified any number of windows, up to several
 * times what one reply holds. It may hold some later nullifications already. It never jumps a gap,
 * so each reply of a peer must let it pass at least one more window.
 */

#include "common.pml"

declare_property(reply_advances_node);

#define MAX_WINDOW_COUNT 7
#define REPLY_CAPACITY 2

byte outage_window_count;
byte held_nullifications;
byte current_window;

inline pass_nullified_windows() {
  do
  :: has_member(held_nullifications, current_window) -> current_window++
  :: else -> break
  od;
  skip
}

active proctype return_node() {
  byte requested_window;
  byte previous_window;
  select(outage_window_count : 0 .. MAX_WINDOW_COUNT);
  select(held_nullifications : 0 .. 127);
  skip; /* The loop of a select cannot end at a d_step. */
  d_step {
    held_nullifications = held_nullifications & ((1 << outage_window_count) - 1);
    pass_nullified_windows()
  }
  do
  :: d_step {
      current_window < outage_window_count ->
#ifdef FAULT_REQUEST_FROM_NOTARIZED_VIEW
      requested_window = 0;
#else
      requested_window = current_window;
#endif
      previous_window = current_window;
      /* The first nullifications from the requested window on, and the highest one. */
      held_nullifications =
        (held_nullifications | (((1 << REPLY_CAPACITY) - 1) << requested_window) |
         (1 << (outage_window_count - 1))) & ((1 << outage_window_count) - 1);
      pass_nullified_windows();
      check_property(reply_advances_node, current_window > previous_window)
    }
  od
}
