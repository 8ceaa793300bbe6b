# A split value passed if the row ended in an empty cell

**Found by** an independent model-run test of clients.

**Symptom.** Under a header of four columns, `tariff_parameter,peak_price,2,1,` committed 2, and `dispatch_rule,regions,north,south,` committed `"north"`.

**Cause.** The check for split numbers relied on long rows being refused, but a row was refused only if a surplus cell had text.

**Fix.** A row that is longer than the header is refused if any cell after its required columns has text. An exception for tables whose rows all
have one length was rejected, since it holds for every table of one row.

**Test.** Two rows of `ProposalFileTest.refusesATableThatCanBeMisread`, which were signed without the fix.

**Cost.** A table with a trailing delimiter in its rows needs one in its header, if it uses optional columns. The changelog has the step.
