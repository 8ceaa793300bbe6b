# Hundreds of simultaneous offenders took over 10 s to record

Found by a model-run reading of the manual and the code, which excused it. Of 200 offenders, the simulator recorded 123 and 193 in time.

**Cause.** A node sent 8 pieces of evidence again per leader or timeout. An aggregator dropped forwarded votes beyond 64 in 500 ms,
and their holders repeated them only after 10 s.

**Fix.** Each commit of evidence sends the next 8 pieces. An aggregator queues 64 votes per sender for its next runs.

**Test.** Seen failing without the fix: `ManyOffendersTest`, in two of its three cases. It charges no processor time.

**Cost.** While evidence is being recorded, each holder sends up to 8 pieces per block. Not measured.
