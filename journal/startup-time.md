# Startup time

## Problem

`verify` should finish within 1 s as a whole process, and a devnet starts dozens of JVMs on one machine.

## AOT cache training

Three alternating runs each, on a 32-core virtual machine with a load average of 27 to 31, which inflates every figure.
Node CPU is the total from process start until the first decision on a four-node devnet.

| Cache | `verify` wall, s | `propose` wall, s | Node CPU, s | Node RSS, MB |
| --- | --- | --- | --- | --- |
| None | 1.89, 1.67, 1.74 | 2.56, 2.66, 2.89 | 7.6, 7.4, 7.2 | 170 to 172 |
| Load the project's classes and check two signatures | 1.38, 1.52, 1.26 | 2.06, 2.85, 2.15 | 6.0, 7.1, 6.2 | 171 to 177 |
| Run a four-node network and the common commands (chosen) | 0.97, 1.24, 1.11 | 1.40, 1.66, 1.51 | 4.2, 4.3, 4.4 | 178 to 179 |

## Compilers and cache size

Medians of seven alternating runs of `verify`, as wall / CPU seconds, with a load average that rose above 100.

| Cache | Default compilers | C1 only, no profile replay |
| --- | --- | --- |
| Network training | 1.64 / 2.96 | 1.26 / 1.86 (chosen for short commands) |
| The same without class linking | 1.87 / 3.28 | 1.23 / 1.86 |
| Trained on `verify` alone | 1.32 / 2.65 | 1.01 / 1.51 |

The guess was that linking 9,000 classes at boot costs a short command more than it saves. Turning it off gained
nothing. A second cache for short commands gains a fifth, but needs a second training run after every build, and was
left out. Nodes keep the optimizing compiler.

The cache omits the classes of signed jars, so the build merges all jars into one without signatures. picocli's
bytecode version is too old to be cached, and its classes still load from the jar.

Rewriting picocli's classes to version 52 with generated stack maps makes them cacheable. In seven alternating runs of
`verify` with 600 nodes, at a load average near 110, the median fell from 1.34 to 1.19 s. A build step that rewrites a
dependency's bytecode was not worth that, and was left out.

The optimizing compiler shortens `verify` of a 1,000-epoch receipt from 6.4 to 8.7 s to 4.5 to 5.9 s (two pairs), and
lengthens that of a single receipt from a median of 1.11 to 1.33 s (five pairs), so `verify` stays on C1. Transparent
huge pages gained nothing.
