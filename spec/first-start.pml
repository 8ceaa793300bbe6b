/*
 * The first block of a new ledger on empty volumes, with every interleaving.
 *
 * Each operator tells its running node once that the ledger is new. Any node may lose its volume,
 * any number of times, and messages may be lost. A node without a journal rejoins only in a later
 * window, which rejoin.pml covers, so it signs nothing here. The Byzantine node signs both blocks
 * and shows no signature.
 */

#include "common.pml"

declare_property(no_fork);
declare_property(proved_signature_voids_first_start);

#define NO_BLOCK 2

byte signers[2];
byte commanded_nodes;

active [HONEST_COUNT] proctype run_node() {
  bool has_journal;
  bool has_consent;
  bool is_signature_proved;
  byte journaled_block = NO_BLOCK;
  bit block;
  do
  :: d_step { /* The operator's command. */
#ifndef REPEATED_COMMAND
      !has_member(commanded_nodes, _pid) &&
#endif
      !has_journal && !is_signature_proved ->
      add_member(commanded_nodes, _pid);
      has_consent = true
    }
  :: d_step { /* A peer shows a signature that the node does not know. */
      has_member(signers[0] | signers[1], _pid) && !has_journal ->
      is_signature_proved = true;
#ifndef FAULT_CONSENT_SURVIVES_PROOF
      has_consent = false
#endif
    }
  :: d_step { /* A quorum has answered. */
      has_consent ->
      check_property(proved_signature_voids_first_start, !is_signature_proved);
      has_consent = false;
      has_journal = true
    }
  :: d_step { has_journal && journaled_block == NO_BLOCK -> block = 1 - block }
  :: d_step {
      has_journal && journaled_block == NO_BLOCK ->
      journaled_block = block;
      add_member(signers[block], _pid);
      block = 0;
#ifndef REPEATED_COMMAND
      check_property(no_fork, !(is_quorum(signers[0]) && is_quorum(signers[1])))
#endif
    }
  :: d_step { /* Restart on an empty volume. */
      has_journal = false;
      journaled_block = NO_BLOCK;
      block = 0;
      is_signature_proved = false;
#ifdef FAULT_SETTING_OUTLIVES_VOLUME
      has_consent = true
#else
      has_consent = false
#endif
    }
  od
}
