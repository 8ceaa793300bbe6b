package coop.cirrane.node.storage;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsGroupSigner;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.BlockExecutor;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.LedgerEngine;
import coop.cirrane.ledger.voter.VoterEdits;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Writes a validly signed year of rules version 4 for 600 nodes of 140 members. Each day is one
 * burst of blocks, 80 ms apart, so 240 proposals per block are 3,000/s. Four blocs of members vote
 * no on a tenth of the proposals each, and the last bloc votes one block later than the others.
 * Members and keys are Zipf(1.0).
 */
final class YearLedger {
  private static final int NODE_COUNT = 600;
  private static final int MEMBER_COUNT = 140;
  private static final int BLOC_COUNT = 4;
  private static final int KEY_COUNT = 100_000;
  private static final int DAY_COUNT = 365;

  private static final long BLOCK_INTERVAL_MS = 80;

  private final TestNetwork network =
      new TestNetwork(
              NativeSignatureScheme.INSTANCE,
              0,
              3,
              MEMBER_COUNT,
              IntStream.range(0, NODE_COUNT).map(index -> 100 + index * 37 % 100).toArray())
          .withRulesVersion(RulesVersion.FOURTH);
  private final Genesis genesis = network.genesis();
  private final List<Group> blocs =
      IntStream.range(0, BLOC_COUNT)
          .mapToObj(bloc -> createGroup(index -> index % MEMBER_COUNT % BLOC_COUNT == bloc))
          .toList();
  private final Group allNodes = createGroup(_ -> true);
  private final SplittableRandom random = new SplittableRandom();
  private final Deque<List<RangeRecord>> pendingRecords =
      new ArrayDeque<>(List.of(new ArrayList<>(), new ArrayList<>()));

  private record Group(NodeSet nodes, BlsGroupSigner signer) {}

  /**
   * Takes the directory, the entry count and the proposals per block. It also writes {@code
   * genesis.json} there.
   */
  public static void main(String[] arguments) throws IOException {
    new YearLedger()
        .writeLedger(
            Files.createDirectories(Path.of(arguments[0])),
            Long.parseLong(arguments[1]),
            Integer.parseInt(arguments[2]));
  }

  private Group createGroup(IntPredicate isMember) {
    int[] indexes = IntStream.range(0, NODE_COUNT).filter(isMember).toArray();
    return new Group(
        NodeSet.of(NODE_COUNT, Arrays.stream(indexes)),
        new BlsGroupSigner(
            Arrays.stream(indexes)
                .mapToObj(
                    index ->
                        Digest.hash(
                                ("bls/" + TestNetwork.getNodeId(index))
                                    .getBytes(StandardCharsets.UTF_8))
                            .toBytes())
                .toList()));
  }

  private void writeLedger(Path directory, long entryCount, int blockSize) throws IOException {
    Json.writeFile(directory.resolve("genesis.json"), genesis);
    long firstDayMs =
        Instant.now().truncatedTo(ChronoUnit.DAYS).minus(Duration.ofDays(DAY_COUNT)).toEpochMilli();
    int blocksPerDay = (int) Math.ceilDiv(entryCount, DAY_COUNT * (long) blockSize);
    try (LedgerStorage storage =
        LedgerStorage.open(directory, genesis, network.scheme(), Throwable::printStackTrace)) {
      LedgerEngine engine = storage.getLedger().findEngine().orElseThrow();
      for (int index = 0; index < NODE_COUNT; index += VoterEdits.MAX_FENCES_PER_BLOCK) {
        BlockExecutor executor = engine.startBlock(engine.getFinalizedState(), firstDayMs);
        for (int voter = index;
            voter < Math.min(NODE_COUNT, index + VoterEdits.MAX_FENCES_PER_BLOCK);
            voter++) {
          checkState(
              executor.addFence(
                  Fence.sign(
                      genesis.ledgerId(),
                      voter,
                      Digest.ZERO,
                      new Digest(1, 0, 0, voter),
                      network.getEd25519Signer(TestNetwork.getNodeId(voter)))));
        }
        commitBlock(engine, executor);
      }
      for (int day = 0; day < DAY_COUNT; day++) {
        long startMs = firstDayMs + Duration.ofDays(day).plusHours(12).toMillis();
        List<CompletableFuture<List<SignedProposal>>> batches = new ArrayList<>();
        for (int index = 0; index < blocksPerDay + 2; index++) {
          long timeMs = startMs + index * BLOCK_INTERVAL_MS;
          int count = index < blocksPerDay ? blockSize : 0;
          SplittableRandom batchRandom = random.split();
          batches.add(
              CompletableFuture.supplyAsync(
                  () ->
                      IntStream.range(0, count)
                          .mapToObj(_ -> drawProposal(batchRandom, timeMs))
                          .toList()));
        }
        for (int index = 0; index < batches.size(); index++) {
          addBlock(engine, batches.get(index).join(), startMs + index * BLOCK_INTERVAL_MS);
        }
      }
      System.out.printf(
          "%d entries in %d blocks%n",
          engine.getFinalizedState().ledgerSize(), engine.getFinalizedState().height());
    }
  }

  private SignedProposal drawProposal(SplittableRandom source, long timeMs) {
    MemberInfo member =
        genesis.snapshot().members().get((int) Math.pow(MEMBER_COUNT + 1, source.nextDouble()) - 1);
    int key = (int) Math.pow(KEY_COUNT, source.nextDouble());
    int typeDraw = source.nextInt(10);
    int sizeDraw = source.nextInt(100);
    byte[] value =
        new byte
            [(sizeDraw < 90
                    ? source.nextInt(64, 257)
                    : sizeDraw < 99 ? source.nextInt(257, 1_025) : source.nextInt(1_025, 8_193))
                * 3
                / 4];
    source.nextBytes(value);
    Proposal proposal =
        new Proposal(
            member.memberId(),
            member.key(),
            typeDraw < 7
                ? ProposalType.DISPATCH_RULE
                : typeDraw < 9 ? ProposalType.TARIFF_PARAMETER : TestNetwork.CHARTER_TYPE,
            "zone-" + key / 1_000 + "/unit-" + key % 1_000,
            '"' + Base64.getEncoder().encodeToString(value) + '"',
            timeMs + 60_000,
            Proposal.ANY_VERSION,
            source.nextLong());
    return SignedProposal.sign(
        genesis.ledgerId(), proposal, network.getEd25519Signer(member.memberId()));
  }

  private void addBlock(LedgerEngine engine, List<SignedProposal> proposals, long timeMs) {
    long firstNumber = engine.getFinalizedState().nextNumber();
    BlockExecutor executor = engine.startBlock(engine.getFinalizedState(), timeMs);
    proposals.forEach(
        proposal ->
            executor
                .addProposal(proposal)
                .ifPresent(rejection -> checkState(false, "%s", rejection)));
    pendingRecords
        .removeFirst()
        .forEach(
            record ->
                executor.addRecord(record).ifPresent(refusal -> checkState(false, "%s", refusal)));
    pendingRecords.addLast(new ArrayList<>());
    Block block = commitBlock(engine, executor);
    Anchor anchor = new Anchor(block.header().height(), block.hash());
    for (int index = 0; index < BLOC_COUNT && !proposals.isEmpty(); index++) {
      Map<Long, Choice> choicesByNumber = new HashMap<>();
      for (int position = 0; position < proposals.size(); position++) {
        choicesByNumber.put(
            firstNumber + position, random.nextInt(10) == 0 ? Choice.NO : Choice.YES);
      }
      RangeChoices choices = RangeChoices.of(choicesByNumber);
      Group bloc = blocs.get(index);
      (index < BLOC_COUNT - 1 ? pendingRecords.getFirst() : pendingRecords.getLast())
          .add(
              new RangeRecord(
                  anchor,
                  choices,
                  new VoterAttestation.Aggregate(
                      bloc.nodes,
                      bloc.signer.sign(
                          RangeRecord.toSignedBytes(genesis.ledgerId(), anchor, choices)))));
    }
  }

  @CanIgnoreReturnValue
  private Block commitBlock(LedgerEngine engine, BlockExecutor executor) {
    BlockOutcome outcome = executor.build(engine.getFinalizedState().view() + 1, 0);
    Block block = outcome.block();
    byte[] message =
        new Statement(VoteKind.FINALIZE, block.view(), block.hash())
            .toSignedBytes(outcome.epoch().id());
    engine.commit(
        outcome,
        Optional.of(new Head(block.header(), allNodes.nodes, allNodes.signer.sign(message))));
    return block;
  }
}
