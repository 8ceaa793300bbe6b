# Verifying in the browser

## Problem

The explorer must verify a receipt with the code of `verifier-js`, which imports the noble packages from npm. Running
a node must need no Node.js, the page may load nothing from another host, and no third-party code is
committed.

## Options

| Option | Result |
| --- | --- |
| WebJars through Maven, with an import map | The first plan. Maven resolved no version of `org.webjars.npm:noble__curves` or `org.mvnpm.at.noble:curves`, in two attempts. Import maps also do not apply in workers. |
| WebCrypto | Not built: it has no BLS12-381, is asynchronous, and is absent over plain HTTP outside localhost. |
| Own primitives behind the four exports of `primitives.js` | Built and removed; commit `433d516` has them. They agreed with noble on every vector, but were 600 lines of unaudited cryptography in the page that outsiders are asked to trust. Choosing them was a mistake. |
| `npm ci` in the build, and one esbuild bundle for the worker | Chosen. It adds 2 s to a build and 212 KB to the jar's contents. Both JavaScript verifiers use one lock file. |

The objection to npm was that some builds would lack the page. A checkout without npm now builds the rest and says what
is missing, and `bin/package` refuses such a build, so every archive has it. The first attempt stopped serving
`verifier-js/src`, which left the whole explorer blank, since its pages import `text.js` from there.

With 600 distinct sheets, Chromium took 1.9 to 2.4 s on the own primitives and takes 1.3 s on noble. The two were
measured under different load, not alternately.

## What the second verifier found

Written from docs/reference/protocol.md alone, it agreed with all 74 proofs and 18 Ed25519 cases on its first run. Comparing it
with the Java verifier afterwards showed what the page left open: the grammar of an address, the length of a reason,
document limits, a byte order mark, exit codes, and what `--head` compares. The first guess there, equal header hashes,
was wrong: it is the ledger's size and root. The page now states these, and `verifier-js` follows it.

## Live view

The event stream would send all 3,000 entries per second to every tab. The page polls the head and the last 20 entries
every 2 s instead, which measured 14 KB/s at that rate and passes a read barrier, so a stalled node shows an error.
