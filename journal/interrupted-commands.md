# Commands that are interrupted or suspended

## A signal left copies of the ledger

`export`, `extract`, `restore` and `backup` deleted their temporary directories in `finally` blocks, which SIGINT and SIGTERM skip. So did `demo` and the training of the startup cache.

| Option | Result |
| --- | --- |
| The launcher deletes a directory of its own | It misses the staging directories, which must be on the file system of the output |
| A shutdown hook interrupts the command and waits | Most waits are uninterruptible, so the hook needs a timeout and can still leave the copy |
| A shutdown hook deletes the directory | The command still runs. It can add files during the deletion, or publish a partly deleted tree. |
| The hook renames the directory, and then deletes it (chosen) | Each later use of the old path fails. The command's result and error are then not printed, since they would blame its input. |

`InterruptedCommandsTest` sends SIGTERM to six commands that wait at a named pipe. SIGKILL still leaves the directory.

## A pause counted as a timeout

`System.nanoTime` advances while a process is stopped. After Ctrl-Z and `fg`, the timers fired first, and the command blamed a healthy node.

One more attempt after a late timer would fix one timer, but a call has several: its timeout, the read timeout, the wait for a second node, and the countdowns of its callers.
They now share `RunningClock`, which an event loop reads every 100 ms, and in which a gap counts as at most 500 ms. A call can therefore exceed its timeout in wall-clock time by the length of the pause.

`CheckedResultsTest.aPauseOfTheCommandIsNoTimeout` stops a real process for longer than its timeout.
