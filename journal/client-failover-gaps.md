# Failover missed reachable nodes

**Found by** independent model-run tests of clients and of public bug reports.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After its node died, a proposal never reached a backup behind a default proxy | Only an unsent proposal could move to plain HTTP | It moves with its record of copies | `FaultyNodeTest.movesAProposalFromASilentStreamToPlainHttp` |
| Over plain HTTP, a node without peers kept a proposal | Its 202 kept it preferred | Each round starts at another node | `FaultyNodeTest.decidesAProposalOverPlainHttp` |
| Two ports of `localhost` never got the right address | Failures were counted per host | They count per host and port, and once for concurrent attempts | `NameResolverTest` |
| A port above 65535 hung past the timeout | An exception came before the timer | The URL is refused, and the timer starts first | `SubmissionResultsTest.refusesAPortOutOfRange` |
| A host name with an underscore was refused with a wrong cause | `java.net.URI` gives it no host | The error names the underscore. Such a name is still refused. | `SubmissionResultsTest.namesAnUnderscoreInAHostName` |

**Cost.** If a backup has no WebSocket route, overdue proposals move to plain HTTP within the budget of hedges. A round there waits 2 s at first and
16 s later. Not measured.
