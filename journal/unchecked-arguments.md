# Arguments that were accepted with another meaning

**Problem.** `backup --output s3://archive/cirrane` exited with 0 and created a local directory `s3:`. An unknown `--member` gave no rows and exit code 0.
A password in `--node` went into the `Host` header and into error messages.

| Argument | Fix | Rejected option |
| --- | --- | --- |
| Any path | One converter refuses a URL, `host:path`, an unexpanded `~`, `-` and the empty string | Refusing every colon before the first slash, as rsync reads it, would break `backup-$(date -Is)`. So a digit after the colon is allowed. |
| `--member` | It must be in the genesis, the current snapshot or a transition. `export` checks the epochs that it audits. | The current snapshot alone would refuse a former member, whose entries remain |
| `--accept-dominant-member` | It must be a member before or after the change | |
| A node's URL | User information is refused, and no error repeats the URL | Basic authentication shares its header with the operator token, and a command line shows the password to every local user. Redaction fails for a password with a comma, at which the option is split. |

A `--key` is free text, so an unknown one is an empty result.

**Test.** `ArgumentsTest`, `CheckedResultsTest.refusesAnUnknownMember` and `refusesAnUnknownDominantMember`.
