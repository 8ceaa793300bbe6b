// The one check that what a page says about the present is recent.
import { fetchHead, fetchHealth } from "./api.js";
import { formatTime } from "./format.js";
import { loadTrust } from "./trust.js";

/** The time of the last head that the node has shown. Each later answer reflects that head. */
let headTimeMs = 0;

/** Returns the time of a head within the maximum age, or throws why the node's answers may be older. */
export async function fetchRecentHeadTime() {
  if ((await fetchHealth()).confirmation_age_ms === null)
    throw new Error("This mirror is catching up, or no node has recently confirmed that it is current.");
  const maxAgeMs = 1000 * loadTrust().maxAgeSeconds;
  if (!(Math.abs(Date.now() - headTimeMs) <= maxAgeMs / 2))
    headTimeMs = (await fetchHead(maxAgeMs)).head?.timestamp_ms ?? 0;
  if (!(Math.abs(Date.now() - headTimeMs) <= maxAgeMs)) {
    throw new Error(
      `The node's head is of ${formatTime(headTimeMs)}, over ${maxAgeMs / 1000} s from this browser's clock.`,
    );
  }
  return headTimeMs;
}
