# A comment in a folded rule removed its later conditions

Found by an independent model-run test of clients. A rule with a cap of 500 voted yes on 900.

**Cause.** YAML joins the lines of a folded, plain or quoted scalar, so a CEL `//` comment extended to the end of the condition.

**Fix.** The file is invalid if a comment of a `when` does not lie within one line of the source. A comment on the last line, a literal
scalar and `//` in a string stay valid.

**Test.** Seen failing without the fix: `FoldedCommentsTest`.

**Cost.** A node with such a file votes manually until the file is corrected.
