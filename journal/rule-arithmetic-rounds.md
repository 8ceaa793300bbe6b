# Rounding in a rule's arithmetic decided a ballot

**Found by** a model-run test of the manual. `value > current_value * 1.1` voted no on exactly 10% more (1.13 to 1.243), `>=` missed 1.10 to 1.21, and 0.7 + 0.2 + 0.1 differed from 1.0.

**Cause.** Only the inputs were checked for digits that a double cannot hold. Results were rounded in binary, unchecked.

| Option | Verdict |
| --- | --- |
| Make the ballot manual after any rounded result | Not built. Nearly every product of prices is rounded. |
| Try each rounded result's neighbors, as for inputs | Not built. It allows three divisions per proposal, and all neighbors can miss an exact equality. |
| A decimal type in CEL | Not built. Existing rules compare doubles with integers and pass them to functions. |
| **Exact fractions behind the doubles** | Chosen |

CEL still sees doubles. A table per evaluation maps a rounded double to its exact value, and each operator computes on those. Rounding keeps the order, so a comparison can be wrong only if two
different values share a double.

The first version failed the condition whenever a result shared its double with an input, a literal or any integer. A model-run test of that fix showed that this is common:
`3.3333333333333335 * 3` rounds to 10, and so failed a rule whose limit was 500. Such a result now takes a neighboring double on the side of its value, so every comparison stays right.
The condition fails only if no double within two steps keeps the order, or if arithmetic above 2^53 meets one of CEL's integers of that size.

**Cost.** `PolicyBenchmark`, one run each on a loaded machine, medians in µs:

| Rules | Before | First version | With neighbors |
| --- | --- | --- | --- |
| 5 rules on type and key | 0.97 | 0.90 | 0.81 |
| 4 rules with arithmetic on the current value | 3.7 | 4.0 | 7.3 |
| 800 products | 246 | 289 | 531 |

At 3,000 such proposals a second that is about 1% of a core. An operation counts about 30 more steps of the budget. `double()` now refuses text that is no decimal number, such as `Infinity`. A literal in a rule is still rounded to a double by CEL's parser.

**Tests.** `RuleSetTest.voteDependsOnlyOnTheExactNumber`, `aPercentageLimitGivesTheVoteOfDecimalArithmetic`, `noComparisonOfCloseNumbersContradictsDecimalArithmetic`.
