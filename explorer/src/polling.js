import { createErrorAlert, createGroup } from "./dom.js";

const POLL_INTERVAL_MS = 2000;

/**
 * Calls `refresh` now, and then periodically while the tab is visible, until it returns false or `signal` aborts.
 *
 * @param {AbortSignal} signal
 * @param {() => Promise<boolean>} refresh
 * @returns {Promise<HTMLElement>} after the first call: an element that shows the last call's error
 */
export async function startPolling(signal, refresh) {
  const errorContainer = createGroup();
  let hasSucceeded = false;

  async function refreshAndReschedule(isFirstCall = false) {
    if (signal.aborted) return;
    try {
      if (isFirstCall || !document.hidden) {
        const shouldContinue = await refresh();
        hasSucceeded = true;
        errorContainer.replaceChildren();
        if (!shouldContinue) return;
      }
    } catch (error) {
      const alert = createErrorAlert(error);
      if (hasSucceeded) alert.append(". The data below may be out of date.");
      errorContainer.replaceChildren(alert);
    }
    setTimeout(refreshAndReschedule, POLL_INTERVAL_MS);
  }

  await refreshAndReschedule(true);
  return errorContainer;
}
