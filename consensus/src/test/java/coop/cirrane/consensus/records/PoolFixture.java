package coop.cirrane.consensus.records;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Host;
import coop.cirrane.consensus.host.NodeIdentity;
import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.consensus.host.StepDelays;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.BlockExecutor;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.ledger.page.PageView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The pool of node 0 over a test chain, whose time is also its clock. It counts the pool's work.
 */
public final class PoolFixture {
  public final EngineChain chain;
  public final EpochContext context;
  final RecordPool pool;
  int ed25519CheckCount;
  int blsCheckCount;
  int offerCount;

  /** What the monotonic clock adds to the chain's time. */
  LongSupplier getExtraTimeMs = () -> 0;

  public PoolFixture(int nodeCount) {
    this(IntStream.generate(() -> 1).limit(nodeCount).toArray());
  }

  PoolFixture(int[] weights) {
    this(TestNetwork.createModelled(weights));
  }

  PoolFixture(TestNetwork network) {
    chain = EngineChain.createFenced(network);
    NodeInfo self = chain.getSnapshot().getNode(0);
    Host host =
        Reflection.newProxy(
            Host.class,
            (_, method, _) ->
                chain.getTimeMs()
                    + (method.getName().equals("getMonotonicTimeMs")
                        ? getExtraTimeMs.getAsLong()
                        : 0));
    SignatureScheme scheme =
        Reflection.newProxy(
            SignatureScheme.class,
            (_, method, arguments) -> {
              switch (method.getName()) {
                case "verifyAllEd25519" -> ed25519CheckCount += ((List<?>) arguments[0]).size();
                case "verifyAllBls" -> blsCheckCount += ((List<?>) arguments[0]).size();
                default -> {}
              }
              return method.invoke(chain.network().scheme(), arguments);
            });
    ReplicaContext replica =
        new ReplicaContext(
            new NodeIdentity(self.nodeId(), self.ed25519Key(), self.blsKey(), self.tlsKeyHash()),
            ReplicaConfig.DEFAULT,
            scheme,
            Reflection.newProxy(Ledger.class, (_, _, _) -> fail("the pool needs only its states")),
            (page, _, _) -> ChoiceVector.createBlank(page.layout().size()),
            host,
            new ReplicaListener() {});
    context =
        new EpochContext(replica, chain.getState().epoch(), new StepDelays(host, 400), _ -> {});
    pool = new RecordPool(context);
  }

  /** Commits a block with proposals that need 67%, and returns the number of the first. */
  @CanIgnoreReturnValue
  public long openProposals(int count, long deadlineIntervalMs) {
    return chain.openProposals(
        Stream.generate(() -> chain.createPlainProposal(deadlineIntervalMs))
            .limit(count)
            .toArray(SignedProposal[]::new));
  }

  long openProposal() {
    return openProposals(1, 600_000);
  }

  SubmittedRecord signSingle(long firstNumber, String text, int nodeIndex) {
    return new SubmittedRecord(chain.signRecord(firstNumber, text, nodeIndex));
  }

  SubmittedRecord signWithBls(long firstNumber, String text, int nodeIndex) {
    RangeRecord record = chain.signRecord(firstNumber, text, nodeIndex);
    byte[] message =
        RangeRecord.toSignedBytes(
            chain.network().genesis().ledgerId(), record.anchor(), record.choices());
    return new SubmittedRecord(
        record, Optional.of(chain.getBlsSigner(chain.getSnapshot(), nodeIndex).sign(message)));
  }

  void send(int senderIndex, SubmittedRecord record) {
    pool.addRecords(senderIndex, List.of(record));
  }

  /** Each node from {@code fromIndex} to before {@code toIndex} sends a record for an aggregate. */
  void sendEqualRecords(long firstNumber, String text, int fromIndex, int toIndex) {
    IntStream.range(fromIndex, toIndex)
        .forEach(index -> send(index, signWithBls(firstNumber, text, index)));
  }

  /** Returns the time until a block is due, after the assessments. */
  long getWaitMs() {
    pool.assessRecords(chain.getState());
    long dueMs = pool.getDueMs(chain.getState());
    return dueMs == Long.MAX_VALUE ? dueMs : Math.max(0, dueMs - chain.getTimeMs());
  }

  RecordPacker createPacker(BlockExecutor executor) {
    pool.assessRecords(chain.getState());
    return pool.createPacker(
        chain.getState(),
        record -> {
          offerCount++;
          return executor.addRecord(record);
        });
  }

  /** Commits a block that other inputs need, and returns its records. */
  @CanIgnoreReturnValue
  List<RangeRecord> commitBlock() {
    return chain
        .commitBlock(executor -> createPacker(executor).takeRecords(false))
        .block()
        .getParts()
        .stream()
        .flatMap(part -> ((BodyPart.Records) part).inputs().stream())
        .toList();
  }

  /** Commits each block that the pool asks for, when it is due, and returns their records. */
  @CanIgnoreReturnValue
  List<RangeRecord> commitDueBlocks() {
    List<RangeRecord> records = new ArrayList<>();
    for (int count = 0; getWaitMs() != Long.MAX_VALUE; count++) {
      assertTrue(count < 1_000, "the pool does not drain");
      chain.advanceTime(Math.max(25, getWaitMs()));
      records.addAll(commitBlock());
    }
    return records;
  }

  /** Returns the number of signers of each record. */
  List<Integer> countSigners(List<RangeRecord> records) {
    return records.stream()
        .map(record -> record.attestation().listNodeIndexes(chain.getSnapshot()).length)
        .toList();
  }

  Choice getRecordedChoice(long number, int nodeIndex) {
    PageView page = chain.getState().findPage(number).orElseThrow();
    return page.getRecordedChoice(nodeIndex, (int) (number - page.layout().firstNumber()));
  }

  /** Commits so many blocks that the tallies of all earlier pages leave the memory. */
  void makePagesCold() {
    chain.advanceTime(10_000);
    for (int count = 0; count < 200; count++) {
      chain.commitEmptyBlock();
    }
    assertFalse(chain.getState().findPage(0).orElseThrow().isHot());
  }
}
