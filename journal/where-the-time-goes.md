# Where the time goes on 600 nodes

## The question

Earlier runs gave medians of each node's stage times. They do not show which nodes a block waits for, nor whether those nodes compute or wait.
On 600 one-core nodes at 3,000/s, when have half, 90% and all of the nodes passed each stage of a block, what do the cores do meanwhile, and why are
the last ones last? One machine has the cores for 22 nodes, and no network delay.
