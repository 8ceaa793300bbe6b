package coop.cirrane.core.range;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.NumberedWithdrawal;
import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.core.evidence.Evidence;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;

/** Generates well-formed values of rules version 4, with invalid signatures. */
public record RandomRanges(Random random) {
  /** Returns runs of sparse, mixed and nearly uniform ballots. */
  public SortedMap<Long, Choice> nextChoiceMap(long firstNumber) {
    SortedMap<Long, Choice> choices = new TreeMap<>();
    long number = firstNumber;
    for (int runCount = 1 + random.nextInt(4); runCount > 0; runCount--) {
      int maxGap = 1 << (3 * random.nextInt(3));
      int otherPercent = 5 << random.nextInt(5);
      for (int count = 1 + random.nextInt(100); count > 0; count--) {
        choices.put(
            number,
            random.nextInt(100) < otherPercent
                ? Choice.values()[2 + random.nextInt(2)]
                : Choice.YES);
        number += 1 + random.nextInt(maxGap);
      }
    }
    return choices;
  }

  public RangeChoices nextChoices() {
    return RangeChoices.of(nextChoiceMap(random.nextLong(1L << 40)));
  }

  public RangeRecord nextRecord() {
    RandomValues values = new RandomValues(random);
    return new RangeRecord(
        new Anchor(
            1 + random.nextInt(3), new RandomValues(new Random(random.nextInt(2))).nextDigest()),
        nextChoices(),
        random.nextBoolean()
            ? new VoterAttestation.Single(random.nextInt(5_000), values.nextEd25519Signature())
            : new VoterAttestation.Aggregate(
                values.nextNodeSet(), values.nextCompressedSignature()));
  }

  public Fence nextFence() {
    RandomValues values = new RandomValues(random);
    return new Fence(
        random.nextInt(5_000),
        values.nextDigest(),
        values.nextDigest(),
        values.nextEd25519Signature());
  }

  public BodyPart nextPart() {
    RandomValues values = new RandomValues(random);
    return switch (random.nextInt(6)) {
      case 0 -> new BodyPart.Proposals(values.nextList(1, 3, values::nextProposal));
      case 1 -> new BodyPart.Records(values.nextList(1, 5, this::nextRecord));
      case 2 ->
          new BodyPart.Withdrawals(
              values.nextList(
                  1, 3, () -> new NumberedWithdrawal(random.nextInt(99), values.nextWithdrawal())));
      case 3 -> new BodyPart.EvidenceList(values.<Evidence>nextList(1, 2, values::nextEvidence));
      case 4 -> new BodyPart.Fences(values.nextList(1, 3, this::nextFence));
      default ->
          new BodyPart.Upgrade(
              new UpgradeConsent(values.nextNodeSet(), values.nextCompressedSignature()));
    };
  }
}
