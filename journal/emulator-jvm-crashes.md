# The JVM's crashes under systemd come from the emulator

**Suspected by** the [trial of the units](deployment.md#the-units-under-a-real-systemd), in which a node crashed in five of eight starts.

**Run.** One image of Debian 12 with Temurin 25.0.3 and `624828cc` booted twice in QEMU 7.2, with two emulated CPUs. It first ran a program without any Cirrane code
or JVM option, in which four threads call the JDK's compiler. It then started `cirrane-node.service`, without peers, and let it run for 30 s after its first answer.

| QEMU's accelerator | Crashed runs of the compiler | Starts of the unit with a crash |
| --- | --- | --- |
| `tcg,thread=multi` | 2 of 8 | 5 of 8 |
| `tcg,thread=single` | 0 of 8 | 0 of 8 |

Both crashes of the compiler, and seven of the node's eight, were in C1-compiled methods.

**Result.** Refuted as a fault of the node or its unit. The crash needs neither, and it ends when the emulator runs its CPUs on one host thread. Nothing was changed.
