# Proposal tables that can be misread

## Problem

Four tables committed a value that their author did not mean: an `effective_from` column was ignored, so the tariff applied at once;
`1.250` in a file with semicolons became 1.25; an unquoted `0,15` before an empty `notes` column became 0; and `O.15` or `TBD` became a
string tariff. The reader had been built to accept what spreadsheets write, and each case was a guess in favor of accepting.

## Rules

| Kind | Rejected rule | Rule |
| --- | --- | --- |
| Unknown column | A list of dangerous names: `valid until` and `unit` show that it cannot be complete. No extra column at all: notes are common and harmless. | An error, except for four names of notes and headers that start with `#` |
| `1.250` | Decide by the column's other cells: a file can have just this one | Also ambiguous whenever the delimiter is no comma, since spreadsheets choose such a delimiter where the comma marks decimals |
| Split number | Count cells: the split row can have exactly as many as the header | An integer before a cell of digits is an error, unless that column holds numbers and no row omits a cell |
| Text among numbers | Refuse all bare text: `summer` as a dispatch rule is documented. Compare the whole column: one file can hold rules and tariffs. | An error if another row of the same type is a number, or if the text is a near-number or a placeholder |

One case stayed open until [a later fix](misread-tables.md): `0,15` directly before an `expected_version` column, in a file whose rows all have every cell, reads as value 0 at
version 15. It commits only if the key has exactly that version. Refusing it would refuse `100,3` as well.

## Check

A five-row table with all columns was written again in 55 ways: other delimiters, encodings, quoting, titles, and number and date
formats. None was misread. Nine were refused with their line: six date formats other than ISO 8601, a Markdown fence and two without data.
One of those messages is poor: a date serial after an integer value is reported as a split number.
