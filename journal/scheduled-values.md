# Scheduled and cancelled values

## Problem

The value in force is the highest version whose time has come. So if July's price passes and then April's, July's is never in
force. Only `/v1/values` applied that rule. `history`, the explorer's table and both dispatcher examples each derived "in force
from" from the entry alone, and showed or applied July's price. `keys` showed only the highest version, so with April and then July
scheduled, April was invisible. Nobody was told of a cancellation.

## Options

| Option | Result |
| --- | --- |
| Change the rule, so that the latest time wins | It changes the meaning of recorded decisions, and leaves no way to cancel a value. Not built. |
| Each reader computes statuses from entries | A page of history needs all later versions, and the rule would exist four times. Not built. |
| Add fields to `/v1/keys` and to the dry run | The released Java client fails on unknown fields, so upgrading a node would break it. Not built. |
| Two new routes, `/v1/history` and `/v1/schedules` | Chosen. They read the existing index rows of dated versions, so no stored format changes. |

`/v1/schedules` takes many keys, because a file has many rows. It answers a prefix of them within a bound on its work, and the
caller asks again for the rest. `ArchiveQueryTest` compares both routes with the value in force on a random ledger.

The dispatchers trust no node, so they cannot use these routes. They use `ValueSchedule` and its JavaScript counterpart, which run
the cases of `test-vectors/schedules.json`.

## The check before a submission

`propose` and `submit` ask for the schedules before they submit, which costs one read barrier. A check beside the submission could
see the state after it, and would warn too late. The check gets at most 5 s per request and only warns if it fails, since a node
without a quorum must still take a proposal. Refusing was rejected: cancelling is how a scheduled value is corrected.

## Dry runs of a file

A node forecasts each proposal against today's state, so the second row of a key was `would_be_superseded`, although the real run
passed it. The opposite error existed too. The command now applies the rows in order with the ledger's `PendingChanges`.

Rows on different keys are concurrent in a real run. A row that only an earlier row on another key makes valid, such as a node after
its member, therefore keeps the node's verdict. Submitting such rows one by one was rejected, because with manual votes the second
would not open for days. `--atomic` is the way to order them.
