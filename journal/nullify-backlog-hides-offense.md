# Honest nullify votes delayed a proof until it expired

**Found by** the `random` fault scenario on real processes: a finalize and a nullify vote at different nodes got no entry, and two more such pairs took 12 and 37 s.

A simulated run with crashes and boundaries showed no backlog, so our first guess was the three nodes to which a holder forwards. A second real run with a log of the forwarder's queue showed the cause: it held 300 to 530 nullify votes.
In one fault, honest nodes had nullified for five seconds while blocks were still notarized, about 120 votes a second. A holder forwards 4 a second, oldest first, and stops after 30 s. Signers took turns only within one run of two votes.

| Change | Test in `VoteForwardingTest` |
| --- | --- |
| Only a signer's lowest nullify vote of a window is forwarded, since it conflicts with every finalize vote that a later one does | `onlyASignersLowestNullifyVoteOfAWindowIsForwarded` |
| The turns of signers continue across runs | `theNullifyVotesOfOtherSignersDelayNoProof` |
| The first guess was a fault too. The receivers were upcoming leaders, which stay the same throughout a term, so each repeat went to the same three nodes. The window now draws them. | `aRepeatedForwardDuringOneTermGoesToOtherNodes` |

A limit remains: 4 votes a second serve 120 signers within the retention period. Each vote costs a pairing at its holder, and a broadcast.

Simulation seed 11018581 found another fault nearby. A vote with an invalid signature was verified once for each held vote that it conflicted with: 167 checks for one message. It is now verified first, and once.
