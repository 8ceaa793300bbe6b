package coop.cirrane.node.storage;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsGroupSigner;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.LegacyBlockBuilder;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Extends a validly signed ledger without consensus. Proposals follow the reference workload. A
 * batch's ballots are recorded one block later for 70% of the nodes, and two blocks later for the
 * rest; every block has a head.
 */
final class SyntheticLedger {
  enum Votes {
    UNANIMOUS,
    BLOCS,
    INDEPENDENT
  }

  /** Block times lie in the past, so that real nodes can continue and prune the ledger. */
  private static final Duration FIRST_BLOCK_AGE = Duration.ofDays(30);

  private static final long BLOCK_INTERVAL_MS = 80;

  private static final int KEY_COUNT = 100_000;
  private static final int BLOC_COUNT = 8;
  private static final int BLOCKS_PER_SIGNING_ROUND = 8;

  private final Ledger ledger;
  private final Votes votes;
  private final SplittableRandom random = new SplittableRandom();
  private final Map<List<Integer>, BlsGroupSigner> groupSigners = new ConcurrentHashMap<>();
  private final NetworkKeys keys;
  private final List<Integer> earlyNodes;
  private final List<Integer> lateNodes;
  private final String highThresholdType;
  private final Deque<List<BatchBallots>> pendingBallots =
      new ArrayDeque<>(List.of(new ArrayList<>(), new ArrayList<>()));
  private long timeMs;

  /** The CPU time of executing blocks, and the wall time of each commit. */
  long executeNs;

  long commitNs;
  final List<Long> commitLatenciesNs = new ArrayList<>();

  SyntheticLedger(NetworkKeys keys, Ledger ledger, Votes votes) {
    this.keys = keys;
    int nodeCount = keys.genesis().snapshot().nodeCount();
    earlyNodes = IntStream.range(0, Math.ceilDiv(7 * nodeCount, 10)).boxed().toList();
    lateNodes = IntStream.range(earlyNodes.size(), nodeCount).boxed().toList();
    highThresholdType =
        keys.genesis().types().stream()
            .filter(type -> !ProposalType.DEFAULTS.contains(type))
            .findFirst()
            .orElseThrow()
            .name();
    this.ledger = ledger;
    this.votes = votes;
    timeMs =
        Math.max(
            System.currentTimeMillis() - FIRST_BLOCK_AGE.toMillis(),
            ledger.getFinalizedState().timestampMs());
  }

  /**
   * Adds proposals with Poisson arrivals, in block time, until the ledger has {@code ledgerSize}
   * entries.
   */
  void extendTo(long ledgerSize, double proposalsPerSecond, Runnable afterBlock) {
    CompletableFuture<List<List<SignedProposal>>> nextRound = signRound(timeMs, proposalsPerSecond);
    while (ledger.getFinalizedState().ledgerSize() < ledgerSize) {
      List<List<SignedProposal>> round = nextRound.join();
      nextRound = signRound(timeMs, proposalsPerSecond);
      for (List<SignedProposal> proposals : round) {
        commitBlock(proposals);
        afterBlock.run();
      }
    }
    drainBallots();
  }

  /** Passes a weight change and closes the epoch. */
  void changeEpoch() {
    int weight = 101 + (int) ledger.getFinalizedState().epoch().number();
    commitBlock(
        List.of(
            signProposal(
                createProposal(
                    ProposalType.WEIGHT_CHANGE,
                    keys.genesis().snapshot().getNode(1).nodeId(),
                    String.valueOf(weight),
                    timeMs + 60_000))));
    drainBallots();
    commitBlock(List.of());
  }

  private void drainBallots() {
    commitBlock(List.of());
    commitBlock(List.of());
  }

  private CompletableFuture<List<List<SignedProposal>>> signRound(
      long nowMs, double proposalsPerSecond) {
    List<List<Proposal>> blocks = new ArrayList<>();
    for (int index = 0; index < BLOCKS_PER_SIGNING_ROUND; index++) {
      List<Proposal> proposals = new ArrayList<>();
      double meanGapMs = 1_000 / proposalsPerSecond;
      for (double offsetMs = random.nextExponential() * meanGapMs;
          offsetMs < BLOCK_INTERVAL_MS;
          offsetMs += random.nextExponential() * meanGapMs) {
        proposals.add(drawProposal(nowMs + index * BLOCK_INTERVAL_MS + (long) offsetMs + 60_000));
      }
      blocks.add(proposals);
    }
    return CompletableFuture.supplyAsync(
        () ->
            blocks.parallelStream()
                .map(proposals -> proposals.stream().map(this::signProposal).toList())
                .toList());
  }

  private SignedProposal signProposal(Proposal proposal) {
    return SignedProposal.sign(
        keys.genesis().ledgerId(), proposal, keys.getEd25519Signer().apply(proposal.memberId()));
  }

  private Proposal createProposal(String type, String key, String value, long deadlineMs) {
    List<MemberInfo> members = keys.genesis().snapshot().members();
    MemberInfo member = members.get(random.nextInt(members.size()));
    return new Proposal(
        member.memberId(),
        member.key(),
        type,
        key,
        value,
        deadlineMs,
        Proposal.ANY_VERSION,
        random.nextLong());
  }

  private Proposal drawProposal(long deadlineMs) {
    int typeDraw = random.nextInt(10);
    int sizeDraw = random.nextInt(100);
    byte[] value =
        new byte
            [(sizeDraw < 90
                    ? random.nextInt(64, 257)
                    : sizeDraw < 99 ? random.nextInt(257, 1_025) : random.nextInt(1_025, 8_193))
                * 3
                / 4];
    random.nextBytes(value);
    return createProposal(
        typeDraw < 7
            ? ProposalType.DISPATCH_RULE
            : typeDraw < 9 ? ProposalType.TARIFF_PARAMETER : highThresholdType,
        "unanimous/" + (int) Math.pow(KEY_COUNT, random.nextDouble()),
        '"' + Base64.getEncoder().encodeToString(value) + '"',
        deadlineMs);
  }

  /** Commits a block, unless there is no work, as a leader would. */
  private void commitBlock(List<SignedProposal> proposals) {
    timeMs += BLOCK_INTERVAL_MS;
    LedgerState parent = ledger.getFinalizedState();
    List<BatchBallots> ballots = pendingBallots.removeFirst();
    pendingBallots.addLast(new ArrayList<>());
    if (proposals.isEmpty() && ballots.isEmpty() && !parent.hasQueuedWork()) {
      return;
    }
    long startNs = getCpuTimeNs();
    LegacyBlockBuilder builder =
        (LegacyBlockBuilder) ledger.startBlock(parent, parent.view() + 1, 0, timeMs);
    proposals.forEach(proposal -> checkState(builder.addProposal(proposal)));
    ballots.forEach(
        batch ->
            batch
                .records()
                .forEach(record -> checkState(builder.addBallots(batch.openingHash(), record))));
    ExecutedBlock executed = builder.build();
    executeNs += getCpuTimeNs() - startNs;

    Block block = executed.block();
    Epoch epoch = executed.epoch();
    Attestation.Aggregate finalization =
        signAggregate(
            earlyNodes,
            new Statement(VoteKind.FINALIZE, block.view(), block.hash()).toSignedBytes(epoch.id()));
    if (!proposals.isEmpty()) {
      pendingBallots.getFirst().add(signBallots(epoch, block, earlyNodes));
      pendingBallots.getLast().add(signBallots(epoch, block, lateNodes));
    }
    startNs = getCpuTimeNs();
    long startWallNs = System.nanoTime();
    ledger.commit(
        executed,
        Optional.of(new Head(block.header(), finalization.signers(), finalization.signature())));
    commitLatenciesNs.add(System.nanoTime() - startWallNs);
    commitNs += getCpuTimeNs() - startNs;
  }

  private BatchBallots signBallots(Epoch epoch, Block block, List<Integer> nodes) {
    int groupCount =
        switch (votes) {
          case UNANIMOUS -> 1;
          case BLOCS -> BLOC_COUNT;
          case INDEPENDENT -> epoch.snapshot().nodeCount();
        };
    Map<ChoiceVector, List<Integer>> nodesByChoices = new LinkedHashMap<>();
    nodes.stream()
        .collect(Collectors.groupingBy(node -> node % groupCount))
        .values()
        .forEach(
            group ->
                nodesByChoices
                    .computeIfAbsent(
                        ChoiceVector.create(
                            block.header().batchSize(),
                            _ ->
                                votes != Votes.UNANIMOUS && random.nextInt(10) == 0
                                    ? Choice.NO
                                    : Choice.YES),
                        _ -> new ArrayList<>())
                    .addAll(group));
    List<BallotRecord> records = new ArrayList<>();
    nodesByChoices.forEach(
        (choices, group) -> {
          byte[] message = new Sheet(block.hash(), choices).toSignedBytes(epoch.id());
          if (group.size() < 16) {
            for (int node : group) {
              Ed25519Signer signer =
                  keys.getEd25519Signer().apply(epoch.snapshot().getNode(node).nodeId());
              records.add(
                  new BallotRecord(choices, new Attestation.Single(node, signer.sign(message))));
            }
          } else {
            records.add(new BallotRecord(choices, signAggregate(group, message)));
          }
        });
    return new BatchBallots(block.hash(), records);
  }

  private Attestation.Aggregate signAggregate(List<Integer> nodes, byte[] message) {
    BlsGroupSigner signer =
        groupSigners.computeIfAbsent(
            nodes, _ -> new BlsGroupSigner(Lists.transform(nodes, keys.blsSeeds()::get)));
    return new Attestation.Aggregate(
        NodeSet.of(keys.blsSeeds().size(), nodes.stream().mapToInt(Integer::intValue)),
        signer.sign(message));
  }

  static long getCpuTimeNs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
