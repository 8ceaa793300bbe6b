# Two ditto marks hid a row

Found by an independent model-run test of clients.

**Symptom.** With a lone `"` in the notes of two rows, the second row was not signed, and nothing said so.

**Cause.** That is valid CSV: one note of two lines.

**Fix.** A cell of several lines that holds the delimiter is refused if it starts with a line break or the delimiter.

**Test.** Two rows of `ProposalFileTest.refusesATableThatCanBeMisread`, which were signed without the fix.

**Cost.** A real note of that form must lose its leading line break.
