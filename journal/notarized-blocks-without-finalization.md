# Notarized blocks accumulated at full pace while none was final

**Found by** a model-run review, as a suspicion, and tried in the simulator by dropping all finalize votes of four nodes under a load of large proposals.

**Symptom.** Inputs did not accumulate: a node stored 2.2 MB of bodies after one minute and after ten. But the leaders went through 12,259 views with empty blocks
in those ten minutes, and nodes keep each notarized block. No run reached a full heap.

**Cause.** A leader proposes an empty child when a finalization is late, and did so in every view.

**Fix.** More than 8 windows after the last finalization, it does so only in the first view of its window.

**Test.** `BlockMemoryTest.aStallWithoutFinalizationsAddsOneEmptyBlockPerWindow` failed without the fix.

**Cost.** If that block gets no finalization, the next attempt waits for the next leader.

**Limit.** Like [any stall](stalled-views.md), this one still adds a block and its certificates per window. A faulty leader can add 32 empty blocks in each of its windows,
or 32 valid blocks of any size in the first nine.
