# Numbers with units were signed as text

Found by an independent model-run test of clients.

**Symptom.** `15 kWh` was refused, but `€0.15/kWh`, `20 °C` and the spreadsheet error `Err:502` became strings.

**Cause.** The pattern allowed neither a prefix, separators, nor symbols in the unit.

**Fix.** Any number that one word follows, or a ratio of words, is refused.

**Test.** `ProposalFileTest.refusesANumberWithAUnitAsTheOnlyValue`, which failed without the fix.

**Cost.** Such text needs JSON quotes.
