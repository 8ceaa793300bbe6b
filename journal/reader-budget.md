# Bounding readers

## Problem

100 clients that paged through entries of 16 KiB ended a node with `OutOfMemoryError`. The limit on response bytes was
taken after the page was loaded, and a page loaded 1,000 entries (16 MiB) before it was cut to 2 MiB. Handlers run on virtual
threads, so as many loaded at once as the machine has cores. Each commit also woke every event stream from the replica
thread, and each stream decoded every entry before it applied its filter.

## Options

| Option | Verdict |
| --- | --- |
| Reserve the worst-case bytes of a page from the existing limiter | Bounds the heap but not the CPU, and refuses small queries because of large ones |
| Cap the virtual thread scheduler at two carriers | One flag, but no fairness, and sync and webhooks share that scheduler |
| Two platform threads of the lowest priority behind a queue in which addresses take turns (chosen) | A waiting query holds nothing. The heap is bounded by two pages, and the replica preempts readers. |

The search itself now ends a page at 2 MiB. Event streams search through the index's tags, so a stream whose filter matches
nothing reads no block. Waiters share a latch and wake one another, so a commit wakes one thread.

## Result

One run on a loaded machine, four nodes, 4,000 entries of 16 KiB: the node served 400 page readers and 800 event streams,
with 0.8 to 1.0 GB resident. That is far above two pages, and a [later run](memory-under-readers.md) shows why. The effect on commit latency is not
measured.

## Clients that disconnect

1,000 clients asked for a large page and gave up after 5 s. Their queries stayed queued, and that address got no answer for up to a
minute. Interrupting a request's thread was rejected, because an interrupt closes a file channel that the thread is using. A request
now marks the places where it only waits, and a disconnect interrupts it there and removes its query. The address was
served again 1.1 s after the last disconnect, of which 1 s is the test's own pause.
