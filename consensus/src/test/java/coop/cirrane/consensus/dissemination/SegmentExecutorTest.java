package coop.cirrane.consensus.dissemination;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.fail;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Host;
import coop.cirrane.consensus.host.NodeIdentity;
import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.consensus.host.StepDelays;
import coop.cirrane.consensus.protocol.BlockOutline;
import coop.cirrane.consensus.protocol.BlockPart;
import coop.cirrane.consensus.protocol.BodySegment;
import coop.cirrane.consensus.protocol.PartId;
import coop.cirrane.consensus.protocol.StreamKey;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.ledger.execution.StateMachine;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A follower with its own ledger gets the segments of blocks that a test chain builds. */
class SegmentExecutorTest {
  private final EngineChain chain = EngineChain.createFenced(10, 10, 10, 10);
  private final long firstNumber = chain.openProposals(chain.createPlainProposal(60_000));
  private final StateMachine ledger =
      new StateMachine(chain.network().genesis(), chain.network().scheme(), chain.store().copy());
  private final CertificateStore certificates = new CertificateStore(chain.getState().view());
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Multiset<String> ledgerCalls = HashMultiset.create();
  private final EpochContext context = createContext();
  private final BlockTree tree =
      new BlockTree(context.replica.ledger(), certificates, (_, cause) -> fail(cause));
  private final PartStore store = new PartStore(context, certificates);
  private final SegmentExecutor executor = new SegmentExecutor(context, certificates, tree, store);

  private EpochContext createContext() {
    Host host =
        Reflection.newProxy(
            Host.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "schedule" -> tasks.add((Runnable) arguments[1]);
                  default -> chain.getTimeMs();
                });
    NodeInfo self = chain.getSnapshot().getNode(1);
    ReplicaContext replica =
        new ReplicaContext(
            new NodeIdentity(self.nodeId(), self.ed25519Key(), self.blsKey(), self.tlsKeyHash()),
            ReplicaConfig.DEFAULT,
            chain.network().scheme(),
            Reflection.newProxy(
                Ledger.class,
                (_, method, arguments) -> {
                  ledgerCalls.add(method.getName());
                  return method.invoke(ledger, arguments);
                }),
            (page, _, _) -> ChoiceVector.createBlank(page.layout().size()),
            host,
            new ReplicaListener() {});
    return new EpochContext(replica, chain.getState().epoch(), new StepDelays(host, 400), _ -> {});
  }

  /** Commits, on the leader's chain, a block of three parts with a ballot of {@code nodeIndex}. */
  private Block buildBlock(int nodeIndex) {
    return chain
        .commitBlock(
            block -> {
              assertEquals(Optional.empty(), block.addProposal(chain.createPlainProposal(60_000)));
              assertEquals(
                  Optional.empty(), block.addRecord(chain.signRecord(firstNumber, "y", nodeIndex)));
              assertEquals(Optional.empty(), block.addProposal(chain.createPlainProposal(60_000)));
            })
        .block();
  }

  private static BodySegment createSegment(Block block, int firstIndex, int partIndex) {
    return new BodySegment(
        block.header().parentHash(),
        block.header().timestampMs(),
        firstIndex,
        List.of(block.getParts().get(partIndex)));
  }

  private void receiveSegment(long view, int index, BodySegment segment) {
    Ed25519Signer signer = chain.getEd25519Signer(chain.getSnapshot(), 0);
    StreamKey key = new StreamKey(signer.getPublicKey(), signer.sign(new byte[1]));
    BlockPart part =
        BlockPart.sign(context.epoch.id(), new PartId(view, index), segment.encode(), key, signer);
    store.addPart(part, ByteReader.decode(part.payload(), BodySegment::read));
    executor.onSegment(view, segment);
    runTasks();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  /** Executes a block whose first two parts are the segments from {@code firstIndex} on. */
  @CanIgnoreReturnValue
  private ExecutedBlock receiveOutline(Block block, int firstIndex) {
    SignedBlock signed =
        new SignedBlock(block, chain.getEd25519Signer(chain.getSnapshot(), 0).sign(new byte[1]));
    tree.add(PendingBlock.createReceived(signed));
    executor.onAssembled(
        new BlockOutline(
            block.header(),
            signed.signature(),
            firstIndex,
            firstIndex + 2,
            block.getParts().subList(2, 3)),
        block.hash());
    ExecutedBlock executed = requireNonNull(tree.executeNext().orElseThrow().getExecuted());
    executor.scheduleExecution();
    runTasks();
    return executed;
  }

  private int countWholeExecutions() {
    return ledgerCalls.count("execute");
  }

  @Test
  void continuesAcrossTheCommitOfTheParentAndWithSegmentsThatCameBeforeIt() {
    Block first = buildBlock(0);
    Block second = buildBlock(1);
    receiveSegment(second.view(), 0, createSegment(second, 0, 0));
    receiveSegment(first.view(), 1, createSegment(first, 0, 1));
    receiveSegment(first.view(), 0, createSegment(first, 0, 0));
    ExecutedBlock executed = receiveOutline(first, 0);

    ledger.commit(executed, Optional.empty());
    certificates.onCommitted(first.view());
    tree.prune();
    receiveSegment(second.view(), 1, createSegment(second, 0, 1));
    assertEquals(second.hash(), receiveOutline(second, 0).state().blockHash());
    assertEquals(0, countWholeExecutions());
  }

  @Test
  void followsTheLeaderToItsNextBody() {
    Block block = buildBlock(0);
    receiveSegment(block.view(), 0, createSegment(block, 0, 2));
    receiveSegment(block.view(), 1, createSegment(block, 1, 0));
    receiveSegment(block.view(), 2, createSegment(block, 1, 1));
    receiveOutline(block, 1);
    assertEquals(0, countWholeExecutions());
  }

  enum Mismatch {
    TIME,
    FIRST_INDEX,
    FURTHER_SEGMENT,
    INVALID_FURTHER_SEGMENT
  }

  @ParameterizedTest
  @EnumSource
  void aValidBlockStaysValidWhateverItsSegmentsClaim(Mismatch mismatch) {
    Block block = buildBlock(0);
    long view = block.view();
    BodySegment first = createSegment(block, 0, 0);
    if (mismatch == Mismatch.TIME) {
      first = new BodySegment(first.parentHash(), first.timestampMs() + 1, 0, first.parts());
    }
    receiveSegment(view, 0, first);
    receiveSegment(view, 1, createSegment(block, mismatch == Mismatch.FIRST_INDEX ? 1 : 0, 1));
    if (mismatch == Mismatch.FURTHER_SEGMENT || mismatch == Mismatch.INVALID_FURTHER_SEGMENT) {
      BodyPart part =
          mismatch == Mismatch.FURTHER_SEGMENT
              ? new BodyPart.Proposals(List.of(chain.createPlainProposal(60_000)))
              : block.getParts().get(1);
      receiveSegment(
          view, 2, new BodySegment(first.parentHash(), first.timestampMs(), 0, List.of(part)));
    }
    receiveOutline(block, 0);
    assertEquals(1, countWholeExecutions());
  }

  @Test
  void aLeaderCausesAtMostThreeExecutionsOnOneParentInItsWindow() {
    Block block = buildBlock(0);
    for (int index = 0; index < 20; index++) {
      receiveSegment(block.view(), index, createSegment(block, index, 0));
      receiveSegment(block.view() + 1 + index, 0, createSegment(block, 0, 0));
    }
    assertEquals(3, ledgerCalls.count("startBlock"));
  }
}
