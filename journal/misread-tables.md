# Tables lost rows, or committed half of a number

**Found by** independent model-run tests of clients and of answers. Data rows above the header were dropped. An unquoted `2,1` before
`expected_version` committed 2.

**Cause.** Every row above the header counted as a title. The check for split numbers passed if each row had as many cells as the header.

**Fix.** A row above the header that fills every required column is an error. So is a table in which every row can be a split number before an optional column.

**Tests.** `ProposalFileTest.refusesADataRowAboveTheHeader` and `refusesATableThatCanBeMisread`.

**Cost.** A table of only integer values and integer versions needs another delimiter than the comma.
