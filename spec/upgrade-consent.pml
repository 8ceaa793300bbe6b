/*
 * The threshold of the upgrade to rules version 4. upgrade.pml covers the safety of its boundary.
 *
 * An honest node consents by running the new software, and may return to the old one until the
 * boundary is final. The Byzantine node signs everything, or withholds it, and carries certificates
 * between the two programs. The old one notarizes no boundary, but finalizes any notarized block.
 */

#include "common.pml"

declare_property(upgrade_has_threshold);
declare_property(final_boundary_can_close_epoch);

#define THRESHOLD_WEIGHT 8 /* That of charter_change. The quorum is 7. */

#define get_weight(signers) \
  (HEAVIEST_WEIGHT * has_member(signers, 0) + 2 * has_member(signers, 1) + has_member(signers, 2) + \
   has_member(signers, 3) + BYZANTINE_WEIGHT)

byte upgraded_nodes;
byte consent_signers; /* Every node that has run the new software. */
byte notarize_signers;
byte finalize_signers;

#define has_consent_certificate (get_weight(consent_signers) >= THRESHOLD_WEIGHT)

#if defined(FAULT_THRESHOLD_APPLIES_TO_FINALIZATION)
#define is_valid_boundary true
#define is_epoch_closed (get_weight(finalize_signers) >= THRESHOLD_WEIGHT)
#elif defined(FAULT_QUORUM_SUFFICES_FOR_UPGRADE)
#define is_valid_boundary true
#define is_epoch_closed is_quorum(finalize_signers)
#else
#define is_valid_boundary has_consent_certificate
#define is_epoch_closed is_quorum(finalize_signers)
#endif

active [HONEST_COUNT] proctype run_node() {
  do
  :: d_step {
      if
      :: !has_member(upgraded_nodes, _pid) ->
        add_member(upgraded_nodes, _pid);
        add_member(consent_signers, _pid)
      :: else -> upgraded_nodes = upgraded_nodes & ~(1 << _pid)
      fi
    }
  :: d_step { has_member(upgraded_nodes, _pid) && is_valid_boundary -> add_member(notarize_signers, _pid) }
  :: d_step {
      is_quorum(notarize_signers) ->
      add_member(finalize_signers, _pid);
      check_property(upgrade_has_threshold, !is_epoch_closed || has_consent_certificate);
      /* No other block can follow a boundary that a quorum has finalized. */
      check_property(final_boundary_can_close_epoch, !is_quorum(finalize_signers) || is_epoch_closed)
    }
  od
}
