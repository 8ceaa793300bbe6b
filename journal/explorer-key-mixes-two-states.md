# The explorer's key page showed two values as in force

**Found by** a model-run review of [the fix of `history`](history-mixes-two-states.md), and reproduced in Chromium by holding one of a node's answers across a commit.

**Symptom.** "Now" showed version 1 as the value in force, above a history in which version 2 was.

**Cause.** The two sections came from two concurrent requests.

**Fix.** "Now" is derived from the first page of the history. If the shown page is a later one, or ends before the version in force, the explorer reads the key afterwards.
If that answer outdates a row's status, it keeps its earlier content, marks it as not current, and reads both again at the next update.
A proposal that the shown history holds is no longer listed as open.

**Test.** "shows a key's value and history of one time" and "reads a later page of a history again if the key changes between its requests" in `explorer/test/explorer.test.js`.

**Cost.** Such a page can miss an update of 2 s.
