# Bounding the blocks that a leader can make a node hold

## The problem

A leader with 4% of the weight signed 300 blocks of 4 MiB in its own far windows, each the parent of the next, and then
proposed one child of that chain in its current window. Every honest node fetched the ancestors one by one and exited
with `OutOfMemoryError` within 20 s. No block conflicted with another, so there was no evidence.

The only limit was a lead of 12 views, and it applied to pushed blocks alone. A requested block skipped it, on the
assumption that a node requests only what it needs. But the leader chooses what a node requests.

## Options

| Option | Result |
| --- | --- |
| Apply the view limit to fetched blocks too | Stops that one attack. Each of 11 blocks in the current window can still have its own chain of ancestors there: 77 blocks, or 308 MiB. In `BlockMemoryTest` the old code held 21 of them, limited only by the order of arrival. |
| Fetch only blocks that have a certificate | Not built. A node whose vote is needed and that missed one block of the pipeline would stall the window. |
| A budget per leader, across windows | Not built. Blocks that a node has voted for must stay until a commit passes them. After enough nullified windows every honest leader's budget would be full, and nothing could commit to free it. |
| One budget for all leaders | Not built. A faulty leader could fill it with blocks of the next window or of past ones, and exclude an honest leader. |
| **A budget per window, for blocks without a certificate** | Chosen. The node holds none of the 120 far blocks (before: all), and stays within the budget in the second attack. |

`BlockMemoryTest.anHonestNodeHoldsAtMostOneWindowBudgetOfThem` runs both attacks. It replaces the original reproduction, which patched classes that no longer exist.

## The rule

A block is certified if it or a descendant is notarized. Honest nodes have executed it, so a faulty leader cannot produce
such blocks at will, and they are not charged.

| Blocks | Limit | Beyond it |
| --- | --- | --- |
| Uncertified, in the current or the next window | 16 MiB per window and 2 per view; one at the current view always fits | Refused, and fetched when due |
| Uncertified, in a later window | None are held or requested | Refused |
| Uncertified, in past windows, not on disk | 16 MiB together | Evicted |
| Final, but waiting for an ancestor | 32 blocks and 32 MiB (before: 32 blocks, so 128 MiB) | Evicted; catch-up fetches them |
| Messages of the next epoch | 1 MiB per peer, 8 MiB together, 4 KiB reserved per peer (before: one peer could take all) | Dropped |

Requests for certified blocks go first. They used to go by view, and a leader chooses the views that it claims.

## What stays unbounded

A block that the node has written to disk in order to vote stays until a commit passes it, because a notarization that the
node has not seen may depend on that copy. A faulty leader can therefore leave 16 MiB of valid blocks per window that it
leads, until the next commit. Notarized blocks also accumulate while no finalization forms. Both need a cluster that
changes views without committing, and [end after 8 windows](stalled-views.md).

## Decoded bodies

The limits count encoded bytes, but a block kept its decoded body, even an invalid one. A ballot leaf takes 3 bytes in a body and three
objects on the heap, so a block of 0.85 MB held 32 MB by the simulator's estimate (`ExtremeFieldTest`). The memory invariant had missed
it, because it counts only the bytes of a body of 1 MiB or more.

| Option | Verdict |
| --- | --- |
| Drop the decoded body of an invalid block | Misses blocks that execute, whose forged signatures are checked later |
| Never keep a large decoded body | A commit reads the body many times, so memory would become processor time |
| A rule that limits the leaves of a block | Honest blocks need 77,000, which still is megabytes for each of 24 pending blocks |
| **A soft reference from 128 KiB on** | Costs nothing until memory is short, and covers every kind of input |

Only the last was built.
