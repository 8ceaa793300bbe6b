package coop.cirrane.consensus.evidence;

import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.evidence.SignedClaim;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Turns conflicting claims of one epoch into evidence, once per offender and kind. */
final class OffenseReporter {
  private final long epochNumber;
  private final Consumer<Evidence> onEvidence;
  private final Map<OffenseKind, BitSet> provenOffenders = new EnumMap<>(OffenseKind.class);

  OffenseReporter(long epochNumber, Consumer<Evidence> onEvidence) {
    this.epochNumber = epochNumber;
    this.onEvidence = onEvidence;
  }

  boolean isProven(OffenseKind kind, int signerIndex) {
    return getOffenders(kind).get(signerIndex);
  }

  /** Returns whether two conflicting claims, if they are valid, name an offender that is new. */
  boolean isNewOffense(SignedClaim first, SignedClaim second) {
    OffenseKind kind = first.findOffense(second).orElseThrow();
    return streamCommonSigners(first, second).anyMatch(signer -> !isProven(kind, signer));
  }

  /** Requires two verified claims that conflict. */
  void reportOffense(SignedClaim first, SignedClaim second) {
    if (isNewOffense(first, second)) {
      streamCommonSigners(first, second)
          .forEach(getOffenders(first.findOffense(second).orElseThrow())::set);
      onEvidence.accept(Evidence.create(epochNumber, first, second));
    }
  }

  private BitSet getOffenders(OffenseKind kind) {
    return provenOffenders.computeIfAbsent(kind, _ -> new BitSet());
  }

  private static IntStream streamCommonSigners(SignedClaim first, SignedClaim second) {
    return first.attestation().streamSigners().filter(second.attestation()::hasSigner);
  }
}
