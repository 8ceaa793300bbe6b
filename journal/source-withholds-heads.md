# A source freezes a mirror's head

**Found by** a model-run test of mirrors. A source moved the last block of each answer to the later headers. The mirror's head stayed at height 329 while the nodes reached 2,765, and two honest sources were unused.

**Cause.** A head is stored only with the block at its height, but a source was judged by its last block.

**Fix.** A short segment that ends before its head is a fault. A source whose full segments do so for 4 s is replaced without a fault, since an honest node can have a long run without heads.
Storing the segment's head before its block was rejected on paper, because readers would see a head above the state.

**Test.** `MirrorSourcesTest.replacesASourceWhoseBlocksPassTheShownHeadsWithoutOne`. The rule for full segments has no test of its own.
