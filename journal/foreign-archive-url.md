# A foreign data directory chose where an auditor's credentials went

**Found by** a model's reading of the archive tier.

**Cause.** A data directory records its archive's URL, and `audit`, `export`, `extract` and `restore` fetched the archived segments from it. The directory can come from the audited party.
Its URL names any endpoint, and any local `credentials_file` or else the environment. That host got the access key's ID and the session token, though no secret key.

| Option | Verdict |
| --- | --- |
| Trust a directory that the user owns | An unpacked copy is the user's |
| Fetch without credentials | The command still contacts a host that another party chose, and private buckets fail |
| **Refuse, and print the URL, unless `--trust-archive-url` is given** | Chosen |

`backup` runs on the operator's own node, and needs no option. Nor does an archive in a directory, of which only segments are read.

**Cost.** Scripts that read a data directory with a bucket need the option.

**Test.** `BucketCommandsTest.servesOldReceiptsFromTheBucketAndRestoresWithoutCopyingThem`, in which each command exits with 2 without the option and with 0 with it.
