# A stray opening quote hid rows

**Found by** an independent model-run test of clients, as a lead.

**Symptom.** With the note `"old price` in one row and `pipe 5"` two rows later, `sign` signed only the first row, and exited with 0.

**Cause.** That is valid CSV: one note of three lines. The [check for ditto marks](ditto-marks.md) saw only a quote without text after it.

**Fix.** A record is refused if two of its lines each fill every required column, with one word in the first of them.

**Test.** Four rows of `ProposalFileTest.refusesATableThatCanBeMisread`, which were signed without the fix.

**Cost.** A real note with a further line such as `first, second, third` must be written on one line.
