# Model checking

## Problem

The signing rules differ from published Simplex in two ways: one nullify covers the rest of a window,
and a node may notarize on top of its own vote. The published proof covers neither, nor rejoin, the
epoch boundary or the read barrier. The check also has to fit in CI: under a minute on two cores.

## Options

| Option | Result |
| --- | --- |
| One process per node, with all votes kept for all views | Not built. Four honest nodes have thousands of vote combinations per view, so two windows of two views were estimated to be far out of reach. Three honest nodes are cheaper, but their quorums are either any two of three or a single node, so weights would not matter. |
| Visit views in order, keep only the previous view, choose any subset of signers | With rejoin and epochs, the search was incomplete at 2.2 million states and 21 s (depth limit 200,000). Epochs alone passed 1 million states. |
| The same, dropping vote sets that cannot matter, and clearing the previous view early (chosen) | Complete: 2.7 million states in 7.7 s with rejoin and epochs, 0.5 million in 1.7 s with epochs alone. The two reductions were not measured separately. |

Sorting by view is sound because a rule needs only certificates of its own or earlier views, and
conflicts between a node's votes do not depend on their order. The state then holds no view number, so
the result covers windows of any length, including 32.

The vote sets dropped are nullify votes short of a quorum, which only restrict their signers, and
abstentions from notarize, which only remove certificates. Finalize is signed by every node that may, or
by none.

Rejoin depends on real time, which sorting loses. The model treats everything that does not depend on
the nonce as older than the loss, which is the worst case.

The barrier needs true interleavings, so it is a separate model over a chain of positions. Four
positions took 3.3 million states and 15.6 s; three take 0.5 million and 1.2 s, and expose the same
kinds of fault. Quint was not tried: Spin is one Debian package.

## Findings

No safety violation was found. Two deadlocks were found by reasoning, and `power-loss.pml` then
reproduced both. They arise because only the notarization behind a finalize vote is journaled.

The first (`FAULT_ENTER_WINDOW_ACROSS_GAP`) occurs if any nullification moves a node to the next window:

1. All nodes notarize view v, time out and sign nullify(v), but too few of those votes arrive.
2. They see the notarization of v. They may not finalize, so none journals it. They sign nullify(v+1).
3. All lose power. Their resent votes form a nullification of v+1, and they enter the next window.
4. No node holds a notarization of v or a nullification that covers it, and none returns to that
   window. No later block can be valid.

One fix is to journal, with each nullify, the certificate that entered its view. The chosen fix stores
nothing more: a node leaves a window only when its own certificates cover the rest of it, so in step 3
the nodes stay at v and nullify it again.

The second (`FAULT_REJOINED_NODE_CANNOT_NULLIFY`) occurs if a rejoined node signs nothing at all in the
window of its rejoin:

1. A wiped node rejoins at view r. The others nullify the rest of that window, and the node journals
   the next window as its floor.
2. All restart, except one of those signers. The nullification is lost, so all are back at r+1.
3. The rejoined node refuses nullify(r+1), and the others are no quorum without it.

A nullify conflicts only with finalize votes, and every finalize vote that the node lost is below r.
The specification therefore lets it nullify the views above r.

Rejoin relies on three rules that look unrelated to it: pipelining stops at the end of a window, a node
never nullifies a window that it has not entered, and descendants of a boundary block hold no rejoin
record. Each has a planted fault.

The rule that a node stops notarizing in a window that it has nullified turned out not to be needed for
any checked property.

## Resume, forced recovery, upgrade and deadlines

These depend on real time, so each is a small model with true interleavings.

- The first `forced.pml` had three windows, separate notarize steps and the forced node's new journal. Its search was
  stopped after 200 s. A notarize vote disables no step, and from its first voting window on the forced node is an ordinary
  node, so the model now ends there: 5.7 million states.
- With weights under which the honest nodes are a quorum without the restarted one, trusting a third of the weight that
  reports recovery violated nothing, provided that all nodes had answered. Those reports then achieve only what silence
  achieves 4 s later. The fault appears once faulty nodes may report recovery and go on voting, and the model now
  includes that.
- An upgrade as a subset of the votes of `ordering.pml` is safe by construction, so that model could show nothing.
  `upgrade.pml` gives each node a journal that an upgrade can lose.
