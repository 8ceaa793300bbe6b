package coop.cirrane.core.reads;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.values.ValueAnswer;
import coop.cirrane.core.values.ValueProof;
import coop.cirrane.core.values.ValueQuery;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Verifies the proofs of an untrusted node or file. The first one fixes the header. A failed check
 * throws {@link VerificationException}. Not thread-safe.
 */
public final class VerifyingSource implements AnswerSource {
  /** Supplies unverified data. */
  public interface ProofSupplier {
    /**
     * Returns a proof for {@code query}.
     *
     * @param height that of the head to prove against; empty if any later one will do
     */
    ValueProof fetchProof(ValueQuery query, OptionalLong height, OptionalLong beforeIndex);

    /** Returns the transitions from the genesis to an epoch. */
    List<EpochTransition> fetchTransitions(long epochNumber);

    /** Returns whether a proof of {@code provedQuery} may stand for {@code query}. */
    default boolean isEquivalent(ValueQuery query, ValueQuery provedQuery) {
      return query.equals(provedQuery);
    }
  }

  private final ReceiptVerifier verifier;
  private final BlockHeader header;
  private final ProofSupplier supplier;
  private final Consumer<ValueProof> onVerified;
  private List<EpochTransition> transitions = List.of();

  public VerifyingSource(
      ReceiptVerifier verifier,
      BlockHeader header,
      ProofSupplier supplier,
      Consumer<ValueProof> onVerified) {
    this.verifier = verifier;
    this.header = header;
    this.supplier = supplier;
    this.onVerified = onVerified;
  }

  @Override
  public BlockHeader getHeader() {
    return header;
  }

  /** Returns the number of transitions from the genesis that the read has needed so far. */
  public int getTransitionCount() {
    return transitions.size();
  }

  @Override
  public ValueAnswer fetchAnswer(ValueQuery query) {
    ValueProof proof =
        supplier.fetchProof(query, OptionalLong.of(header.height()), OptionalLong.empty());
    check(
        proof.head().header().equals(header),
        "a page has another header than the first, at height %s",
        header.height());
    return verifyProof(proof, query);
  }

  @Override
  public ValueAnswer fetchLaterAnswer(ValueQuery query, OptionalLong beforeIndex) {
    ValueProof proof = supplier.fetchProof(query, OptionalLong.empty(), beforeIndex);
    check(
        proof.head().header().height() >= header.height(),
        "a page has a head below the height %s of the first",
        header.height());
    return verifyProof(proof, query);
  }

  private ValueAnswer verifyProof(ValueProof proof, ValueQuery query) {
    check(
        supplier.isEquivalent(
            query.dropTimeBefore(proof.head().header().timestampMs()), proof.query()),
        "the proof answers another query");
    ValueAnswer answer = proof.verify(verifier, proof.query());
    onVerified.accept(proof);
    return answer;
  }

  @Override
  public Epoch getEpoch(long number) {
    if (number > header.epoch()) {
      var _ =
          loadTransitions(number); // A saved read needs them, even if the verifier has the epoch.
    }
    return verifier
        .findEpoch(number)
        .orElseGet(() -> verifier.verifyTransitions(loadTransitions(number)));
  }

  @Override
  public BlockHeader getClosingHeader(long epochNumber) {
    checkArgument(
        epochNumber >= verifier.getTrustedEpochNumber(),
        "the answer rests on epoch %s, which is before the trusted head's",
        epochNumber);
    return loadTransitions(epochNumber + 1).getLast().closingHead().header();
  }

  @Override
  public long getTrustedEpochNumber() {
    return verifier.getTrustedEpochNumber();
  }

  private List<EpochTransition> loadTransitions(long epochNumber) {
    if (transitions.size() < epochNumber) {
      long count = Math.max(epochNumber, header.epoch());
      List<EpochTransition> fetched = supplier.fetchTransitions(count);
      check(
          fetched.size() == count && verifier.verifyTransitions(fetched).number() == count,
          "the transitions from the genesis to epoch %s are missing",
          count);
      transitions = fetched;
    }
    return transitions.subList(0, (int) epochNumber);
  }
}
