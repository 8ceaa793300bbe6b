package coop.cirrane.testbed.bench;

import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.consensus.collect.WeightedSampler;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.testbed.votes.DelayedPattern;
import coop.cirrane.testbed.votes.DevnetTypes;
import coop.cirrane.testbed.votes.VotePattern;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** Draws the arrival times and the proposal contents of the reference workload. */
final class Workload {
  private static final int KEY_COUNT = 100_000;
  private static final long DEADLINE_INTERVAL_MS = 60_000;

  private final WeightedSampler keySampler =
      WeightedSampler.fromShares(Zipf.computeProbabilities(KEY_COUNT));
  private final BenchSettings settings;

  private final BallotModel genesisModel;

  Workload(BenchSettings settings, WeightTable genesisWeights) {
    this.settings = settings;
    genesisModel = new BallotModel(settings.votes(), genesisWeights, genesisWeights);
  }

  /** Returns the times of a Poisson process that runs during the warm-up and measured periods. */
  long[] drawArrivalTimesUs(double ratePerSecond, SplittableRandom random) {
    LongStream.Builder timesUs = LongStream.builder();
    double endUs = (settings.warmupMs() + settings.durationMs()) * 1e3;
    double meanIntervalUs = 1e6 / ratePerSecond;
    for (double timeUs = random.nextExponential() * meanIntervalUs;
        timeUs < endUs;
        timeUs += random.nextExponential() * meanIntervalUs) {
      timesUs.add(
          (long) timeUs + (timeUs < settings.warmupMs() * 1e3 ? 0 : settings.idleMs() * 1000));
    }
    return timesUs.build().toArray();
  }

  static ProposalType drawType(SplittableRandom random) {
    int percentile = random.nextInt(100);
    return DevnetTypes.WORKLOAD_TYPES.get(percentile < 70 ? 0 : percentile < 90 ? 1 : 2);
  }

  Proposal drawProposal(
      MemberInfo member, ProposalType type, long scheduledUs, SplittableRandom random) {
    String key = settings.votes().getKeyPrefix() + keySampler.sample(random.nextLong());
    String value = drawValue(random);
    boolean isDelayed = settings.votes() == VotePattern.DELAYED;
    boolean isExpiring = isDelayed && random.nextInt(100) < DelayedPattern.EXPIRING_PERCENT;
    long deadlineMs =
        settings.startTimeMs()
            + scheduledUs / 1000
            + (isExpiring ? DelayedPattern.EXPIRY_INTERVAL_MS : DEADLINE_INTERVAL_MS);
    while (true) {
      Proposal proposal =
          new Proposal(
              member.memberId(),
              member.key(),
              type.name(),
              key,
              value,
              deadlineMs,
              Proposal.ANY_VERSION,
              random.nextLong());
      if (!isDelayed || matchesDeadline(proposal.computeId().word0(), type, isExpiring)) {
        return proposal;
      }
    }
  }

  /** The ID determines the answers, so a nonce is drawn until only short deadlines are reached. */
  private boolean matchesDeadline(long proposalIdPrefix, ProposalType type, boolean isExpiring) {
    return isExpiring
        ? DelayedPattern.classify(proposalIdPrefix) == DelayedPattern.Kind.EXPIRING
        : genesisModel.createTally(proposalIdPrefix, type.thresholdPercent()).getExpectedOutcome()
            != Outcome.EXPIRED;
  }

  /** Returns a JSON string of random Base64 characters. Its size includes the quotes. */
  static String drawValue(SplittableRandom random) {
    int percentile = random.nextInt(100);
    int byteCount =
        percentile < 90
            ? random.nextInt(64, 257)
            : percentile < 99 ? random.nextInt(257, 1025) : random.nextInt(1025, 8193);
    byte[] randomBytes = new byte[Math.ceilDiv(byteCount * 3, 4)];
    random.nextBytes(randomBytes);
    byte[] text = Base64.getEncoder().encode(randomBytes);
    text[0] = '"';
    text[byteCount - 1] = '"';
    return new String(text, 0, byteCount, StandardCharsets.US_ASCII);
  }
}
