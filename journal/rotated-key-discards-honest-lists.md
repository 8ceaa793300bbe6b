# During a key rotation, one faulty node hid all open proposals

**Found by** an independent model-run test of [the confirmation of lists](unproved-lists.md).

**Symptom.** The first of three URLs delayed an empty list, while a member rotated its key and proposed with the new one. `list --open` printed no row, and exited with 0.

**Cause.** The client read the member keys before the list. It refused both honest pages as invalid, so the faulty page stood.

**Fix.** A page with an unknown key makes the client read the current epoch, and only a key that is still unknown makes it invalid. Its node counts as answering meanwhile.

**Test.** `ConfirmedListsTest.listsOpenProposalsOfAKeyThatIsRotatedDuringTheCall` failed without the fix.

**Cost.** Each page with a forged key causes one read of the epoch. A list with known keys no longer needs one.
