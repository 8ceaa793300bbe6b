# A no that a boundary had voided was shown as absence

Found by an independent model-run test of voting. A node voted no, and was down from before a boundary until after the outcome. `tally`
and `report` showed it as absent. Another such test saw the same after a key rotation, and after a pause across a boundary.

**Cause.** Readers start at the deciding epoch, and the node sent no late record for a choice that the chain held in an earlier one.

**Fix.** Dissent that the deciding epoch lacks is tracked for a late record again. A stored manual vote is sent if it equals the earlier ballot.

**Test.** Seen failing without the fix: `LateBallotTest.dissentThatABoundaryVoidsIsRecordedAgainAfterARestart`.

**Cost.** One late choice per such ballot. A voided automatic yes is not repeated.
