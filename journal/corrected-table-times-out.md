# One correction of a scheduled table made `keys` time out

**Found by** an independent model-run test of clients, without a fault.

**Symptom.** A second table replaced the scheduled values of 2,000 keys. Over a round trip of 80 ms, `keys` listed 1,000 in 30 s and exited with 3. The explorer made the same requests.

**Cause.** A gap before a key's first scheduled version can be a cancelled version, or [one that has just come into force](keys-omits-due-value.md). Both programs read each key's history to tell which.

**Fix.** On request, `/v1/schedules` names the version in force at the time of the schedule. If the page has the same one, nothing is missing. The client keeps that field only if both nodes' schedules are equal.
It needs a parameter, because earlier clients refuse unknown fields. Reading the page again was rejected: a node with a slower clock could hide the change.

**Tests.** Seen failing without the fix: `ConfirmedListsTest.readsNoHistoryForACorrectedSchedule`, and "reads no history for a corrected schedule" of the explorer.
`keepsAValueThatComesIntoForceBeforeTheSchedulesAreRead` now edits that field too, once as a node of each release.
In one rerun with real processes, `keys` listed all in 7.7 s, and the explorer showed 50 such keys over a round trip of 500 ms.

**Cost.** An optional parameter and field. A node of an earlier release, or a faulty one that omits the field, still causes the history requests.
