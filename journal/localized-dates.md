# Localized spreadsheet dates were signed as text

**Found by** a model-run review. `Okt 15` and `janv-15` in a table became JSON strings, although `Jan-15` was refused.

**Cause.** [The pattern](currency-prefix.md) knew only English abbreviations.

**Fix.** The word before the number is compared with the short and full month names of all the JDK's locales. A period or a slash also separates.

**Test.** Six new cases of `ProposalFileTest.refusesANumberWithAUnitAsTheOnlyValue` failed without the fix.

**Cost.** Text such as `set-12`, whose word is a month in some language, needs JSON quotes. The first cell of that form loads the locales.
