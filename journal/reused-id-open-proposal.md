# Votes on one node applied to the next node with its ID

**Found by** independent model-run tests of answers and of voting. Carried-over yes votes on an offender banned the new node that had
taken its ID, and a yes on a weight change of 4% raised the successor's weight tenfold.

**Cause.** A governance change names an ID, and nothing tied it to the holder on which the nodes had voted. `expected_version` did not help,
because a removal and an addition raise the versions of other types' keys.

**Fix.** Under rules version 3 the state holds the epoch whose decision last added each node and member ID. A change to an ID that was added in
the proposal's opening epoch or later is `superseded`.

**Test.** `Version3RulesTest` runs each kind of change under both versions; under version 2 it passes and hits the successor.

`bin/upgrade-test` first failed at the vote for version 3: its old node never votes yes on that, and three of four equal nodes lack 80%. It now
halves that node's weight first. One of its 24 orders was run against `2ccc73b2`, and passed.

**Cost.** A new rules version, and one state row per added ID. A change to a new node must be opened after the boundary that admits it, or be
part of the proposal that adds it. Speed was not measured.
