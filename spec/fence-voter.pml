/* An honest voter and its signer, through restarts with any journal, included by fence.pml. */

#ifdef FAULT_FENCE_REUSES_NONCE
#define own_nonce 1
#else
#define own_nonce process
#endif

#if defined(FAULT_FENCE_NAMES_NO_PREDECESSOR)
#define is_valid_fence(nonce) (signed_predecessors[nonce] != 0 && nonce != last_nonce)
#elif defined(FAULT_FENCE_NAMES_PREDECESSOR_BY_HEIGHT)
/* A fence on an abandoned branch can have the height of any later fence. */
#define is_valid_fence(nonce) \
  (nonce != last_nonce && (has_member(signed_predecessors[nonce], last_nonce) || \
                           (last_nonce != NO_NONCE && (signed_predecessors[nonce] >> 1) != 0)))
#else
#define is_valid_fence(nonce) has_member(signed_predecessors[nonce], last_nonce)
#endif

/* With PAUSED_PROCESS: a replaced process that resumes, and the anchors that it may still use. */
byte paused_choice;
bit paused_key;
byte paused_anchors;

inline include_fence(nonce) {
#ifndef FAULT_SIGN_ABOVE_FENCE_OF_OTHER_PROCESS
  paused_anchors = paused_anchors & get_range(0, head);
#endif
  check_property(stale_fence_is_invalid, nonce > last_nonce);
  append_fence();
  last_nonce = nonce
}

/* The process names the latest fence of any branch, which any earlier process may have signed. */
inline sign_fence() {
  signed_predecessors[own_nonce] = get_range(NO_NONCE, own_nonce - 1)
}

inline read_final_state() {
#if defined(FAULT_KEY_CHANGE_REPLACES_START_FENCE)
  is_fence_final = last_nonce == own_nonce || (key_position > 0 && key_position == fence_position);
#elif defined(FAULT_ADMISSION_REPLACES_START_FENCE)
  is_fence_final = last_nonce == own_nonce || last_nonce == NO_NONCE;
#elif defined(FAULT_INTACT_JOURNAL_SKIPS_FENCE)
  is_fence_final = last_nonce == own_nonce || (last_nonce != NO_NONCE && journal != BLANK);
#else
  is_fence_final = last_nonce == own_nonce;
#endif
#if defined(FAULT_NO_SIGNING_AFTER_RESTART)
  is_sent = is_sent && key_position == 0;
#elif !defined(FAULT_NO_SIGNING_AFTER_KEY_CHANGE)
  is_sent = is_sent && final_fence_position == fence_position;
#endif
  final_fence_position = fence_position;
  final_key = key;
  final_tally = tally;
  is_final_past_deadline = is_past_deadline;
#ifdef FAULT_JOURNAL_DROPS_RECORDED_CHOICE
  journal = (tally == BLANK -> journal : BLANK);
#endif
  journal = (is_past_deadline -> BLANK : journal)
}

#ifdef FAULT_ABSENT_COLUMN_IS_BLANK
#define is_column_live true
#else
#define is_column_live (!is_final_past_deadline)
#endif

#if defined(FAULT_SIGN_OVER_RECORDED_BALLOT) || defined(COMPROMISED_NODE)
#define does_tally_permit_signing true
#else
/* On a number that was opened above its fence, the process need not read the tally. */
#define does_tally_permit_signing (final_tally == BLANK || opening_position > final_fence_position)
#endif

#define may_sign (is_opened && is_fence_final && is_column_live && does_tally_permit_signing)

#ifdef FAULT_ANCHOR_IGNORES_FENCE
#define own_anchor opening_position
#else
#define own_anchor get_maximum(opening_position, final_fence_position)
#endif

inline sign_record() {
  add_member(get_anchors(final_key, journal), own_anchor);
  is_sent = true
}

/* A record that also holds a higher number is anchored at that number's unfinalized opening. */
inline sign_records_at_later_anchors() {
  get_anchors(final_key, journal) = get_anchors(final_key, journal) | get_range(own_anchor, head);
  get_anchors(key, journal) = get_anchors(key, journal) |
    get_range(get_maximum(own_anchor, key_position), head)
}

inline make_choice() {
  if
  :: journal = YES
  :: journal = NO
  fi;
  acknowledged_choice = journal
}

inline restart() {
#ifdef PAUSED_PROCESS
  if
  :: paused_choice == BLANK && may_sign && journal != BLANK ->
    paused_choice = journal;
    paused_key = final_key;
    paused_anchors = get_range(own_anchor, MAX_POSITION)
  :: true
  fi;
#endif
  process++;
  if
#ifdef FAULT_SIGN_BEFORE_JOURNAL_SYNC
  :: journal = BLANK
#endif
  :: true /* The journal is intact. */
  :: was_journal_damaged = true; /* It is lost, or rolled back to any content. */
    select(journal : BLANK .. NO);
    acknowledged_choice = journal
  fi;
#ifndef FAULT_NO_SIGNING_AFTER_RESTART
  is_sent = false;
#endif
  is_fence_final = false;
  final_fence_position = 0;
  final_key = 0;
  final_tally = BLANK;
  is_final_past_deadline = false;
  sign_fence()
}

inline check_accusations() {
  count_offending_pairs();
#if defined(STOLEN_KEY)
  /* Until the key is retired, the thief is the voter. */
  check_property(honest_voter_is_not_accused, key == 0 || !has_offense)
#else
#if defined(COMPROMISED_NODE) && !defined(LIMIT_SIGNER_CANNOT_READ_TALLY)
  check_property(honest_voter_is_not_accused, unfenced_pair_count == 0);
#else
  check_property(honest_voter_is_not_accused, !has_offense);
#endif
  check_property(intact_journal_signs_one_choice, was_journal_damaged ||
    (get_anchors(0, YES) | get_anchors(1, YES)) == 0 || (get_anchors(0, NO) | get_anchors(1, NO)) == 0)
#endif
}

/* From any state, honest leaders and no further fault get the acknowledged choice recorded. */
inline check_recovery() {
  if
  :: is_valid_fence(own_nonce) && own_nonce != last_nonce -> include_fence(own_nonce)
  :: else
  fi;
  read_final_state();
  if
  :: may_sign && journal != BLANK && !is_sent -> sign_record()
  :: else
  fi;
  if
  :: can_count(acknowledged_choice) -> include_record(acknowledged_choice)
  :: else
  fi;
#ifdef STOLEN_KEY
  check_property(choice_is_recorded, key == 0 || was_journal_damaged || tally == acknowledged_choice)
#else
  check_property(choice_is_recorded, tally == acknowledged_choice || (was_journal_damaged && tally != BLANK))
#endif
}

#define try_fence(nonce) head < MAX_POSITION && is_valid_fence(nonce) -> include_fence(nonce)

active proctype run_voter() {
  sign_fence();
#ifdef STOLEN_KEY
  get_anchors(0, YES) = 255;
  get_anchors(0, NO) = 255;
#endif
  do
  :: atomic {
      if
      :: try_fence(1) :: try_fence(2) :: try_fence(3)
      :: is_includable(YES) -> include_record(YES)
      :: is_includable(NO) -> include_record(NO)
      :: head < MAX_POSITION && !is_opened -> append_opening()
      :: is_opened && !is_past_deadline -> pass_deadline()
      :: head < MAX_POSITION && key_position == 0 -> append_key_change(); key = 1
#ifndef STOLEN_KEY
      :: head < MAX_POSITION && key_position == 0 -> append_readmission()
#endif
      :: d_step { read_final_state() }
#if defined(FAULT_READ_TALLY_BELOW_FENCE)
      :: last_nonce == own_nonce -> is_fence_final = true; final_fence_position = fence_position
#elif defined(FAULT_SIGNER_TRUSTS_REPORTED_FENCE)
      :: is_fence_final = true
#elif defined(FAULT_JOURNAL_DROPS_CHOICE_BY_CLOCK)
      :: journal = BLANK; acknowledged_choice = BLANK
#endif
      :: is_opened && is_column_live && journal == BLANK -> make_choice()
      :: may_sign && journal != BLANK && !is_sent -> sign_record()
      :: may_sign && journal != BLANK -> sign_records_at_later_anchors()
      :: process < PROCESS_COUNT -> restart()
      :: paused_choice != BLANK ->
        get_anchors(paused_key, paused_choice) =
          get_anchors(paused_key, paused_choice) | (paused_anchors & get_range(0, head))
      fi;
      d_step { check_accusations() }
    }
#ifndef COMPROMISED_NODE
  :: atomic {
      is_opened && !is_past_deadline && acknowledged_choice != BLANK ->
      d_step { check_recovery() };
      false /* Ends this path. */
    }
#endif
  od
}
