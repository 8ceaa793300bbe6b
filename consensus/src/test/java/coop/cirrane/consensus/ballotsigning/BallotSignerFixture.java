package coop.cirrane.consensus.ballotsigning;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.ballotsigning.BallotResult.Refusal.Reason;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.TestBlock;
import coop.cirrane.ledger.TestNetwork;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The signer of the last of five nodes, and the honest steps of its node. */
final class BallotSignerFixture {
  static final String NODE_ID = TestNetwork.getNodeId(4);
  static final BallotResult DONE = new BallotResult.Done();

  final TestNetwork network;
  Epoch epoch;

  /** The highest final block. */
  TestBlock head;

  MemoryDisk disk = new MemoryDisk();

  @SuppressWarnings("NullAway.Init") // The constructor calls restart.
  BallotSigner signer;

  SignatureScheme scheme = ModelledSignatureScheme.INSTANCE;

  /** The label from which {@link TestNetwork} derives the signer's keys. */
  String keyId = NODE_ID;

  private long nonceCount;

  BallotSignerFixture() {
    this(RulesVersion.FOURTH);
  }

  BallotSignerFixture(int rulesVersion) {
    network = TestNetwork.createModelled(1, 1, 1, 1, 1).withRulesVersion(rulesVersion);
    epoch = Epoch.createFirst(network.genesis());
    head = TestBlock.createFirst(epoch, List.of(), 0);
    restart();
  }

  /** Returns a signer with a confirmed fence. No number is opened yet. */
  static BallotSignerFixture createFenced() {
    BallotSignerFixture fixture = new BallotSignerFixture();
    fixture.commitFence();
    return fixture;
  }

  void restart() {
    signer =
        new BallotSigner(
            network.genesis(),
            scheme,
            network.getEd25519Signer(keyId),
            network.getBlsSigner(keyId),
            () -> new Digest(++nonceCount, 0, 0, 0),
            disk,
            disk);
  }

  /** Passes the request and its result through their encodings. */
  @CanIgnoreReturnValue
  BallotResult process(BallotRequest request) {
    BallotRequest decoded = ByteReader.decode(request.encode(), BallotRequest::read);
    return ByteReader.decode(
        signer.process(List.of(decoded)).getFirst().encode(), BallotResult::read);
  }

  void expectDone(BallotRequest request) {
    assertEquals(DONE, process(request));
  }

  static void assertRefused(Reason expected, BallotResult result) {
    assertEquals(expected, assertInstanceOf(BallotResult.Refusal.class, result).reason());
  }

  BallotResult.Status getStatus() {
    return (BallotResult.Status) process(new BallotRequest.GetStatus());
  }

  Fence signFence() {
    BallotResult result = process(new BallotRequest.SignFence(Digest.ZERO));
    return assertInstanceOf(BallotResult.SignedFence.class, result).fence();
  }

  TestBlock createChild(TestBlock parent, int batchSize, long variant, BodyPart... parts) {
    return parent.createChild(epoch, batchSize, variant, 0, List.of(parts), Digest.ZERO);
  }

  /** Commits a new fence in a child of the head. */
  void commitFence() {
    finalizeBlock(createChild(head, 0, 0, new BodyPart.Fences(List.of(signFence()))));
    expectDone(new BallotRequest.ConfirmFence(head.block()));
  }

  Head signHead(TestBlock block) {
    return TestBlock.signHead(network, block.epoch(), block.header());
  }

  void finalizeBlock(TestBlock block) {
    head = block;
    expectDone(new BallotRequest.Finalize(signHead(block), block.peaks()));
  }

  /** Shows the signer a child of {@code parent}. */
  TestBlock addChild(TestBlock parent, int batchSize, long variant) {
    TestBlock child = createChild(parent, batchSize, variant);
    expectDone(new BallotRequest.AddHeader(child.header()));
    return child;
  }

  void advanceTime(long intervalMs) {
    finalizeBlock(head.createChild(epoch, 0, 0, intervalMs, List.of(), Digest.ZERO));
  }

  BallotRequest proveFinal(TestBlock block) {
    return new BallotRequest.AddFinalHeader(
        block.header(), block.equals(head) ? List.of() : head.proveLeaf(block.leafIndex()));
  }

  /** Commits a boundary block without telling the signer. */
  EpochTransition createTransition(SnapshotChange... changes) {
    Snapshot next = SnapshotChange.applyAll(epoch.snapshot(), epoch.number() + 1, List.of(changes));
    head = head.createChild(epoch, 0, 0, 0, List.of(), next.hash());
    BlockHeader header =
        epoch.rulesVersion() < RulesVersion.FOURTH
            ? head.header().withExtension(Optional.empty())
            : head.header();
    EpochTransition transition =
        new EpochTransition(
            TestBlock.signHead(network, epoch, header),
            SnapshotChange.computeDifference(epoch.snapshot(), next));
    epoch = new Epoch(epoch.genesis(), next);
    return transition;
  }

  void closeEpoch(SnapshotChange... changes) {
    expectDone(new BallotRequest.CloseEpoch(createTransition(changes)));
  }

  /** Returns the edit that gives the signer's node the keys of {@code newKeyId}. */
  SnapshotChange putKeys(String newKeyId) {
    NodeInfo keys = network.createNode(newKeyId, TestNetwork.getMemberId(4), 1, "region-0");
    return new SnapshotChange.PutNode(
        new NodeInfo(
            NODE_ID,
            keys.memberId(),
            keys.weight(),
            keys.region(),
            keys.address(),
            keys.blsKey(),
            keys.proofOfPossession(),
            keys.ed25519Key(),
            keys.tlsKeyHash()));
  }

  /** See {@link TestNetwork#parseChoices}. */
  static RangeChoices parseChoices(long firstNumber, String text) {
    ChoiceVector vector = TestNetwork.parseChoices(text);
    Map<Long, Choice> choices = new HashMap<>();
    for (int index = 0; index < vector.size(); index++) {
      choices.put(firstNumber + index, vector.get(index));
    }
    return RangeChoices.of(choices);
  }

  @CanIgnoreReturnValue
  BallotResult sign(TestBlock anchor, long firstNumber, String choices) {
    return process(
        new BallotRequest.SignRecord(anchor.anchor(), parseChoices(firstNumber, choices), false));
  }

  void expectSigned(TestBlock anchor, long firstNumber, String choices) {
    assertInstanceOf(BallotResult.SignedRecord.class, sign(anchor, firstNumber, choices));
  }

  /** Returns the journaled choices in the notation of {@link #parseChoices}. */
  String readChoices(TestBlock anchor, long firstNumber, int count) {
    BallotResult result =
        process(new BallotRequest.ReadChoices(anchor.anchor(), firstNumber, count));
    Optional<RangeChoices> choices = assertInstanceOf(BallotResult.Choices.class, result).choices();
    choices.ifPresent(
        held ->
            assertTrue(
                held.firstNumber() >= firstNumber && held.lastNumber() < firstNumber + count));
    return ChoiceVector.create(
            count, index -> choices.map(held -> held.get(firstNumber + index)).orElse(Choice.BLANK))
        .toString();
  }

  void compactJournal() {
    disk.isCompactionDue = true;
    assertEquals(List.of(), signer.process(List.of()));
  }
}
