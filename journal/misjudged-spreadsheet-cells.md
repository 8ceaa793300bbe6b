# More spreadsheet cells were misjudged

**Found by** an independent model-run test of clients. `Mrz 25`, `WAHR` and `FALSCH` were signed as text, and a rounded `1.23457E+11` as a number. `GEN-01` was refused as a date.

**Cause.** The [JDK's month names](localized-dates.md) lack German Excel's `Mrz`, and include the Italian or Portuguese `gen`, `set` and `out`. Only English booleans were known, and only integer columns were checked for rounding.

**Fix.** `Mrz` is a month. `GEN`, `SET` and `OUT` in capitals and without a leading day are names. A list of localized booleans is refused, and so is an exponent such as `E+11` that exceeds the number of decimals.

**Test.** Eleven new cases of `ProposalFileTest` failed without the fix. A rerun of the report's six month cells gave the expected result for all but `Gen 12`.

**Cost.** An exact `1E+11` must be written in full or as `1e11`, and the text `SAND` needs JSON quotes.

**Limit.** `Gen 12` stays refused on purpose, since it has the form of `Okt 15`; JSON quotes avoid that. The list of booleans does not cover every language.
`knownIssueALocalizedValueIsSignedAsText` shows one that it lacks.
