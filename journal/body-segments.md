# Sending a body while it is built

## Problem

Under rules version 3 a leader sent loose inputs ahead, and then a compact block with an index per input. Inputs could outlive their view, so the leader tracked
where each had been sent, what followers had evicted and how much no block had taken. A follower could verify on arrival, but execute only with the whole block.
A body of version 4 is its parts in order.

## Options

| Option | Result |
| --- | --- |
| Keep the compact block | No execution on arrival, and the bookkeeping stays. |
| Stream the body's bytes in chunks of equal size | Not built. It handles a proposal of 128 KiB, but a follower needs a buffer per view, can verify nothing after a gap, and decodes twice. |
| Whole parts in segments that name the parent and the time | Chosen. A block with a proposal above 64 KiB travels whole, as before. |

The leader seals a part before the input that would overflow its segment. Splitting parts inside the executor was rejected: followers use the same class, so the split would count toward the
limit of 256 parts, and change validity.

## Consequences

- A block's time is fixed up to one interval before its build. A draft is abandoned after 600 ms, far within the 2 s that voters allow.
- A segment belongs to one parent. The next leader starts on a block that is not notarized yet, as it did before, so it must be able to abandon a draft. Only proposals and single records
  are taken ahead, and both pools can take them back.
- A follower trusts nothing in a segment's header. It uses the execution only if the block's parent, time and first segments are those that it executed. The comparisons of the time and of both ends of the range each have a test that fails without them.
- A faulty leader could name one parent in 64 views, or restart a body 127 times. A follower executes only on its newest block, for the next view or the start of a window, three times each.
- Aggregates are not verified on arrival. Without the executed budget, 127 segments could each hold 128 pairings.

`BodyStreamer` has about 110 lines, against 253 for `BlockStreamer`. `CompactBlock`, `StreamedInputs` and `LegacyPartFormat` go with the old path.

## Not measured

What execution on arrival gains by itself. The simulator charges execution in `Ledger.execute`, which such a block does not call, so its latencies leave that work out.
