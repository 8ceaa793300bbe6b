# One faulty node can keep every term short

**Found by** a model's reading of the rules for terms, and shown by `BacklogTermTest.knownIssueOneLightNodeKeepsEveryTermShort`: a node with a weight of 1 in 8,001 objects to every honest leader, and 30 s have at least 15 terms.
Short terms cost little in a small cluster. At 600 nodes under delayed votes they [took 19% of the time](leader-terms.md#problem). **The bug is open.**

## Why no rule keeps both bounds

Two things are wanted: light faulty nodes cannot shorten honest terms, and one honest node of any weight ends the term of a leader that delays its inputs by over 1.25 s. The other nodes see the same in two runs. In one, a faulty node claims a delay.
In the other, a faulty leader delays that node's inputs until it shows them to others. All they learn is that one of the two is faulty.

So a node can be ignored only once it has accused leaders with a third of the weight, since one of those is honest. Three faulty nodes divide the leaders among themselves and never reach that. For each of them there is a run in which it is honest,
and the other two and its leaders are faulty, so its objections must count. A member has four nodes on average.

## Options

None is built. Each needs a new peer message, and so a new version of the peer protocol.

| Option | Stops | Price |
| --- | --- | --- |
| Ignore a node that has accused a third of the weight | One or two faulty nodes | No bound changes. All nodes must learn of each accusation, so the heavy nodes must echo it with the accuser's name. Without the echo, a node accuses each leader only to itself, or to a third of the followers at a time. |
| An objection carries its input. Each heavy node marks it, and contests the term only if the leader omits it again. | Any number, until their objections exceed what followers can forward | A leader can delay a light node's oldest input by about 1.7 s for its whole cycle, in place of 1.25 s, and throttle its others. One input of 128 KiB is sent 190 times. |
| A budget of objections by weight | Any number | A light honest node has one objection in hours, so the second censor keeps its term |
| A minimum tenure after several short terms | Any number | Faulty nodes raise it, and then censor for that long |

The second is the only one that stops a faulty member, and it weakens a documented bound. That trade needs a measurement of what short terms cost now that a change of leader causes no further one.
