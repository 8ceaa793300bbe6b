# Ports and systemd units

## Ports of a new network

`demo` once failed with a port in use while fault tests shared the machine. It probed a random range, released it, and
let its nodes bind seconds later. A killed node of another network also looks like a free port.

| Option | Result |
| --- | --- |
| Retry on a failed bind | Not built: the addresses are in the genesis, and the other network's node still loses its port. |
| Pass listening sockets to the nodes | Not built: a JVM inherits only one channel. |
| Hold a bound socket that does not listen | Chosen. With `SO_REUSEADDR` a node can listen beside it, and the kernel assigns the port to nobody else. |

`demo` and the training run reserve ephemeral ports for their whole run, so they cannot meet a stopped devnet.
`devnet up` binds its range exclusively and holds it until the nodes are ready. A stopped devnet holds no port.

## The units under a real systemd

Debian 12 with systemd 252 in QEMU 7.2 under software emulation, on the archive of commit `34bb8d6`. One node and its
signer ran under the units. Two of the other three nodes ran beside them, so that every commit needed the units.

| Check | Result |
| --- | --- |
| `systemd-analyze verify` | No finding |
| `enable --now`, then a proposal | Ready; passed |
| SIGKILL to the node | Restarted and ready |
| SIGKILL to the signer | The signer restarted; the node exited with 3 and restarted; a proposal passed |
| `stop` | Both exited with 143, counted as success; the node in 1.2 s |
| An invalid `node.json` | Exit code 2, and no restart |

A reboot and an upgrade were not tried.

The manual had not said that the signer's journal must move out of `/etc`, which the unit mounts read-only. The signer
ran a training network that it does not need. And on so slow a machine the training run failed, after which the launcher
discarded a complete cache. All three are fixed, but the launcher's changes were not run under systemd again.

The node's JVM crashed in five of eight starts, each time in another C1-compiled JDK method, and systemd
restarted it. The guess is that the emulator mishandles code that another
thread patches: twelve starts on the real machine, likewise with a signer and without a cache, had no crash. A [later run](emulator-jvm-crashes.md)
traced it to the emulator.
