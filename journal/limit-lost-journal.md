# A node without its journal counts as down

**Found by** an independent model-run review of the promises. With 30% down, one lost journal with 5% stops the ledger, although honest nodes with 70% run.

**Why no fix is possible.** Take four groups: D with 30%, the node L with 5%, F with 32% and H with 33%.

1. D is honest and cut off from H. F is faulty. D, L and F, 67% together, finalize a block, and a client gets the receipt. H sees nothing of it.
   L loses its disk, D is cut off from all, and F from then on acts as if it had never seen the block.
2. D has crashed, F is honest, and there was no such block. L loses its disk.

L and H see the same in both runs, and without L under a third is faulty in each. If L, F and H commit another block in the second run, they fork the first.
So L must wait for a quorum without itself. If a lost disk counts as a fault, the stall is at 35%, outside the fault bound.

The same pair of runs shows why a forced recovery needs a stated bound on liars. If the lost journals, the silent nodes and the liars together can
hold a quorum, a commit can exist that no truthful answer mentions. Only a bound on the liars excludes that, and no node can observe it.

**Result.** No change. A [separate signer](../docs/operators/operations.md#separate-signer) on another disk keeps the journal when the node's disk is lost, and
`recover --force` ends the stall.

An independent model-run review checked this argument, and its corrections are included.
