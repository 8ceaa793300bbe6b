package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.evidence.ClaimAccounts.Account;
import java.util.Deque;
import java.util.Map;
import java.util.function.IntFunction;

/** Charges queues of unverified votes to their senders. */
record VoteQueueStore(Map<Integer, ? extends Deque<?>> votesBySender) implements ClaimLimit.Store {
  /** The heap use of a vote with its statement, its set of signers and its message. */
  static final int VOTE_BYTES = 512;

  @Override
  public void countBytes(IntFunction<Account> getAccount) {
    votesBySender.forEach(
        (sender, votes) -> getAccount.apply(sender).byteCount += (long) VOTE_BYTES * votes.size());
  }

  @Override
  public void releaseExcess(IntFunction<Account> getAccount) {
    votesBySender.forEach(
        (sender, votes) -> votes.removeIf(_ -> getAccount.apply(sender).tryRelease(VOTE_BYTES)));
    votesBySender.values().removeIf(Deque::isEmpty);
  }
}
