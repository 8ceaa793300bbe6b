/*
 * Anchors on a tree of blocks, and a signer that does not trust its node.
 *
 *   BASE -+- A -+- AA             Each block opens one proposal: number 0 at height 1, and number 1
 *         |     +- AB             at height 2. No block is known to lose before another is final.
 *         |     +- FORGED_NUMBER  An invalid header, which claims number 0 again.
 *         +- B -+- BA
 *               +- FORGED_LOG     An invalid header, whose header log holds A.
 *
 * The node asks for any choice, number and anchor in any order, reports finalizations late or skips
 * them, and releases any number. An honest node is one such schedule. fence.pml covers restarts.
 */

#include "common.pml"

declare_property(anchor_fixes_proposal);
declare_property(signature_has_first_choice);
declare_property(choice_is_recorded);

#define BASE 0
#define A 1
#define B 2
#define AA 3
#define AB 4
#define BA 5
#define FORGED_NUMBER 6
#define FORGED_LOG 7
#define LAST_BLOCK 7
#define BLOCK_COUNT 8
#define NUMBER_COUNT 2

#define BLANK 0
#define YES 1
#define NO 2

#define get_height(block) ((block) == BASE -> 0 : ((block) <= B -> 1 : 2))
#define get_parent(block) ((block) <= B -> BASE : ((block) == BA || (block) == FORGED_LOG -> B : A))
#define is_on_branch(block, tip) ((block) == (tip) || (block) == get_parent(tip) || (block) == BASE)
#define get_number(block) ((block) == FORGED_NUMBER -> 0 : get_height(block) - 1)
/* The block that opened `number` on the branch of `tip`, or BASE if there is none. */
#define get_opening(tip, number) \
  (get_number(tip) == (number) -> (tip) : (get_number(tip) > (number) -> get_parent(tip) : BASE))

/* The opening that evidence and receipts prove from the anchor's header log. */
#define proved_opening (anchor == FORGED_LOG && number == 0 -> A : get_opening(anchor, number))

/* The ledger. */
byte ledger_head;
bool is_head_anchor_pruned; /* Number 1 is past its deadline, and number 0 is not. */

/* The signer. */
byte signer_head;
byte choice_by_opening[BLOCK_COUNT];
byte choice_by_number[NUMBER_COUNT];
byte released_numbers;

/* The node: by opening, the anchor of its last record with that proposal. */
byte last_anchor[BLOCK_COUNT];

/* Observer variable: by opening, the first choice that was signed on its proposal. */
byte first_choice[BLOCK_COUNT];

byte anchor, number, choice, block, new_head;

inline clear_temporaries() {
  anchor = 0;
  number = 0;
  choice = 0;
  block = 0
}

#ifdef FAULT_ANCHOR_IS_ONLY_A_HEIGHT
#define is_ancestor(anchor) (anchor <= BA && get_height(anchor) <= get_height(ledger_head))
#else
#define is_ancestor(anchor) is_on_branch(anchor, ledger_head)
#endif

#ifdef FAULT_NUMBER_ABOVE_ANCHOR
#define is_opened_by(anchor, number) (get_opening(ledger_head, number) != BASE)
#else
#define is_opened_by(anchor, number) (get_opening(anchor, number) != BASE)
#endif

#define is_pruned(anchor) (is_head_anchor_pruned && anchor == ledger_head)
#define is_valid_record(anchor, number) \
  (is_ancestor(anchor) && !is_pruned(anchor) && is_opened_by(anchor, number))

#define is_final_number(number) (number < get_height(signer_head))

#ifdef FAULT_UNFINALIZED_CHOICE_KEPT_BY_NUMBER
#define get_journal_key(opening) (get_number(opening) == 0 -> A : AA)
#else
#define get_journal_key(opening) (opening)
#endif

#ifdef FAULT_SIGNER_ACCEPTS_ANY_BRANCH
#define is_compatible_with_signer_head(anchor) true
#else
#define is_compatible_with_signer_head(anchor) \
  (is_on_branch(anchor, signer_head) || is_on_branch(signer_head, anchor))
#endif

#ifdef FAULT_SIGNER_IGNORES_NUMBER_CONTIGUITY
#define has_contiguous_numbers(anchor) true
#else
#define has_contiguous_numbers(anchor) (anchor != FORGED_NUMBER)
#endif

#ifdef FAULT_SIGNER_TRUSTS_HEADER_ROOT
#define has_valid_header_root(anchor) true
#else
#define has_valid_header_root(anchor) (anchor != FORGED_LOG)
#endif

#ifdef FAULT_SIGNER_SIGNS_RELEASED_NUMBER
#define is_released(number) false
#else
#define is_released(number) has_member(released_numbers, number)
#endif

#define is_request_accepted \
  (is_compatible_with_signer_head(anchor) && has_contiguous_numbers(anchor) && \
   has_valid_header_root(anchor) && get_opening(anchor, number) != BASE && !is_released(number))

inline keep_first_choice(stored_choice) {
  stored_choice = (stored_choice == BLANK -> choice : stored_choice);
  choice = stored_choice
}

/* The signer signs its journaled choice if it has one, and otherwise journals `choice`. */
inline sign_record() {
  block = get_opening(anchor, number);
  if
  :: is_final_number(number) -> keep_first_choice(choice_by_number[number])
  :: else -> keep_first_choice(choice_by_opening[get_journal_key(block)])
  fi;
  last_anchor[block] = anchor
}

inline request_signature() {
  block = proved_opening;
  first_choice[block] = (first_choice[block] == BLANK -> choice : first_choice[block]);
#ifdef FAULT_BRANCH_SWITCH_DROPS_CHOICES
  for (block : A .. LAST_BLOCK) {
    choice_by_opening[block] = (is_on_branch(block, anchor) -> choice_by_opening[block] : BLANK)
  }
#endif
  sign_record();
  check_property(signature_has_first_choice, choice == first_choice[proved_opening])
}

#ifdef FAULT_SIGNER_SKIPS_PENDING_OPENING
#define is_proved_ancestor(block) (block == new_head)
#else
#define is_proved_ancestor(block) is_on_branch(block, new_head)
#endif

/* The signer needs the final header at the height of each opening that it holds a choice for. */
inline advance_signer_head() {
  for (block : A .. LAST_BLOCK) {
    if
    :: is_proved_ancestor(block) && !is_final_number(get_number(block)) ->
      choice_by_number[get_number(block)] = choice_by_opening[get_journal_key(block)]
    :: else
    fi
  }
  for (block : A .. LAST_BLOCK) {
    choice_by_opening[block] = (get_height(block) > get_height(new_head) -> choice_by_opening[block] : BLANK)
  }
  signer_head = new_head;
  new_head = 0
}

#ifdef FAULT_SIGNER_TRUSTS_REPORTED_HEAD
#define has_finalization(block) true
#else
#define has_finalization(block) is_on_branch(block, ledger_head)
#endif

#if defined(FAULT_NO_SIGNING_AFTER_ABANDONED_ANCHOR)
#define needs_new_record(anchor) is_pruned(anchor)
#elif defined(FAULT_NO_SIGNING_AFTER_PRUNED_ANCHOR)
#define needs_new_record(anchor) (!is_ancestor(anchor))
#else
#define needs_new_record(anchor) (!is_ancestor(anchor) || is_pruned(anchor))
#endif

/* From any state, an honest node and honest leaders record the choice on number 0. */
inline check_recovery() {
  new_head = ledger_head;
  advance_signer_head();
  block = get_parent(ledger_head);
  choice = choice_by_number[0];
  if
  :: choice != BLANK && needs_new_record(last_anchor[block]) -> anchor = block; sign_record()
  :: else
  fi;
  check_property(choice_is_recorded, choice == first_choice[block] && is_valid_record(last_anchor[block], 0))
}

active proctype run_node_and_signer() {
  do
  :: atomic {
      select(anchor : A .. LAST_BLOCK);
      select(number : 0 .. 1);
      select(choice : YES .. NO);
      d_step {
        check_property(anchor_fixes_proposal, !is_valid_record(anchor, number) ||
                       get_opening(anchor, number) == get_opening(ledger_head, number));
        if
        :: is_request_accepted -> request_signature()
        :: else
        fi;
        clear_temporaries()
      }
    }
  :: atomic {
      select(new_head : A .. BA);
      d_step {
        if
        :: get_parent(new_head) == ledger_head -> ledger_head = new_head
        :: get_parent(new_head) != ledger_head && has_finalization(new_head) &&
           get_height(new_head) > get_height(signer_head) -> advance_signer_head()
        :: else
        fi;
        new_head = 0;
        clear_temporaries()
      }
    }
  :: get_height(ledger_head) == 2 -> is_head_anchor_pruned = true
  :: d_step { is_final_number(0) -> choice_by_number[0] = BLANK; add_member(released_numbers, 0) }
  :: atomic {
      get_height(ledger_head) == 2 && first_choice[get_parent(ledger_head)] != BLANK &&
      released_numbers == 0 ->
      d_step { check_recovery() };
      false /* Ends this path. */
    }
  od
}
