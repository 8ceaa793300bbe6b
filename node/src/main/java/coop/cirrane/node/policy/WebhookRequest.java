package coop.cirrane.node.policy;

import coop.cirrane.core.codec.Digest;
import java.util.List;

/** The JSON body of one webhook request, and the pending ballots in it. A poll has none. */
@SuppressWarnings("ArrayRecordComponent")
record WebhookRequest(byte[] body, List<PendingBallot> ballots) {
  /** Who asks. */
  record Origin(Digest ledgerId, String nodeId) {}
}
