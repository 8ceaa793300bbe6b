# One large page of notifications blocked all later ones

**Found by** a model-run test of notifications behind nginx with its default limit of 1 MiB per body. After 70 proposals with values of 16,000 bytes, every request got 413, and 71 of 72 outcomes never arrived.

**Cause.** A page ended after 1 MiB of binary proposals, so its JSON was larger. The poster built the same page after every failure.

**Fix.** The poster sends a page in requests of at most 1 MiB of JSON, or of one event, and stores the cursor after each. A failure of any kind halves the size, down to 16 KiB, since a lower limit or a timeout
can be its cause too. Each success raises it by an eighth. Only lowering the page's size was not chosen: escapes make the JSON up to six times the binary size, and a receiver's limit can be lower.

**Cost.** Each event is encoded twice. After an outage of the receiver, 36 requests pass before they have the full size again.

**Test.** `NotificationsTest.aRequestHasAtMostOneMebibyteAndIsHalvedAfterARefusal`.
