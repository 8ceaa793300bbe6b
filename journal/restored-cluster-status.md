# A cluster that lacks its last blocks reports that every type can pass

**Found by** an independent model-run test of the operator's tools. All nodes were restored from a backup without the last decision, and kept their journals.
They rightly refused reads and decided nothing, but `status` reported health.

**Cause.** A node knows that it lacks blocks only below its journal's floor. Above it, only a read barrier shows that, and `status` ran none.

**Fix.** `status` runs the check of `/v1/ready`, and names the remedy.

**Test.** `RestoredStatusTest` failed before.

**Cost.** One read barrier per status request, which takes 2.5 s if it fails.
