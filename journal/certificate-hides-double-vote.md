# A certificate hid a double vote

**Found by** a model-run test of the guards, on four real nodes. A faulty node put one of two conflicting FINALIZE votes into a certificate that its receivers
skipped: the lower of two queued finalizations, or a second one of a final view. No offense was entered. A model's reading added two cases: a second proposal of
a committed view, and a skipped certificate that holds a vote which the receiver's own journal has lost.

**Cause.** The detector and the journal audit got only what consensus had verified for its own use.

| Option | Result |
| --- | --- |
| Verify every certificate with a further signer | Rejected on paper: each view has several collectors, so it doubles or triples the pairings that [the queue](block-cost.md) saves. |
| Hold it unverified, and verify it in the step that finds a conflict | Rejected on paper: a forged certificate can name honest signers, so one honest message could trigger thousands of checks. |
| Drop a sender's held certificates after its first invalid one | Rejected on paper: the offender would hide its signature that way. |
| **Hold it unverified; a conflict makes it due; verify 16 per maintenance run, with senders in turn** | Chosen. |

**Fix.** After consensus has handled a message, `EmbeddedSignatures` gives the table its certificates, head and proposal, unless the window has those signatures.
A proposal is verified at once. A certificate joins its window's `ExtraCertificates`, the log and the row. Two certificates for different blocks of one view make the newer one
due, so a flood adds few statements to the comparison of each vote. A certificate that names the receiver on a statement that its journal lacks is verified at once.

**Cost.** No signature check among honest nodes (`aCertificateWithoutAConflictCostsNoCheck`). Each further certificate takes about 512 bytes of memory for 30 s, and 130 to 210 bytes in the log.

Seven real nodes ran `bench --rate 100` for 15 s on three saturated cores of a busy machine, alternately before and after the change. No proposal failed, and the difference is within the noise.
It was not timed at 600 nodes, where each view has more certificates.

| Run | CPU time of the replica threads, before and after | p50 | p99 |
| --- | --- | --- | --- |
| 1 | 13.3 and 15.7 s | 152 and 165 ms | 239 and 276 ms |
| 2 | 14.5 and 13.9 s | 154 and 151 ms | 220 and 228 ms |
| 3 | 13.5 and 13.3 s | 151 and 140 ms | 249 and 206 ms |

**What remains.** Certificates are not forwarded. A signature that exists only inside one node's certificate meets a rival at another node only if the rival contradicts the chain.

**Tests.** `EmbeddedSignatureTest` (11 of these cases failed before), and `CertificateQueueTest.aSkippedCertificateWithAVoteThatTheJournalLacksStopsTheVoting`, which failed too.
