package coop.cirrane.ledger;

import com.google.common.collect.Iterables;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;

/** Offers a block builder seeded inputs of every outcome, including some that it must refuse. */
public final class RandomInputs {
  private static final List<String> TYPES =
      List.of(ProposalType.DISPATCH_RULE, ProposalType.TARIFF_PARAMETER, TestNetwork.CHARTER_TYPE);

  private final TestNetwork network;
  private final Random random;
  private final List<SignedProposal> offeredProposals = new ArrayList<>();
  private long timeMs = TestChain.START_TIME_MS;

  public RandomInputs(long seed) {
    random = new Random(seed);
    network = TestNetwork.createModelled(random.ints(7 + random.nextInt(12), 40, 100).toArray());
  }

  public TestNetwork network() {
    return network;
  }

  public ExecutedBlock buildBlock(Ledger ledger, LedgerState parent) {
    Epoch epoch = parent.epoch();
    int nodeCount = epoch.snapshot().nodeCount();
    timeMs += random.nextInt(1_000);
    LegacyBlockBuilder builder =
        (LegacyBlockBuilder)
            ledger.startBlock(parent, parent.view() + 1, random.nextInt(nodeCount), timeMs);
    for (int count = random.nextInt(12); count > 0; count--) {
      offeredProposals.add(createProposal());
      builder.addProposal(offeredProposals.getLast());
    }
    if (!offeredProposals.isEmpty()) {
      builder.addProposal(pickRecentProposal());
      builder.addWithdrawal(network.createWithdrawal(pickRecentProposal()));
    }
    for (Batch batch : parent.getBatches()) {
      for (int count = random.nextInt(3); count > 0; count--) {
        int[] signers =
            random.ints(1 + random.nextInt(nodeCount / 2), 0, nodeCount).distinct().toArray();
        ChoiceVector choices = ChoiceVector.create(batch.size(), _ -> pickChoice());
        builder.addBallots(
            batch.openingHash(), network.signSheet(epoch, batch.openingHash(), choices, signers));
      }
    }
    for (int count = random.nextInt(4); count > 0; count--) {
      Map<Digest, String> leaves = new HashMap<>(Map.of(Digest.ZERO, "y"));
      for (Batch batch : Iterables.limit(parent.getBatches(), 100)) {
        ChoiceVector choices =
            ChoiceVector.create(batch.size() + random.nextInt(2), _ -> pickChoice());
        if (choices.countBallots() > 0 && random.nextInt(3) == 0) {
          leaves.put(batch.openingHash(), choices.toString());
        }
      }
      builder.addBallotSet(network.signSet(epoch, random.nextInt(nodeCount), leaves));
    }
    return builder.build();
  }

  private SignedProposal createProposal() {
    long deadlineMs = timeMs + random.nextInt(random.nextBoolean() ? 3_000 : 200_000);
    String memberId = TestNetwork.getMemberId(random.nextInt(TestNetwork.MEMBER_COUNT));
    if (random.nextInt(8) == 0) {
      return createExtendedProposal(deadlineMs);
    }
    if (random.nextInt(50) == 0) {
      return network.createProposal(
          memberId,
          ProposalType.WEIGHT_CHANGE,
          TestNetwork.getNodeId(random.nextInt(7)),
          "" + random.nextInt(40, 100),
          deadlineMs,
          Proposal.ANY_VERSION);
    }
    return network.createProposal(
        memberId,
        TYPES.get(random.nextInt(TYPES.size())),
        "key" + random.nextInt(1 + random.nextInt(200)),
        "[" + random.nextInt() + "]",
        deadlineMs,
        random.nextInt(4) == 0 ? random.nextInt(2) : Proposal.ANY_VERSION);
  }

  private SignedProposal createExtendedProposal(long deadlineMs) {
    List<KeyChange> changes = new ArrayList<>();
    for (int keyNumber : random.ints(1 + random.nextInt(4), 0, 20).distinct().toArray()) {
      changes.add(
          new KeyChange(
              TYPES.get(random.nextInt(TYPES.size())),
              "key" + keyNumber,
              "" + random.nextInt(),
              random.nextInt(6) == 0 ? random.nextInt(2) : Proposal.ANY_VERSION));
    }
    if (random.nextInt(10) > 0) {
      return network.createProposal(changes, "", OptionalLong.of(deadlineMs), deadlineMs);
    }
    changes.add(
        new KeyChange(
            ProposalType.CHARTER_CHANGE,
            TYPES.get(random.nextInt(TYPES.size())),
            "{\"threshold_percent\":" + random.nextInt(67, 81) + "}"));
    return network.createProposal(changes, "rationale", OptionalLong.empty(), deadlineMs);
  }

  private SignedProposal pickRecentProposal() {
    return offeredProposals.reversed().get(random.nextInt(Math.min(offeredProposals.size(), 300)));
  }

  private Choice pickChoice() {
    return Choice.values()["-yna".indexOf("----yyyyyyyyyyyyna".charAt(random.nextInt(18)))];
  }
}
