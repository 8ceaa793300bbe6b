# A closed signer still accepted a connection

**Found by** one failure of `RemoteSignerTest.waitsForASignerThatListensLater` on a loaded machine.

**Symptom.** A connection just after `SignerServer.close` was reset, not refused.

**Cause.** The kernel keeps a closed socket listening until the thread that is blocked in `accept` has returned.

**Fix.** `close` waits for that thread.

**Test.** `RemoteSignerTest.aClosedSignerRefusesConnections`, seen failing without the fix. It repeats the race 200 times, since it cannot delay the thread.

**Cost.** None measured.
