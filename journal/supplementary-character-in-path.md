# `restore` failed under a path with an emoji

Seen once by an independent model-run test. The cause affects every index, so also a node's start.

**Cause.** RocksDB's binding passes the path in JNI's modified UTF-8, which encodes a character above U+FFFF in six bytes. That names another directory.

**Fix.** For such a path, RocksDB gets `/proc/self/fd/N` of the open directory.

**Test.** Seen failing without the fix: `LedgerRecoveryTest.opensUnderAPathWithASupplementaryCharacter`. It needs a UTF-8 locale.

**Cost.** One file descriptor for such a path, which RocksDB's own messages then name.
