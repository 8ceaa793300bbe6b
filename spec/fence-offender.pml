/*
 * A voter that signs one record with each choice, at any anchors, included by fence.pml.
 *
 * The two "could both be counted" if, at some time, each was in the tally or could count. From then
 * on they must be an offense, whatever fences follow, until governance retires the key. The ledger
 * has one exception: a fence lies between their anchors, and the later one can no longer count.
 */

bool was_pair_countable;
bool is_pair_separated; /* A fence lies between the two anchors. */
byte all_fence_positions = 1;
byte first_anchor;
byte selected_anchor;

#define get_fences_up_to(position) (all_fence_positions & get_range(0, position))
#define is_countable_or_counted(choice) (can_count(choice) || tally == choice)
#define has_later_fence (!is_includable(YES) && !is_includable(NO))
#define is_contradiction_countable (tally != BLANK && can_count(get_opposite(tally)))

#if defined(LIMIT_LATER_FENCE_EXCUSES_CONTRADICTION) || defined(INCLUSION_PROOF)
#define is_exception false
#elif defined(LIMIT_DEADLINE_EXCUSES_CONTRADICTION)
#define is_exception (is_pair_separated && !is_contradiction_countable && has_later_fence)
#else
#define is_exception (is_pair_separated && !is_contradiction_countable)
#endif

inline sign_at_any_anchor(choice) {
  atomic {
    is_opened && get_anchors(key, choice) == 0 ->
    select(selected_anchor : 0 .. MAX_POSITION);
    if
    :: selected_anchor >= opening_position && selected_anchor <= head ->
      add_member(get_anchors(key, choice), selected_anchor);
      first_anchor = (get_anchors(key, get_opposite(choice)) == 0 -> selected_anchor : first_anchor);
      is_pair_separated = get_fences_up_to(first_anchor) != get_fences_up_to(selected_anchor)
    :: else
    fi;
    selected_anchor = 0
  }
}

active proctype run_offender() {
  do
  :: atomic {
      if
      :: sign_at_any_anchor(YES)
      :: sign_at_any_anchor(NO)
      :: is_includable(YES) -> include_record(YES)
      :: is_includable(NO) -> include_record(NO)
      :: head < MAX_POSITION && !is_opened -> append_opening()
      :: head < MAX_POSITION -> append_fence(); last_nonce = 1
      :: is_opened -> pass_deadline()
      :: head < MAX_POSITION && key == 0 -> append_key_change(); key = 1; was_pair_countable = false
      fi;
      d_step {
        add_member(all_fence_positions, fence_position);
        was_pair_countable = was_pair_countable ||
          (is_countable_or_counted(YES) && is_countable_or_counted(NO));
        count_offending_pairs();
        check_property(countable_pair_is_offense, !was_pair_countable || is_exception || has_offense)
      }
    }
  od
}
