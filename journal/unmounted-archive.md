# Segments moved below the mount point of an unmounted archive

**Found by** model-run tests of the operator's tools. After one short unmount before the first move, every later unmount went unnoticed: segments moved to the local mount point, were deleted from `segments/`, and vanished with the next mount.

**Cause.** The tier created its marker whenever it was missing and no segment was archived. The stray marker was equal to the real one. The marker was also checked only at the start of a pass, which can last for hours.

**Options.**

| Option | Result |
| --- | --- |
| Create no directory | The mount point exists, and a first start must be able to create the archive in it |
| Record locally that the marker was written | Misses the stray markers that exist already |
| A random ID in the marker | The previous release would refuse the archive after a rollback |
| A random ID in a second object, with a local copy | Chosen |

**Fix.** `ArchiveClaim` writes both objects once per location, and afterwards requires them: in each pass, after each upload, and before each deletion. Until a segment has moved, another URL is a new location.

**Limit.** A volume that is unmounted at the very first start cannot be told from a local directory. The tier reports a fault as soon as it is mounted.

**The same kind**, by reading: an unreachable archive passed for an answer in three more places.

| Place | Was | Is |
| --- | --- | --- |
| A pruning peer asks who holds the history | Confirmed, if the query started above the archived blocks | Nothing is confirmed during a fault |
| `audit --data-dir` | `valid: false` | Exit code 3 |
| An outdated state reads an archived block that is not fetched yet | Damage: the node stopped and deleted its index | The read is unavailable |

**Cost.** One more small read per pass of 5 s, and four per segment.

**Tests.** Without the fix, these cases of `ArchiveTierTest` fail: `movesNothingBelowAMountPointBeforeTheFirstSegment`, `keepsASegmentIfTheArchiveIsUnmountedDuringAPass`,
`anUnmountedArchiveIsNeitherConfirmedNorAuditedAsDamaged` and `takesAnArchivedBlockThatIsNotFetchedYetForNoDamage`.
