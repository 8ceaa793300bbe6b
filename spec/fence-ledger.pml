/* The ledger's rules for records, fences, key changes and offenses, included by fence.pml. */

#ifdef FAULT_RECORD_COUNTS_ABOVE_FENCE
#define lowest_usable_anchor get_maximum(opening_position, key_position)
#else
#define lowest_usable_anchor get_maximum(opening_position, fence_position)
#endif

/* A block can include a record with this choice. Past the deadline it skips the number. */
#define is_includable(choice) \
  (is_opened && last_nonce != NO_NONCE && (get_anchors(key, choice) >> lowest_usable_anchor) != 0)
#define can_count(choice) (is_includable(choice) && !is_past_deadline)

inline include_record(choice) {
#ifdef INCLUSION_PROOF
  inclusion_position[choice] = (inclusion_position[choice] == 0 -> head + 1 : inclusion_position[choice]);
#endif
  if
  :: tally == BLANK && !is_past_deadline -> tally = choice
  :: else
  fi
}

inline append_fence() {
  head++;
  fence_position = head;
#ifdef FAULT_STATE_HOLDS_ONLY_LAST_FENCE
  fence_positions = 0;
#endif
  add_member(fence_positions, head)
}

inline append_opening() {
  head++;
  opening_position = head
}

inline pass_deadline() {
  is_past_deadline = true;
  tally = BLANK /* The page leaves the state. */
}

inline append_key_change() {
  append_fence();
  key_position = head;
  inclusion_position[YES] = 0;
  inclusion_position[NO] = 0;
#ifndef FAULT_KEY_CHANGE_KEEPS_BALLOT
  tally = BLANK /* The ballot moves to the retired row, which yields only conflicts. */
#endif
}

/* The same key returns under a new voter number, which has no earlier fence and no ballot. */
inline append_readmission() {
  fence_positions = 0;
  append_key_change();
  tally = BLANK;
  last_nonce = NO_NONCE
}

/* Row 1: a record that can count contradicts the tally. */
#ifdef FAULT_OFFENSE_NEEDS_TOKEN
#define contradicts_tally false /* The offender keeps its own token bucket empty. */
#else
#define contradicts_tally (tally != BLANK && can_count(get_opposite(tally)))
#endif

#ifdef FAULT_PAIR_BELOW_KEY_HEIGHT
#define is_under_current_keys(position) true
#else
#define is_under_current_keys(position) (position >= key_position)
#endif

/* Row 2: no fence lies between the anchors `low` and `high`. */
#if defined(FAULT_PAIR_IGNORES_FENCES)
#define has_no_fence_between true
#elif defined(FAULT_STATE_HOLDS_ONLY_LAST_FENCE)
#define has_no_fence_between (low >= fence_position)
#else
#define has_no_fence_between ((fence_positions & get_range(low + 1, high)) == 0)
#endif

/* With INCLUSION_PROOF: a block at or below the anchor `high` includes a record with the choice of `low`. */
#ifdef FAULT_TALLY_STANDS_FOR_INCLUSION
#define was_included_below(choice) (tally == choice)
#else
#define was_included_below(choice) (inclusion_position[choice] != 0 && inclusion_position[choice] <= high)
#endif

#ifdef FAULT_RETIRED_KEY_ACCUSES
#define get_evidence_anchors(choice) (get_anchors(0, choice) | get_anchors(1, choice))
#else
#define get_evidence_anchors(choice) get_anchors(key, choice)
#endif

/* Counts the signed pairs that a holder could enter as an offense. Call it within a d_step. */
inline count_offending_pairs() {
  unfenced_pair_count = 0;
  included_pair_count = 0;
  for (anchor : opening_position .. head) {
    for (other_anchor : opening_position .. head) {
      low = (anchor < other_anchor -> anchor : other_anchor);
      high = get_maximum(anchor, other_anchor);
      if
      :: has_member(get_evidence_anchors(YES), anchor) &&
         has_member(get_evidence_anchors(NO), other_anchor) && is_under_current_keys(low) ->
        unfenced_pair_count = unfenced_pair_count + has_no_fence_between;
        included_pair_count = included_pair_count + was_included_below((anchor == low -> YES : NO))
      :: else
      fi
    }
  }
  skip
}

#define has_offense (contradicts_tally || unfenced_pair_count > 0 || included_pair_count > 0)
