package coop.cirrane.simulation.command;

import com.google.common.primitives.Ints;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The webhooks of the {@code delayed} pattern. A node asks when it commits a batch, and gets the
 * answer after a lognormal time. A member votes no with probability 0.05, and members with 5% of
 * the weight never answer. For 30% of the proposals each member answers 1 to 5 s later, by its own
 * draw.
 */
final class DelayedVotes {
  static final long SHORT_LIFETIME_MS = 10_000;
  static final long MAX_EXTRA_DELAY_MS = 5_000;

  private static final double MEDIAN_MS = 100;

  /** Puts the 99th percentile at ten times the median. */
  private static final double SIGMA = Math.log(10) / 2.326;

  /** A node's answers within this time arrive together. */
  private static final long DELIVERY_INTERVAL_MS = 10;

  private static final long HINGE_DELAY_MS = 1_500;

  /** How the members treat a proposal. */
  enum Kind {
    PROMPT,
    LATE,
    /** It passes only with the answer of one light node. */
    HINGED,
    /** Too few answer, and it has {@link #SHORT_LIFETIME_MS}. */
    EXPIRING
  }

  private static final class Poll {
    final Kind kind;
    final long requiredWeight;
    long yesWeight;
    long noWeight;
    long decidedUs = -1;

    Poll(Kind kind, long requiredWeight) {
      this.kind = kind;
      this.requiredWeight = requiredWeight;
    }
  }

  /** The nodes that stay just below a threshold, and the light node that reaches it. */
  private record Hinge(BitSet supporters, int lightNodeIndex) {}

  private record Answer(Poll poll, long number, Choice choice) {}

  private final SimulatedCluster cluster;

  private final Snapshot snapshot;
  private final int[] memberIndexes;
  private final BitSet silentNodes = new BitSet();
  private final Map<Digest, Poll> polls = new HashMap<>();
  private final Map<Long, Hinge> hingesByWeight = new HashMap<>();
  private final List<Map<Long, List<Answer>>> answersByNode = new ArrayList<>();

  DelayedVotes(SimulatedCluster cluster, int[] memberIndexes) {
    this.cluster = cluster;
    this.memberIndexes = memberIndexes.clone();
    snapshot = cluster.getGenesis().snapshot();
    long remainingWeight = snapshot.totalWeight() / 20;
    for (int member = Ints.max(memberIndexes); member >= 0; member--) {
      int memberIndex = member;
      int[] nodes =
          IntStream.range(0, memberIndexes.length)
              .filter(node -> memberIndexes[node] == memberIndex)
              .toArray();
      long weight = Arrays.stream(nodes).mapToLong(snapshot::getWeight).sum();
      if (weight <= remainingWeight) {
        remainingWeight -= weight;
        Arrays.stream(nodes).forEach(silentNodes::set);
      }
    }
    cluster.getNodes().forEach(_ -> answersByNode.add(new HashMap<>()));
    cluster.addCommitListener((node, executed, _) -> askWebhook(node, executed.block()));
  }

  static Kind drawKind(SplittableRandom random) {
    int draw = random.nextInt(100);
    return draw < 30
        ? Kind.LATE
        : draw < 35 ? Kind.HINGED : draw < 38 ? Kind.EXPIRING : Kind.PROMPT;
  }

  void addProposal(SignedProposal signed, Kind kind) {
    polls.put(
        signed.id(),
        new Poll(
            kind, Epoch.createFirst(cluster.getGenesis()).getRequiredWeight(signed.proposal())));
  }

  /** Returns the time of the answer with which the answers so far decided the proposal. */
  OptionalLong findDecidingTimeUs(Digest proposalId) {
    long decidedUs = polls.get(proposalId).decidedUs;
    return decidedUs < 0 ? OptionalLong.empty() : OptionalLong.of(decidedUs);
  }

  private void askWebhook(SimulatedNode node, Block block) {
    int nodeIndex = node.getIndex();
    if (silentNodes.get(nodeIndex) || block.header().batchSize() == 0) {
      return;
    }
    long firstNumber = block.header().extension().orElseThrow().firstProposalNumber();
    double requestDelayMs = MEDIAN_MS * Math.exp(SIGMA * cluster.getRandom().nextGaussian());
    List<SignedProposal> proposals = block.listProposals();
    for (int position = 0; position < proposals.size(); position++) {
      SignedProposal signed = proposals.get(position);
      Poll poll = polls.get(signed.id());
      if (poll == null || !isAnswering(poll, nodeIndex)) {
        continue;
      }
      SplittableRandom random =
          new SplittableRandom(signed.id().word0() + memberIndexes[nodeIndex]);
      boolean isNo =
          random.nextInt(20) == 0 && poll.kind != Kind.HINGED && poll.kind != Kind.EXPIRING;
      long extraMs =
          switch (poll.kind) {
            case LATE -> random.nextLong(1_000, MAX_EXTRA_DELAY_MS);
            case HINGED -> getHinge(poll).lightNodeIndex == nodeIndex ? HINGE_DELAY_MS : 0;
            default -> 0;
          };
      scheduleAnswer(
          node,
          (long) requestDelayMs + extraMs,
          new Answer(poll, firstNumber + position, isNo ? Choice.NO : Choice.YES));
    }
  }

  private boolean isAnswering(Poll poll, int nodeIndex) {
    return switch (poll.kind) {
      case HINGED ->
          getHinge(poll).supporters.get(nodeIndex) || getHinge(poll).lightNodeIndex == nodeIndex;
      case EXPIRING -> memberIndexes[nodeIndex] % 3 == 0;
      default -> true;
    };
  }

  private Hinge getHinge(Poll poll) {
    return hingesByWeight.computeIfAbsent(poll.requiredWeight, this::createHinge);
  }

  private Hinge createHinge(long requiredWeight) {
    BitSet supporters = new BitSet();
    long weight = 0;
    int lightNodeIndex = -1;
    for (int nodeIndex :
        IntStream.range(0, snapshot.nodeCount())
            .filter(index -> !silentNodes.get(index))
            .boxed()
            .sorted(Comparator.comparingInt(index -> -snapshot.getWeight(index)))
            .toList()) {
      if (weight + snapshot.getWeight(nodeIndex) < requiredWeight) {
        weight += snapshot.getWeight(nodeIndex);
        supporters.set(nodeIndex);
      } else {
        lightNodeIndex = nodeIndex;
      }
    }
    return new Hinge(supporters, lightNodeIndex);
  }

  private void scheduleAnswer(SimulatedNode node, long delayMs, Answer answer) {
    long nowMs = cluster.getEvents().getTimeMs();
    long timeMs = Math.ceilDiv(nowMs + delayMs + 1, DELIVERY_INTERVAL_MS) * DELIVERY_INTERVAL_MS;
    Map<Long, List<Answer>> answers = answersByNode.get(node.getIndex());
    answers
        .computeIfAbsent(
            timeMs,
            _ -> {
              cluster
                  .getEvents()
                  .schedule(timeMs - nowMs, () -> deliverAnswers(node, answers.remove(timeMs)));
              return new ArrayList<>();
            })
        .add(answer);
  }

  private void deliverAnswers(SimulatedNode node, List<Answer> answers) {
    int weight = snapshot.getWeight(node.getIndex());
    for (Answer answer : answers) {
      Poll poll = answer.poll;
      poll.yesWeight += answer.choice == Choice.YES ? weight : 0;
      poll.noWeight += answer.choice == Choice.NO ? weight : 0;
      if (poll.decidedUs < 0
          && (poll.yesWeight >= poll.requiredWeight
              || snapshot.totalWeight() - poll.noWeight < poll.requiredWeight)) {
        poll.decidedUs = cluster.getEvents().getTimeUs();
      }
    }

    Map<Long, Choice> choicesByNumber = new HashMap<>();
    answers.forEach(answer -> choicesByNumber.put(answer.number, answer.choice));
    castChoices(node, RangeChoices.of(choicesByNumber));
  }

  private void castChoices(SimulatedNode node, RangeChoices choices) {
    node.execute(
        replica -> {
          if (!replica.castChoices(choices)) {
            cluster.getEvents().schedule(DELIVERY_INTERVAL_MS, () -> castChoices(node, choices));
          }
        });
  }
}
