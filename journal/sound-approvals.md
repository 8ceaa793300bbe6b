# Sound approvals

## Problem

A review found three ways to a yes that the policy's author did not mean.

| Input | Result |
| --- | --- |
| The example's 5% cap, a price of 100, and proposals for 95 and 105 together | Both passed: a step of 10.5% |
| 15 steps of 4.9% | The price doubled in 2 s, because rules saw no time |
| The rule `value == 0` votes no; the value `-0.0` | The node voted yes, while `policy test` said no |

## A yes that read the key

A ballot is cast long before the outcome, and the key can change in between.

| Option | Result |
| --- | --- |
| Hold a ballot while another proposal on the key is open | Unsound: the others can pass that proposal without this node, whose earlier yes still counts. One member could also freeze a key. |
| Decide from the expression's text whether it reads the state | Every yes below such a rule would need a version, even for another type |
| **Record whether an evaluated condition read it** | Chosen. The variables were lazy already, so it costs one flag. |

A false condition counts too: in "no above twice the current price, else yes", the yes depends on the price. The ledger
supersedes a proposal whose `expected_version` is stale, so with equal versions the yes applies to the value that was read.

Rules get the block's time and the time of the last change. A lower bound on their difference is sound, because both only
get safer until the outcome: time grows, and the version is fixed. Rows of rules version 1 hold no time. Reading 0 would
make yesterday's change look 57 years old, so the rule fails instead, until the key changes once.

We first missed that `current_value` can now be a value that is not in force: an approved 200 for next year would let an
old cap approve 205 for today. A version 1 file leaves that to the operator.

## Webhooks

The node cannot see whether a webhook used `current_value`.

| Option for a file that does not say | Result |
| --- | --- |
| Omit the field unless the version is pinned | A webhook would take the key for unset, and approve anything |
| Treat the yes as dependent if the key had a value | Built first (commit `12967a4`). Sound except for a key's first value, but at the upgrade every existing webhook stops approving unversioned proposals on existing keys, at all members at once. |
| **Version 1 files keep the old meaning; in version 2 files the yes needs the version** | Chosen. An old webhook that compares with `current_value` keeps the flaw until its file sets `reads_current_value: true`; the changelog says so. |

With `reads_current_value: false` the request omits the state, so the declaration holds by construction.

Several changes reach a webhook as separate items under derived IDs. A `changes` list in one item would make an old
webhook judge the first change, or none, and approve all of them.

## Numbers

The node parsed `-0.0` to a negative zero, which cel-java 0.15 orders below the integer 0. `policy test` went through a
`BigDecimal`, which has no such zero. Both now derive the double from the decimal value.

Lost digits were the same kind of fault: `500.00000000000000001 > 500` was false, and `-1e-400 < 0` too.

| Option | Result |
| --- | --- |
| Give rules exact decimals | CEL has no such type, and every operator would need replacing |
| Fail on any number that a double cannot hold | A 20-digit identifier in a value would make `value == 0` manual |
| **Try the nearest double and both neighbors; vote only if all agree** | Chosen. Exact numbers cost nothing more. Three inexact ones cost 27 evaluations, which is the limit. |

All-down and all-up would not be enough: `a > b` gives the same answer twice when both lie between the same doubles.

After that fix we tried computed numbers, expecting nothing. For the value 0, `-value < 0` was true and `value * -1.0 >= 0`
false, and `0.0 / 0.0 > 5` was true. Six functions are therefore replaced by ones that return no negative zero and fail on
NaN. Replacing only their double overloads broke calls on JSON values, which select among the overloads bound together.

`policy test` now builds a real proposal from a sample, so the ledger's limits apply, and it converts no types.
