package coop.cirrane.consensus;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finds a finalization that is not on this node's chain, which takes a third of the weight to
 * produce.
 */
final class ForkDetector {
  private static final int MAX_RETAINED_BLOCK_COUNT = 1_024;

  private final CertificateStore certificates;
  private final NavigableMap<Long, Digest> committedHashesByView = new TreeMap<>();

  ForkDetector(CertificateStore certificates) {
    this.certificates = certificates;
  }

  void onCommitted(long view, Digest blockHash) {
    committedHashesByView.put(view, blockHash);
    if (committedHashesByView.size() > MAX_RETAINED_BLOCK_COUNT) {
      committedHashesByView.pollFirstEntry();
    }
  }

  /** Returns a known finalization that one for {@code statement} would contradict. */
  Optional<Certificate> findRival(Statement statement) {
    if (statement.kind() != VoteKind.FINALIZE) {
      return Optional.empty();
    }
    long view = statement.view();
    Optional<Certificate> sameView = certificates.findFinalization(view);
    if (sameView.isPresent()) {
      return sameView.filter(known -> !known.statement().equals(statement));
    }
    boolean isOffChain =
        view <= certificates.getCommittedView()
            && committedHashesByView.floorKey(view) != null
            && !statement.blockHash().equals(committedHashesByView.get(view));
    return isOffChain
        ? certificates.findFinalization(certificates.getCommittedView())
        : Optional.empty();
  }
}
