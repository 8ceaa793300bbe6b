# A dead connection behind a TCP proxy halted the ledger

Found by an independent model-run test of scale.

**Symptom.** A proxy closed one side of each flow and discarded what arrived on the other. Each redial lost against the dead connection,
and nothing committed. If the proxy closed neither side, no node dialed at all.

**Cause.** The transport left liveness to the kernel, which sees only the hop to the proxy. `Peer.attach` pinged the older connection, but
nothing waited for the pong.

**Fix.** `LivenessMonitor` counts rounds of one second without a received byte. It pings from 25 on and closes at 30. A connection that
wins against a newer one jumps to 25. Rounds are counted, not time, so that a node's own pause closes nothing. The remote signer already
has probes of its own.

**Test.** `ReconnectionTest`. Its two tests of dead connections failed with the monitor's close removed, and a third checks that an idle
connection stays.

**Cost.** A node that is paused for over 30 s loses its connections, and repeats the handshakes. A healthy cluster sends no pings, since
health reports arrive every 20 s. The protocol is unchanged. Pings [now start earlier](timeouts-below-round-trip.md).
