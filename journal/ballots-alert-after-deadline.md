# `CirraneBallotsUnanswered` could not fire before the default deadline

Found by a review of the code.

**Cause.** The alert needed a wait of over an hour, and a proposal expires after an hour by default. Its test fed a wait of 4,000 s.

**Fix.** It fires after 15 minutes.

**Test.** Seen failing without the fix: `packaging/alerts-test.yml`, which now feeds half of the default deadline.

**Cost.** Members that use long deadlines get the warning sooner, until they raise the limit.
