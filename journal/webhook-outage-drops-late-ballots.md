# A webhook outage of over 60 s dropped the late ballots

Found by an independent model-run test of voting. The webhook returned after 70 s, and was never asked about a passed proposal.

**Cause.** The index forgot a batch 60 s after its last outcome, also with unanswered positions. An invalid policy file had the same effect.

**Fix.** Such a batch stays until its positions are answered or past their deadlines, within 262,144 positions.

**Test.** Seen failing without the fix: `WebhookTest.asksAboutADecidedProposalAfterALongOutage`.

**Cost.** The failed questions of those positions stay in memory during an outage. Not measured.
