package coop.cirrane.core.receipt;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The verified head of a proof of rules version 4, and the epochs that it authenticates. */
final class ProofEpochs {
  private final EpochChainVerifier chain;
  private final Set<Digest> provedSnapshotHashes;
  private final Map<Long, Epoch> chainEpochs = new HashMap<>();
  private final Map<Long, Epoch> authenticEpochs = new HashMap<>();
  private final Map<Long, BlockHeader> closingHeaders = new HashMap<>();

  /**
   * @param neededNumbers the epochs that the caller will ask for
   * @param provedSnapshotHashes those of headers that the caller proves through the head's ledger
   */
  ProofEpochs(
      EpochChainVerifier chain,
      ProofBase base,
      Set<Long> neededNumbers,
      Set<Digest> provedSnapshotHashes) {
    this.chain = chain;
    this.provedSnapshotHashes = provedSnapshotHashes;
    BlockHeader head = base.head().header();
    chain.requireTrustedKeys(head.epoch());
    checkArgument(
        chain.findEpoch(base.getFirstEpoch()).isPresent(),
        "no verdict: the proof starts in epoch %s; pass the transitions to it, or a trusted head of that epoch",
        base.getFirstEpoch());
    Epoch headEpoch =
        chain.followTransitions(
            base.transitions(),
            head.epoch(),
            epoch -> {
              if (neededNumbers.contains(epoch.number())) {
                chainEpochs.put(epoch.number(), epoch);
              }
            });
    chain.checkHead(headEpoch, base.head());
    check(head.extension().isPresent(), "the head must have rules version 4 or later");
    for (EpochTransition transition : base.transitions()) {
      BlockHeader closing = transition.closingHead().header();
      if (closing.epoch() >= chain.getTrustedEpochNumber()) {
        closingHeaders.put(closing.epoch(), closing);
      }
    }
    long previousNumber = -1;
    for (PinnedSnapshot pinned : base.snapshots()) {
      long number = pinned.snapshot().epoch();
      check(
          number > previousNumber && number < head.epoch() && neededNumbers.contains(number),
          "the snapshot of epoch %s is out of order or not needed",
          number);
      check(pinned.isInLogOf(head), "the head's header log lacks the snapshot of epoch %s", number);
      check(
          number < chain.getTrustedEpochNumber()
              || findChainEpoch(number).stream()
                  .allMatch(known -> known.snapshot().equals(pinned.snapshot())),
          "the transitions lead to another snapshot of epoch %s",
          number);
      authenticEpochs.put(number, new Epoch(headEpoch.genesis(), pinned.snapshot()));
      previousNumber = number;
    }
    for (long number : neededNumbers) {
      check(number <= head.epoch(), "epoch %s is after the head's epoch %s", number, head.epoch());
    }
  }

  private Optional<Epoch> findChainEpoch(long number) {
    return Optional.ofNullable(chainEpochs.get(number)).or(() -> chain.findEpoch(number));
  }

  /** Throws {@link IllegalArgumentException}, which is no verdict, if it rests on retired keys. */
  Epoch getEpoch(long number) {
    return authenticEpochs.computeIfAbsent(number, this::authenticateEpoch);
  }

  private Epoch authenticateEpoch(long number) {
    Optional<Epoch> epoch = findChainEpoch(number);
    checkArgument(
        number >= chain.getTrustedEpochNumber()
            || epoch
                .filter(found -> provedSnapshotHashes.contains(found.snapshot().hash()))
                .isPresent(),
        "no verdict: the proof rests on the keys of epoch %s, before the trusted epoch %s; verify it from the genesis, or get one that holds that snapshot",
        number,
        chain.getTrustedEpochNumber());
    return epoch.orElseThrow(
        () ->
            new IllegalArgumentException(
                "no verdict: the proof holds neither the snapshot of epoch %s nor the transitions to it"
                    .formatted(number)));
  }

  /** Like {@link #getEpoch}, for an epoch that must have range records. */
  Epoch getRangeEpoch(long number) {
    Epoch epoch = getEpoch(number);
    if (epoch.rulesVersion() < RulesVersion.FOURTH) {
      throw new VerificationException("epoch " + number + " has no range records");
    }
    return epoch;
  }

  /**
   * Returns the header that closes an epoch, if it is in the transitions, and its keys are trusted.
   */
  Optional<BlockHeader> findClosingHeader(long number) {
    return Optional.ofNullable(closingHeaders.get(number));
  }
}
