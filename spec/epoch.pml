/*
 * The epoch boundary, included by ordering.pml.
 *
 * Any block outside a boundary's chain may be a boundary block. Its descendants repeat it, and a
 * finalization of any of them closes the epoch. All nodes must start the next epoch from the same
 * boundary block, whichever certificate they see.
 */

#ifdef EPOCH

declare_property(one_epoch_base);

byte next_epoch_base;

#ifdef FAULT_DESCENDANT_CHANGES_BOUNDARY
#define may_name_boundary(properties) true
#else
#define may_name_boundary(properties) (!(properties & BOUNDARY_BITS))
#endif

inline choose_boundary(properties) {
  if
  :: may_name_boundary(properties) -> properties = (properties & ~BOUNDARY_BITS) | 2
#ifndef REJOIN
  /* The rejoin assertions do not distinguish between boundary blocks. */
  :: may_name_boundary(properties) -> properties = (properties & ~BOUNDARY_BITS) | 4
#endif
  :: true
  fi
}

inline close_epoch(properties) {
  if
  :: properties & BOUNDARY_BITS ->
    check_property(one_epoch_base,
                   next_epoch_base == 0 || next_epoch_base == (properties & BOUNDARY_BITS));
    next_epoch_base = properties & BOUNDARY_BITS
  :: else
  fi
}

#else
#define choose_boundary(properties) skip
#define close_epoch(properties) skip
#endif
