package coop.cirrane.node.storage;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.ledger.BallotLimits;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.LegacyBlockBuilder;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Builds the blocks of 600 nodes at 3,000 proposals and 20 blocks a second, from a fixed seed. */
final class PeakChain {
  static final int BLOCK_INTERVAL_MS = 50;
  static final int BATCH_SIZE = 150;

  private static final int NODE_COUNT = 600;
  private static final int MEMBER_COUNT = 140;
  private static final int KEY_COUNT = 100_000;
  private static final int BACKLOG_BATCH_SIZE = 500;
  private static final int NEVER = Short.MAX_VALUE;
  private static final long MAX_ANSWER_AGE_MS = 8_000;

  /** The vote patterns of docs/internals/benchmarking.md. */
  enum Pattern {
    UNANIMOUS,
    INDEPENDENT,
    DELAYED;

    /** Returns the number of blocks that open the 100,000 proposals on which no node votes. */
    int getBacklogBlockCount() {
      return this == DELAYED ? 100_000 / BACKLOG_BATCH_SIZE : 0;
    }
  }

  /** The time from the opening to each member's answer, by position. */
  private record Answers(Digest openingHash, long openedMs, short[][] delaysMsByMember) {}

  private final Pattern pattern;
  private final TestNetwork network = createNetwork();
  private final Snapshot snapshot = network.genesis().snapshot();
  private final TestChain chain;
  private final SplittableRandom random = new SplittableRandom(1);
  private final double[] memberDistribution = createZipfDistribution(MEMBER_COUNT);
  private final double[] keyDistribution = createZipfDistribution(KEY_COUNT);
  private final Deque<Answers> pending = new ArrayDeque<>();
  private final long[] lastSetMs = new long[NODE_COUNT];

  PeakChain(Pattern pattern, LedgerStore store) {
    this.pattern = pattern;
    chain = new TestChain(network, store);
    Arrays.setAll(lastSetMs, _ -> chain.getTimeMs() - random.nextInt(400));
  }

  /** The heaviest node has 10% of the weight, and the heaviest 20 have 43%. */
  static TestNetwork createNetwork() {
    int[] weights =
        IntStream.rangeClosed(1, NODE_COUNT)
            .map(rank -> (int) (9_000 * Math.pow(rank, -0.89)))
            .toArray();
    return new TestNetwork(ModelledSignatureScheme.INSTANCE, 0, 3, MEMBER_COUNT, weights);
  }

  ExecutedBlock commitBlock() {
    chain.advanceTime(BLOCK_INTERVAL_MS);
    long timeMs = chain.getTimeMs();
    if (chain.getState().height() < pattern.getBacklogBlockCount()) {
      return chain.commitBlock(
          builder -> {
            for (int count = 0; count < BACKLOG_BATCH_SIZE; count++) {
              checkState(builder.addProposal(drawProposal(timeMs + 3 * 86_400_000L)));
            }
          });
    }
    short[][] delaysMs = new short[MEMBER_COUNT][BATCH_SIZE];
    int[] responsesMs = IntStream.generate(this::drawResponseMs).limit(MEMBER_COUNT).toArray();
    ExecutedBlock block =
        chain.commitBlock(
            builder -> {
              for (int position = 0; position < BATCH_SIZE; position++) {
                int percentile = pattern == Pattern.DELAYED ? random.nextInt(100) : 0;
                for (int member = 0; member < MEMBER_COUNT; member++) {
                  delaysMs[member][position] =
                      (short) drawDelayMs(percentile, member, responsesMs[member]);
                }
                checkState(
                    builder.addProposal(
                        drawProposal(timeMs + (percentile >= 97 ? 10_000 : 60_000))));
              }
              if (pattern == Pattern.UNANIMOUS) {
                addAggregates(builder);
              } else {
                addSets(builder);
              }
            });
    pending.add(new Answers(block.block().hash(), timeMs, delaysMs));
    pending.removeIf(answers -> answers.openedMs + MAX_ANSWER_AGE_MS < timeMs);
    return block;
  }

  private int drawResponseMs() {
    return pattern == Pattern.DELAYED
        ? 100 + (int) Math.min(2_000, 100 * Math.exp(random.nextGaussian()))
        : 100;
  }

  /** Of the proposals, 62% get prompt answers, 35% late ones, and 3% too few. */
  private int drawDelayMs(int percentile, int member, int responseMs) {
    if (pattern == Pattern.DELAYED && (member >= 125 || (percentile >= 97 && member >= 12))) {
      return NEVER;
    }
    return percentile < 62 || percentile >= 97
        ? responseMs
        : responseMs + random.nextInt(1_000, 5_000);
  }

  /** Nine tenths of the nodes are in a batch's first aggregate, and the others in a second. */
  private void addAggregates(LegacyBlockBuilder builder) {
    for (Answers answers : pending) {
      long age = (chain.getTimeMs() - answers.openedMs) / BLOCK_INTERVAL_MS;
      if (age == 2 || age == 5) {
        int[] signers =
            IntStream.range(0, NODE_COUNT).filter(node -> (node % 10 == 9) == (age == 5)).toArray();
        checkState(
            builder.addBallots(
                answers.openingHash,
                chain.signSheet(answers.openingHash, "y".repeat(BATCH_SIZE), signers)));
      }
    }
  }

  /** Each node signs at twice its token interval. */
  private void addSets(LegacyBlockBuilder builder) {
    Epoch epoch = chain.getState().epoch();
    for (int node = 0; node < NODE_COUNT; node++) {
      if (chain.getTimeMs() - lastSetMs[node]
          < 2L * BallotLimits.getTokenIntervalMs(snapshot, node)) {
        continue;
      }
      List<BallotLeaf> leaves = listLeaves(node);
      if (leaves.isEmpty()
          || builder.addBallotSet(
              new BallotSet(
                  node,
                  leaves,
                  network
                      .getEd25519Signer(snapshot.getNode(node).nodeId())
                      .sign(BallotSet.toSignedBytes(epoch.id(), leaves))))) {
        lastSetMs[node] = chain.getTimeMs() - (leaves.isEmpty() ? random.nextInt(200) : 0);
      }
    }
  }

  private List<BallotLeaf> listLeaves(int node) {
    int noOdds = pattern == Pattern.DELAYED ? 20 : 10;
    List<BallotLeaf> leaves = new ArrayList<>();
    for (Answers answers : pending) {
      short[] delaysMs = answers.delaysMsByMember[node % MEMBER_COUNT];
      long fromMs = lastSetMs[node] - answers.openedMs;
      long toMs = chain.getTimeMs() - answers.openedMs;
      ChoiceVector choices =
          ChoiceVector.create(
              BATCH_SIZE,
              position ->
                  delaysMs[position] <= fromMs || delaysMs[position] > toMs
                      ? Choice.BLANK
                      : random.nextInt(noOdds) == 0 ? Choice.NO : Choice.YES);
      if (choices.countBallots() > 0) {
        leaves.add(new BallotLeaf(answers.openingHash, SparseChoices.of(choices)));
      }
    }
    leaves.sort(Comparator.comparing(BallotLeaf::openingHash));
    return leaves;
  }

  private SignedProposal drawProposal(long deadlineMs) {
    int typePercentile = random.nextInt(100);
    int sizePercentile = random.nextInt(100);
    int byteCount =
        sizePercentile < 90
            ? random.nextInt(64, 257)
            : sizePercentile < 99 ? random.nextInt(257, 1_025) : random.nextInt(1_025, 8_193);
    byte[] value = new byte[byteCount * 3 / 4];
    random.nextBytes(value);
    return network.createProposal(
        TestNetwork.getMemberId(drawIndex(memberDistribution)),
        typePercentile < 70
            ? ProposalType.DISPATCH_RULE
            : typePercentile < 90 ? ProposalType.TARIFF_PARAMETER : TestNetwork.CHARTER_TYPE,
        "key-" + drawIndex(keyDistribution),
        '"' + Base64.getEncoder().encodeToString(value) + '"',
        deadlineMs,
        Proposal.ANY_VERSION);
  }

  private int drawIndex(double[] distribution) {
    int index =
        Arrays.binarySearch(distribution, random.nextDouble(distribution[distribution.length - 1]));
    return index < 0 ? -index - 1 : index;
  }

  private static double[] createZipfDistribution(int size) {
    double[] sums = IntStream.rangeClosed(1, size).mapToDouble(rank -> 1.0 / rank).toArray();
    for (int index = 1; index < size; index++) {
      sums[index] += sums[index - 1];
    }
    return sums;
  }
}
