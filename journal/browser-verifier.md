# Verifying in the browser

## Problem

The explorer must verify a receipt with the code of `verifier-js`, which imports the noble packages from npm. Building
and running a node must need no Node.js, the page may load nothing from another host, and no third-party code is
committed.

## Options

| Option | Result |
| --- | --- |
| WebJars through Maven, with an import map | The plan. Maven resolved no version of `org.webjars.npm:noble__curves`, nor of the `org.mvnpm` equivalent, so it could not be built or tested. Import maps also do not apply in workers. |
| `npm ci` in the build, when Node.js is present | Not built: the page would be missing from some builds. |
| WebCrypto | Not built: it has no BLS12-381, is asynchronous, and is absent over plain HTTP outside localhost. |
| Own primitives behind the four exports of `primitives.js` | Chosen. The node redirects that one file, and the verifier's logic stays the same code. |

The cost is about 600 lines of cryptographic code that no outsider has audited. It handles only public values, so it
needs no constant-time arithmetic. Tests compare it with noble and Node's hashes, and run every vector in Chromium. The
command-line verifier stays on noble. If a WebJar becomes available, it should replace `verifier-js/browser/`.

Three choices keep it short: affine points over Fp2 for both groups, Fp12 as one polynomial ring with a
multi-exponentiation of Frobenius images, and Vélu's formulas on the 5 kernel coordinates in place of the 53 isogeny
constants of RFC 9380. At 600 nodes, a head takes 0.9 s in Chromium and 600 separate ballots 1.9 to 2.4 s, against 1.0
to 1.3 s and 3.8 to 3.9 s for the whole Node.js 20 process on noble. The engines differ, so that does not compare the
libraries.

## What the second verifier found

Written from docs/protocol.md alone, it agreed with all 74 proofs and 18 Ed25519 cases on its first run. Comparing it
with the Java verifier afterwards showed what the page left open: the grammar of an address, the length of a reason,
document limits, a byte order mark, exit codes, and what `--head` compares. The first guess there, equal header hashes,
was wrong: it is the ledger's size and root. The page now states these, and `verifier-js` follows it.

## Live view

The event stream would send all 3,000 entries per second to every tab. The page polls the head and the last 20 entries
every 2 s instead, which measured 14 KB/s at that rate and passes a read barrier, so a stalled node shows an error.
