# A fix stopped repairs between releases

Found by an independent model-run test of the storage fixes.

**Symptom.** During a rolling upgrade, a new node could not repair a block from its peers.

**Cause.** The fix of [the scrubber](scrubber-never-wraps.md) raised the version of all storage messages for one new field.

**Fix.** The version is 1 again, and the request for a confirmation has a new tag. The old tag is refused, since its answer would
confirm unread blocks.

**Test.** `StorageMessageTest`, which failed with version 2.

**Cost.** Between releases nothing is confirmed, so retention waits until over a third of the weight runs the node's own release.
