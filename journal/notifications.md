# Notifications, and finding what awaits a member

**Problem.** Nobody was told that a proposal had opened, and `list --open` paged through every earlier proposal to reach it.

## Events

| Option | Verdict |
| --- | --- |
| Each node writes a log of events | Three more rows per proposal on the main path, and a cursor is valid at one node only |
| Entries for openings and deadlines | A change of the ledger's rules |
| **Derive them on request** | Chosen: openings from blocks, outcomes from entries, deadlines from the open pages. A commit does nothing. |

The rejected options were not built. Deadlines do not follow the order of openings, so the cursor holds the last warned pair of deadline and number, and the next
deadline that can be due. A reader scans the open pages only when that one is due. A proposal that opens behind the warned pair gets its event with its opening.
`NotificationsTest` resumes 1,200 events at random positions and nodes, and gets each once.

## Lists

A page's terms hold each proposal's types, so a filter by type decodes nothing, and only pages with a match cost a tally. No index was needed.

Measured with one proposal behind 100,000 open tariffs, opened over about 800 blocks. Four nodes and the command shared three hardware threads of a busy machine.

| Request | Three or four runs |
| --- | --- |
| `/v1/members/a/awaiting?type=` | 62, 30, 21 ms |
| The same by deadline, without a filter | 102, 45, 46 ms |
| The same by key prefix, which decodes every proposal | 134, 104, 96 ms |
| `/v1/operator/ballots?type=` | 53, 15, 11 ms |
| `ballots list --type`, with the JVM's start | 0.71, 0.73, 0.71 s |
| `list --open --awaiting --type`, just after a restart and under more load | 1.39, 0.99, 0.91, 0.99 s; `head` took 0.89 s |

Once each: `policy diff` took 1.5 s, `ballots release --all` at four nodes 1.2 s, and `watch` printed all 100,001 deadline events in 27 s.

**Limit.** The time grows with the number of open pages. 100,000 proposals that opened one per block were not tried.
