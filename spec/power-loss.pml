/*
 * Certificates that survive a power loss on all nodes, included by ordering.pml.
 *
 * A nullification at view v moves nodes out of its window for good. The next leader then needs the
 * certificate that entered v. If no honest journal holds it, no block can ever be valid again.
 */

#ifdef POWER_LOSS

declare_property(parent_is_recoverable);

/* An honest journal holds the certificate that entered the current view (initially the base). */
bool is_entry_journaled = true;

inline check_entry_certificate_is_journaled() {
#ifndef FAULT_NULLIFY_WITHOUT_ENTRY_CERTIFICATE
  is_entry_journaled = is_entry_journaled || signers != 0;
#endif
  /* Only the lowest nullification of a window matters: it covers the others. */
  check_property(parent_is_recoverable,
                 !is_view_nullified || is_window_nullified || is_entry_journaled);
  is_entry_journaled = false
}

inline journal_notarization() {
  is_entry_journaled = is_entry_journaled || signers != 0
}

#else
#define check_entry_certificate_is_journaled() skip
#define journal_notarization() skip
#endif
