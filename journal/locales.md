# The locale changed queries and API names

**Found by** an independent model-run test of public bug reports. With an uninstalled locale, a query for a non-ASCII key answered "none".
With a Turkish one, the API wrote `expired` with a dotless i.

**Cause.** The JVM replaces the bytes of an argument that it cannot decode, and only `propose` checked for that. Jackson lowercases enum
names in the default locale.

**Fix.** Every command refuses an argument with U+FFFD. Enum names come from `Json.toName`.

**Tests.** `SubmissionResultsTest.refusesAnUndecodedArgument` and `writesEnumNamesIndependentlyOfTheLocale`.

**Cost.** A key that holds U+FFFD cannot be named in an argument.
