# Resuming from a journal, and recovering without one

## Reports of peers ended a safety wait

A rolled-back 9% node resumed at once when nodes with 27% reported that they were recovering too: 36% seemed to be out, so
no rejoin could commit. Two honest answers that held its lost vote arrived 50 ms later and were ignored. It signed a conflict,
and the ledger accused it. The same kind of fault stood in four more places, and `ResumeTest` fails on the old code for each:

| Where | Now |
| --- | --- |
| The wait fell from 4 s to 0.5 s if no quorum *reported* ready | One wait |
| No rejoin was submitted unless a quorum reported ready | It is submitted unless a stall is proved |
| A pause of the node counted as time for peers to answer | Waits are counted in query rounds |
| An answer held the one vote that had arrived last, which any node could influence | The highest vote of each kind |

| Option for the wait | Verdict |
| --- | --- |
| Always 4 s | Safe, but each start of a whole network takes 4 s longer. |
| No wait once all nodes have answered and no quorum reports ready | Every honest answer is in. But faulty nodes that hold the only copy of a lost vote can report recovery and go on voting, where a rejoin would have been safe. `resume.pml` shows it. |
| **No wait once all nodes have answered and a commit quorum was recovering** | More than a third of that quorum is honest, so the stall is real. A whole simulated network still restarts in under 1 s. |
| Keep checking answers after resuming, and stop if one exposes the journal | First rejected, on the guess that the conflict is signed by then. That was wrong; see [restart-permission.md](restart-permission.md). |

The cost: when some nodes are down and the others restart, the ledger continues 3.5 s later than before.

## Forced recovery

With 36% of the journals lost, no rejoin can commit, and the nodes waited for ever without a log line.

| Option | Verdict |
| --- | --- |
| Adopt the highest certificate that a peer shows, and vote | Forks. `FAULT_NULLIFY_ABOVE_HIGHEST_CERTIFICATE`: the lost finalize vote completes a hidden finalization, and the new nullify vote a nullification of the same view. |
| Each counted node journals a promise to sign only nullify for two windows | The first plan. It needs a new message and journal record, and any faulty node could ask for such promises to stall the ledger. |
| **Sign a nullify vote only after a set of witnesses has** | A nullify vote already is that promise, for the rest of its window, and a stalled node resends it to everyone. Peers need no new behavior. |
| A successor ledger | Not needed, since the model holds. |

Two things were wrong on paper before the model was written:

- The highest window that an answer *proves* is too low. Nullifications are not journaled, so after a power loss a node can have
  voted in window 7 and prove only window 3. Answers report the journal's highest window (`FAULT_ANSWER_IGNORES_JOURNAL`). A lie can
  only raise it, which costs time, so a report over 64 windows ahead is not counted.
- Raising the journal's floor at the operator's command would let a later restart resume, enter an epoch that the lost
  process had already entered, and vote twice in its first window. The journal stays stale until an ordinary rejoin is final,
  and the signer keeps the consent in memory only.

The tolerance is the operator's choice, not the maximum: at the maximum, one witness that falls silent blocks the recovery.

## A new ledger on empty volumes

No protocol can tell a new ledger from one whose disks were all lost, and restarting the second from its genesis contradicts the
receipts that clients hold. So the operator must say it. A plain flag would stay in a manifest for years. `--first-start-until`
expires, and until then the missing journal is treated as one rolled back to its first state, with all the checks of a resume.
That option could still fork the ledger, and a [one-time command](restart-permission.md#the-first-start) has replaced it.

## The checkpoint of another branch

Two heads far apart show no conflict, so a node on one branch of a fork took the other's checkpoint, voted there, and noticed only
in the backfill. It now asks for a Merkle consistency proof from its own ledger. It does not halt by itself on a failed proof, since one
peer can lie: it keeps its branch, and the exchange of heads then halts both sides. An exception for pruned peers
was [removed later](checkpoint-without-proof.md).

## A deadlock of the first rewrite

With explicit states, only `Querying` could resume, where the flags before had allowed it at any time. A node whose rejoin was final
waited for the end of that window, and if another node then stopped, the window needed its vote. 8 of 3,000 random seeds found it. `Rejoined` now
resumes too, also without a journal: it starts one at the rejoin, which permits only nullify votes in that window.
