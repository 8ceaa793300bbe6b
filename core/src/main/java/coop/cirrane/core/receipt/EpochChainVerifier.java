package coop.cirrane.core.receipt;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;
import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Futures;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.UnsupportedRulesException;
import coop.cirrane.crypto.SignatureScheme;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/** Derives epochs from the genesis or a trusted epoch, and checks heads. Thread-safe. */
final class EpochChainVerifier {
  private static final int MAX_EPOCH_COUNT = 64;
  private static final int MAX_HEAD_COUNT = 1_024;

  private final SignatureScheme scheme;
  private final Epoch trustedEpoch;

  /** The highest verified epochs, by number. All of them descend from {@link #trustedEpoch}. */
  private final NavigableMap<Long, DerivedEpoch> derivedEpochs = new ConcurrentSkipListMap<>();

  /** A head names its snapshot, so the key holds all that the result depends on. */
  private final Cache<Head, FutureTask<Boolean>> headResults =
      CacheBuilder.newBuilder().maximumSize(MAX_HEAD_COUNT).build();

  private record DerivedEpoch(Epoch epoch, EpochTransition transition) {}

  EpochChainVerifier(SignatureScheme scheme, Epoch trustedEpoch) {
    this.scheme = scheme;
    this.trustedEpoch = trustedEpoch;
  }

  long getTrustedEpochNumber() {
    return trustedEpoch.number();
  }

  Epoch getLatestEpoch() {
    Map.Entry<Long, DerivedEpoch> latest = derivedEpochs.lastEntry();
    return latest == null ? trustedEpoch : latest.getValue().epoch();
  }

  Optional<Epoch> findEpoch(long number) {
    if (number == trustedEpoch.number()) {
      return Optional.of(trustedEpoch);
    }
    return number == 0
        ? Optional.of(Epoch.createFirst(trustedEpoch.genesis()))
        : Optional.ofNullable(derivedEpochs.get(number)).map(DerivedEpoch::epoch);
  }

  Epoch getEpoch(long number) {
    return findEpoch(number)
        .orElseThrow(
            () -> new VerificationException("the transitions to epoch " + number + " are missing"));
  }

  /**
   * Passes each epoch of the chain to {@code onEpoch}, the first included, and returns the last,
   * whose number must be {@code lastNumber}.
   */
  Epoch followTransitions(
      List<EpochTransition> transitions, long lastNumber, Consumer<Epoch> onEpoch) {
    Epoch epoch =
        getEpoch(
            transitions.isEmpty()
                ? lastNumber
                : transitions.getFirst().closingHead().header().epoch());
    checkRulesVersion(epoch);
    onEpoch.accept(epoch);
    for (EpochTransition transition : transitions) {
      epoch = applyTransition(epoch, transition);
      checkRulesVersion(epoch);
      onEpoch.accept(epoch);
    }
    check(
        epoch.number() == lastNumber,
        "the transitions end in epoch %s, expected %s",
        epoch.number(),
        lastNumber);
    return epoch;
  }

  private static void checkRulesVersion(Epoch epoch) {
    if (epoch.rulesVersion() > RulesVersion.LATEST) {
      throw new UnsupportedRulesException(epoch.number(), epoch.rulesVersion());
    }
  }

  private Epoch applyTransition(Epoch epoch, EpochTransition transition) {
    DerivedEpoch known = derivedEpochs.get(epoch.number() + 1);
    if (known != null && known.transition().equals(transition)) {
      return known.epoch();
    }
    Epoch next;
    try {
      next = transition.verifyAndApply(scheme, epoch);
    } catch (IllegalArgumentException e) {
      throw new VerificationException(
          "the transition from epoch " + epoch.number() + " is invalid: " + e.getMessage());
    }
    if (next.number() > trustedEpoch.number()) {
      known = derivedEpochs.putIfAbsent(next.number(), new DerivedEpoch(next, transition));
      if (derivedEpochs.size() > MAX_EPOCH_COUNT) {
        derivedEpochs.pollFirstEntry();
      }
    }
    Epoch expected =
        next.number() == trustedEpoch.number()
            ? trustedEpoch
            : known == null ? next : known.epoch();
    check(
        expected.snapshot().equals(next.snapshot()),
        "snapshot %s of epoch %s conflicts with the known snapshot %s",
        next.snapshot().hash(),
        next.number(),
        expected.snapshot().hash());
    return next;
  }

  /** Throws {@link IllegalArgumentException}, which is no verdict, for a head of retired keys. */
  void requireTrustedKeys(long headEpochNumber) {
    checkArgument(
        headEpochNumber >= trustedEpoch.number(),
        "no verdict: the head rests on the keys of epoch %s, before the trusted epoch %s; verify it from the genesis, or fetch the proof again with the trusted head",
        headEpochNumber,
        trustedEpoch.number());
  }

  /** Checks a head that something is proved against. Retired keys cannot vouch for it. */
  void checkHead(Epoch epoch, Head head) {
    startHeadCheck(epoch, head).run();
  }

  /**
   * Like {@link #checkHead}. If another thread is checking the signature, it returns at once. The
   * caller must run the result, which waits for that thread.
   */
  Runnable startHeadCheck(Epoch epoch, Head head) {
    requireTrustedKeys(epoch.number());
    BlockHeader header = head.header();
    check(
        header.epoch() == epoch.number() && header.snapshotHash().equals(epoch.snapshot().hash()),
        "the head at height %s does not name the snapshot of epoch %s",
        header.height(),
        epoch.number());
    FutureTask<Boolean> signatureCheck =
        headResults
            .asMap()
            .computeIfAbsent(head, _ -> new FutureTask<>(() -> head.verify(scheme, epoch)));
    signatureCheck.run(); // Returns at once if some thread has started it.
    Runnable awaitResult =
        () ->
            check(
                requireNonNull(Futures.getUnchecked(signatureCheck)),
                "the head at height %s lacks a valid finalization by a commit quorum",
                header.height());
    if (signatureCheck.isDone()) {
      awaitResult.run();
    }
    return awaitResult;
  }
}
