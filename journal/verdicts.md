# What counts as a verdict

## Problem

Exit code 1 of `verify` means "this proof is invalid", and the explorer's green banner means "this file is valid". Both
appeared for other reasons.

| Input | Answer | Cause |
| --- | --- | --- |
| A valid receipt under `JAVA_TOOL_OPTIONS=-XX:+UseG1GC` | 1 | The JVM exits with 1 when it cannot start |
| A valid receipt without libstdc++ | 1 | An `UnsatisfiedLinkError` passed picocli's handler, which takes only exceptions |
| `verifier-js` without `node_modules` | 1 | Node.js exits with 1 when a static import fails |
| A genuine head file | 1 | Everything unrecognized was parsed as a receipt |
| An old receipt and a later genuine head | 1 | "Not proved by these files" was treated as "false" |
| An altered receipt, chosen again under the same name | Valid | A file input reports no change for the same path, so the old verdict stayed |
| One valid and two altered receipts, dropped together | Valid | Only the first file was read, and the verdict named no file |

## Options for the JVM's exit code

| Option | Result |
| --- | --- |
| Remove the conflicting collector flag | Done, but it covers one cause. A wrong option, a memory limit and a damaged jar also give 1. |
| Start the JVM once with `--dry-run` first | Not built: it doubles the JVM's start for every command |
| The command returns 65 for a negative result, and the launcher maps 65 to 1 and 1 to 3 (chosen) | Covers every cause. The launcher can no longer `exec`, so it forwards signals, and the JVM exits when the launcher is killed. `node` and `signer` give no verdict and still `exec`. |

## Decisions

- A verdict needs all of its inputs. A head without the transitions to its epoch, two heads without a consistency proof
  and a later rules version give exit code 2 and name what is missing.
- `head --output` adds the transitions to the file, so that a saved head verifies alone. The other fields are unchanged.
- The explorer copies a file's bytes when it is chosen, clears the input, and shows each verdict under its file's name.
  Its worker loads with the page, so local files verify while the node hangs.
