# Operator commands with a node that is down or faulty

`ballots list` for a member with 12 nodes took 31 s if one was down, since every operator call retried until `--timeout`.

| Option | Result |
| --- | --- |
| Document the wait | Tried first. It left the most common listing at half a minute. |
| One attempt per node | Not built: a single URL could no longer wait for a node that restarts |
| **A read reports a refused connection once another node has answered** | Kept: 0.96 to 1.09 s, of which `head` alone needs 0.86 to 0.99. A vote still tries every node. A silent node still costs the timeout. |

Tests with one faulty node, and two that collude, then found five bugs in these commands:

- One node could empty `list --awaiting` by claiming a greater height. Ranking by verified heights would not do, since it can hide proposals at an equal height too. The command now prints the union of the answers.
- A false `node_id` hid an honest node's conflicting vote.
- One invalid instruction failed a whole `export`.
- `submit` did not fail over after a truncated answer.
- `release` accepted a truncated answer, and `policy diff` the result of another file.

These commands have no proofs, and print `unproved`.
