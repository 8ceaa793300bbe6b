# An unquoted `1,500 MW` committed 1

Found by an independent model-run test of clients.

**Symptom.** Before a `rationale` column, the value was 1 and the rationale `500 MW`.

**Cause.** The check for a split number knew only symbols and three-letter currency codes after the digits.

**Fix.** Before free text, an integer is refused if that text starts with a digit. A longer list of units was rejected, since every
missing unit commits a wrong value.

**Test.** Two rows of `ProposalFileTest.refusesATableThatCanBeMisread`, which were signed without the fix.

**Cost.** `40,2027 budget` is refused too, with the remedy in the message.
