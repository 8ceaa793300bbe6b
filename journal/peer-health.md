# Seeing nodes that do not vote

## Problem

With a quarter of the weight unable to sign, other nodes said that every type could pass. With 41% paused, no alert fired. A paused node
keeps its connections, and a node with a broken signer or policy answers queries, so neither measure saw them.

## Options

| Option | Verdict |
| --- | --- |
| Infer it from the signers of certificates and ballots | An idle ledger has none, a certificate omits slow honest nodes, and a missing ballot may be a manual one. |
| Add the fault to the reply of a read barrier | It explains `status`, but a metric would need a probe of all nodes per scrape, and consensus would have to know about policies. |
| Each node reports its own fault to the others in turn (chosen) | One byte per report, no request state, and no burst: 32 frames a second each way at 600 nodes. |

A cycle takes 20 s, or 2 s after a change. A node counts as silent after 45 s, measured in this node's own rounds, so that its own pause
does not make the others look silent. A node that is catching up reports no fault: that phase changes often in overload, and
each change would send 600 frames. Reports are unverified, so a faulty node can claim to vote; `CirraneCommitsStalled` covers that.

The alert on high thresholds assumed 80%. It now fires when three quarters of the weight that the highest threshold can spare is
missing, which is the same 85% by default.
