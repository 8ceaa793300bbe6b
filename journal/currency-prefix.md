# Prices with a currency of letters were signed as text

**Found by** an independent model-run test of clients. `kr 0,15`, `US$0.15`, `#¡VALOR!` and `Jan-15` in a table became JSON strings, with exit code 0.
A ditto mark before a tab also hid the next row.

**Cause.** The patterns of [the earlier fix](number-with-unit.md) knew only symbols, three capitals with a space, and errors in ASCII. The check for ditto marks skipped only spaces.

**Fix.** Both number patterns share one currency prefix. Errors in any script and dates with an English month abbreviation are refused. The ditto check skips all white space.
`lei 15` read like `day 3` and stayed text, until [types replaced the lists](misjudged-spreadsheet-cells.md#from-lists-of-words-to-types).

**Test.** 18 new cases of `ProposalFileTest.refusesANumberWithAUnitAsTheOnlyValue`, and `refusesADittoMarkBeforeATab`, failed without the fix.

**Cost.** Text such as `B 3` or `No. 7` needs JSON quotes.
