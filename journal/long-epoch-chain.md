# After 520,000 snapshot changes, new receipts and most answers were refused

**Found by** independent model-run tests of proofs and of the ledger. `verify`, `head`, `value`, `tally` and `audit --node` all hit the limit of 4,194,304
JSON tokens, and the count never falls.

**Cause.** A proof holds all transitions from the genesis. A node sent them in one body, and the readers bounded and built one tree for the whole document.

**Fix.** A node abridges a long list for a client that accepts it, and the client fetches and verifies the rest in pages. A file's transitions are decoded one
at a time, and each has the token limit to itself.

**Limit.** The format limits a file to 256 MiB. By arithmetic, that takes over a million changes of weights or member keys, and about 200,000 of
whole nodes. The proposal stream has [its own fix](stream-transitions.md).

**Tests.** `LongEpochChainTest`, and `VerifyCommandTest.verifyReadsTransitionsBeyondTheTokenLimit`.

**Cost.** A client verifies an abridged chain twice, and a node reads the rest of the chain for each page. Not measured.

## Under rules version 4

A receipt now uses the last head of its entry's epoch, so it keeps its size. With `known_epoch`, or the commands' `--trusted-head`, it starts at that epoch and
[holds the older snapshots](range-receipts.md#size-and-the-ledgers-age) that it needs, so its size does not depend on the ledger's age. A stream sends each transition once per connection.

| Option | Verdict |
| --- | --- |
| Start every receipt at its own epoch, and keep the chain in a second file | Not chosen. An outsider could no longer verify one file against the genesis. `verify --transitions` takes such a pair. |
| Raise the verifiers' limits | Not chosen. A million transitions take about an hour to verify, at 3 ms each. |

**Test.** `ReceiptCommandsTest.aReceiptDoesNotGrowWithLaterEpochsAndCanStartAtATrustedHead`, which failed with the latest head as the default.
It has six epochs; no test builds a million.

**Still open.** A receipt of rules versions 1 to 3 from before the trusted epoch holds all transitions up to that epoch, since no header log covers its snapshot.

## A head expired during the verification

On a busy machine, `head` and `value` exited with 3 behind 530 epochs of 1,000 key changes. The head was older than `--max-age` once its transitions were verified,
and each retry repeated the first request, with its `known_epoch`, and so the whole verification.

| Option | Verdict |
| --- | --- |
| Judge the age at the answer's arrival | Not chosen. The command would print a head that is older than the maximum age. |
| **Build the request of each attempt from the latest verified epoch** | Chosen. The retry has no transitions, and its head gets the same check. |

That alone was wrong with several URLs: a poll stops waiting for a node after an invalid answer, so a replay that another node had delivered earlier won.
A node is now still awaited if the client's epoch advanced during its attempt. The head of a list keeps its first `known_epoch`, since saved pages carry its transitions and it has no maximum age.

**Tests.** In `FaultyValueReadsTest`, `asksAgainFromTheVerifiedEpochIfTheHeadExpiresWithItsTransitions` failed with the fixed request, and
`aReplayDoesNotWinWhileAnExpiredAnswerIsRequestedAgain` printed the replaced value without the wait. Both delay the answer in a proxy, in place of a long chain.

**On the long chain,** with `--max-age 6s --timeout 45s` and both versions side by side, `head` and `value` now succeeded after 24 and 44 s. Before, each exited with 3.

**Still open.** The client verifies an abridged chain twice, which took 19 s here. `value` of a governance key took about twice as long, we suppose because it fetches the chain again.
With five commands and four nodes on three cores it exceeded a timeout of 45 s. With two test suites on those cores too, so did `head` and `tally`.
