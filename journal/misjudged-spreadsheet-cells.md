# More spreadsheet cells were misjudged

**Found by** an independent model-run test of clients. `Mrz 25`, `WAHR` and `FALSCH` were signed as text, and a rounded `1.23457E+11` as a number. `GEN-01` was refused as a date.

**Cause.** The [JDK's month names](localized-dates.md) lack German Excel's `Mrz`, and include the Italian or Portuguese `gen`, `set` and `out`. Only English booleans were known, and only integer columns were checked for rounding.

**Fix.** `Mrz` is a month. `GEN`, `SET` and `OUT` in capitals and without a leading day are names. A list of localized booleans is refused, and so is an exponent such as `E+11` that exceeds the number of decimals.

**Test.** Eleven new cases of `ProposalFileTest` failed without the fix. A rerun of the report's six month cells gave the expected result for all but `Gen 12`.

**Cost.** An exact `1E+11` must be written in full or as `1e11`, and the text `SAND` needs JSON quotes.

## From lists of words to types

The list of booleans lacked `BENAR`, and the [currency prefix](currency-prefix.md) lacked `lei 15`. Five fixes in a row had each added words, and text was the default for all others.

| Option | Result |
| --- | --- |
| Longer lists | Never complete, and they refuse real words (`SAND`) |
| Require JSON quotes for all text | Safe, but it refuses the documented `summer` |
| Refuse bare text if any row of the file holds a number or boolean | It refuses the documented example, which mixes two types |
| Refuse it if a row of its type holds one, or the key's value has another JSON type | Independent of language. Alone, it signs a table of only `WAHR` and `FALSCH` for new keys as text, which the lists refused. |
| That, and forms in place of the lists (chosen) | A word of four or more capitals, up to three letters before a number, and two forms of dates are refused in any language |

The lists of booleans, placeholders, currency codes and month names are deleted. `propose` reads the values of the keys with bare text through dry runs of 128 keys each, the most for which no value is omitted.

**Test.** `CheckedResultsTest.refusesBareTextForAKeyOfAnotherJsonType`, and `BENAR`, `lei 15` and `benar` in `ProposalFileTest`.

**Cost.** `AUTO` and `day 3` need JSON quotes, and so does text beside a boolean of its type. A table with bare text needs a quorum before it is signed.

**Limit.** Bare text without any such sign is text: for a new key or in `sign`, with no number or boolean in a row of its type.

## Three lists return

Without the lists, `sign` and `submit` replaced a key's `0.15` with the string `"TBD"` on four real nodes, and `propose` signed it for a new key, with exit code 0.
Of 47 cells, 13 that `12e01976` refused were signed, among them `N/A`, `NaN`, `EUR15` and `March-25`. They have the form of names, and neither `sign` nor a new key has a value to compare with.

Refusing all bare text in those two cases would refuse the documented `summer`. So `NumberSubstitutes` keeps the placeholders, and the JDK's currency codes and month names, beside the rules on types.
The list of booleans stays deleted. Nine cases of `ProposalFileTest.refusesANumberWithAUnitAsTheOnlyValue` failed without it.

## Title case, and the names of currencies

`Wahr`, `None` and `Euro 0.15` were still signed as text, in `sign` and for a new key.

| Option | Result |
| --- | --- |
| More words | Never complete |
| Bare text only for a key that holds text | It refuses the documented `summer` in `sign` and for a new key |
| **Two more forms** | Chosen: a word of four or more letters in title case, and one word before a number if the word has a capital or the number has decimals |

**Test.** Eight new cases of `ProposalFileTest.refusesANumberWithAUnitAsTheOnlyValue` failed without the change.

**Cost.** `North` and `Tier 2` need JSON quotes.

**Limit.** `wahr` and `forint 15` have the form of `summer` and `tier 10`. They stay text unless a row of their type, or the key's value, shows otherwise.

## Lower case

`wahr` and `forint 15` have the form of `summer` and `tier 10`, so no rule on forms separates them.

| Option | Result |
| --- | --- |
| Refuse every bare cell with a digit | It refuses identifiers such as `CO2` and `zone-15`, which no spreadsheet writes for a number |
| **Refuse words before an amount in any case, and list the booleans** | Chosen. The list holds no English word. |

**Test.** `ProposalFileTest.refusesAnAmbiguousLowerCaseValueUnlessItHasJsonQuotes` replaces the known-issue test, which asserted that both cells were signed.

**Cost.** `tier 10` and `phase2` need JSON quotes.

**Limit.** A lower-case boolean of a language outside the list is text for a new key. Spreadsheets write booleans in capitals, which are refused in any language.
