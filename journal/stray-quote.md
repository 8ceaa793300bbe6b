# A stray opening quote hid rows

**Found by** an independent model-run test of clients, as a lead.

**Symptom.** With the note `"old price` in one row and `pipe 5"` two rows later, `sign` signed only the first row, and exited with 0.

**Cause.** That is valid CSV: one note of three lines. The [check for ditto marks](ditto-marks.md) saw only a quote without text after it.

**Fix.** A record is refused if two of its lines each have a type among their cells, or a name and a number in the required columns.
The first attempt asked only for filled columns. An independent model-run test showed that it refused prose with two commas, and pretty-printed JSON.
The second knew a type only by its underscore, and so missed a text row of an added type such as `curtailment`. The check now also asks for the ledger's types.
That needs a quorum, and at first any cell of two lines caused it. Now only a line does that has enough cells, and one word where its type can be.
That includes the cells to the right of a type column that is not the first: a further test moved the type there with a comma in an unclosed note.

**Test.** Four rows of `ProposalFileTest.refusesATableThatCanBeMisread`, which were signed without the fix.
`readsACellOfSeveralLinesWithDelimiters` failed with the first attempt, and `refusesAStrayQuoteThatHidesATextRowOfAnAddedType` with the second.
`RequestSequenceTest.readsARationaleOfSeveralLinesWithoutTheCurrentEpoch` failed with the third, and `refusesAStrayQuoteWhoseNoteMovesAnAddedTypeToTheRight` with the fourth.

**Cost.** A real note with a further line such as `north, peak, 15` must be written on one line.

## Counting delimiters

The check missed a row with a text value and an unknown type without an underscore. A line now also counts as a row if it has as many delimiters as its record, whatever its words.
The closing quote is in the opening one's column or a later one exactly if the last line has that many, so this catches every stray quote in a table whose rows have equal lengths.
Two such lines are needed, or a note of two lines in the first column would be refused. The check by words stays for rows that omit trailing cells:
counting only the required columns was the first attempt above, which refused prose.

**Test.** `ProposalFileTest.refusesAStrayQuoteThatHidesARowOfAnyWords` and `readsANoteOfSeveralLinesInTheFirstColumn`.

## Spacing

A hidden row that omitted trailing cells and had an unknown type was still missed. Refusing every cell of several lines would end that, and refuse real rationales.
A line now also counts as a row if it fills the required columns, starts the first with a letter, and has its record's spacing: prose has a space after each comma, and a spreadsheet writes none.
If the record itself has such spaces, prose with two commas is refused too.

**Test.** `ProposalFileTest.refusesAStrayQuoteThatHidesAShortRowOfAnUnknownType` replaces the test that showed one row being signed.

**Limit.** Such a row is missed if it has a space after each delimiter and the row of the opening quote has none. It then equals the prose `North, South, East`.
