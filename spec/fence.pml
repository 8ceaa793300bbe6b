/*
 * Fences, key changes and the offense table, for one voter and one proposal number.
 *
 * The chain is reduced to its positions: the admission, the opening, each fence and each key change.
 * Anchor p stands for every block from position p up to the next position. The leader is Byzantine:
 * it includes any record or fence that was ever signed, at any time and any number of times. The
 * node reads a final state that may be arbitrarily old, so every position above it is unfinalized
 * from the node's viewpoint. anchor.pml covers the blocks that are then abandoned.
 *
 * Without a symbol the voter is honest. STOLEN_KEY adds a thief who signs anything with the first
 * key. COMPROMISED_NODE lets the node lie to an honest separate signer. OFFENDER replaces the voter
 * by one that signs both choices and commits fences at will. PAUSED_PROCESS lets a replaced process
 * resume. INCLUSION_PROOF adds the evidence of rules version 5, which removes the exception that
 * fence-offender.pml states for version 4.
 */

#include "common.pml"

declare_property(honest_voter_is_not_accused);
declare_property(intact_journal_signs_one_choice);
declare_property(stale_fence_is_invalid);
declare_property(choice_is_recorded);
declare_property(countable_pair_is_offense);

#define PROCESS_COUNT 3 /* A process's number is also its nonce. */
#define MAX_POSITION 5
#define NO_NONCE 0

#define BLANK 0
#define YES 1
#define NO 2

/* The ledger. Position 0 is the admission, or the upgrade to rules version 4. */
byte head;
byte opening_position;    /* 0 before the opening. */
byte fence_position;      /* Of the latest fence, key change or admission. */
byte fence_positions = 1; /* The set of all of them, for this voter number. */
byte key_position;        /* Of the latest key change or admission. */
bit key;
byte last_nonce;
byte tally;
bool is_past_deadline;
/* By choice: the head when a block first included a record with it, plus 1. 0 if none has. */
byte inclusion_position[3];

/* Everything that was ever signed. */
byte signed_anchors[4];                      /* A set of anchors for each key and choice. */
byte signed_predecessors[PROCESS_COUNT + 1]; /* By nonce: the set of previous nonces that it names. */
#define get_anchors(signing_key, choice) signed_anchors[2 * (signing_key) + (choice) - 1]

/* The running process, its journal, and the final state that it has read. */
byte process = 1;
byte journal;
bool is_sent; /* This process has signed the choice above final_fence_position. */
bool is_fence_final;
byte final_fence_position;
bit final_key;
byte final_tally;
bool is_final_past_deadline;

/* Observer variables, which no rule reads. */
byte acknowledged_choice; /* The choice that the journal must hold. */
bool was_journal_damaged;

hidden byte anchor, other_anchor, low, high, unfenced_pair_count, included_pair_count;

#define get_range(first, last) ((2 << (last)) - (1 << (first)))
#define get_opposite(choice) (YES + NO - (choice))
#define is_opened (opening_position > 0)

#include "fence-ledger.pml"
#ifdef OFFENDER
#include "fence-offender.pml"
#else
#include "fence-voter.pml"
#endif
