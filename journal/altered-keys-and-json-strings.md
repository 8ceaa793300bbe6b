# Altered keys and converted JSON were signed

**Found by** a model-run test that followed the manual as a new member. All of these passed with exit code 0:

| Input | Effect |
| --- | --- |
| Two 18-digit IDs that a spreadsheet saved as `8,71686E+17`; the key `#N/A` | One tariff replaced the other, under a key that nobody meant |
| A key with a trailing space in JSON or `--key`; a key in Unicode form NFD | A second key that prints alike, and avoids the first one's rules |
| A value in typographic quotes | The quotes became part of the text |
| `"value": "0,16"` from a converter that writes only strings | A number became text |
| A table from a named pipe | The command hung, since it opens the file twice |

**Cause.** Only a table's column `value` was checked.

**Fix.** `KeyChecks` applies to every format and to `--key`. A JSON string is refused if a table would read it as no text, or if its key holds no text. An empty optional field is
absent, as in a table. `--literal` signs keys and strings as written, which is also how a member corrects a key that the ledger already has.

Trimming and normalizing were rejected: a program that has signed such a key would silently change another one. Refusing only files whose values are all strings was rejected too,
since a data frame keeps `"0,16"` beside numbers. Long IDs that end in zeros are refused only if all of a file's do, because one in a thousand real ones does.

**Cost.** A JSON file with strings reads its keys' values first, as a table with bare text does. A program that signs a string such as `"15"` needs `--literal`.

**Tests.** 33 new cases of `ProposalFileTest` refuse such input, and failed before, as did `OpenSchedulesTest.aJsonStringDoesNotReplaceANumberUnlessItIsLiteral`.
