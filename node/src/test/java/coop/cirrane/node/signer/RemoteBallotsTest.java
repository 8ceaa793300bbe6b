package coop.cirrane.node.signer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.ballotsigning.BallotResult.Refusal.Reason;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.HeaderLogLeaf;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.ledger.TestBlock;
import coop.cirrane.node.config.RemoteSignerConfig;
import coop.cirrane.node.disk.AppendLog;
import coop.cirrane.node.disk.ReleasedRecords;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ballots through a signer process's channel, for an honest node and for a compromised one. */
class RemoteBallotsTest {
  private static final BallotResult DONE = new BallotResult.Done();
  private static final RangeChoices YES = RangeChoices.of(Map.of(0L, Choice.YES));
  private static final RangeChoices NO = RangeChoices.of(Map.of(0L, Choice.NO));

  /** The most batches with open proposals that the quotas of rules version 3 allow. */
  private static final int MAX_CARRIED_BATCH_COUNT = 81_920;

  @TempDir Path directory;
  private final Resources resources = new Resources();
  private SignerFixture fixture;
  private SignerServer server;
  private RemoteSigner signer;
  private Epoch epoch;
  private TestBlock head;

  @AfterEach
  void closeResources() {
    resources.close();
  }

  private void createFixture(int rulesVersion) throws IOException {
    fixture = new SignerFixture(directory, resources, rulesVersion);
    epoch = Epoch.createFirst(fixture.genesis);
    head = TestBlock.createFirst(epoch, List.of(), 0);
  }

  /** Returns the fence, below a final block that opens four numbers. */
  private Fence startSigner() throws IOException {
    createFixture(RulesVersion.FOURTH);
    server = fixture.startServer();
    signer = fixture.connect();
    Fence fence = commitFence();
    finalizeBlock(head.openBatch(4, 0));
    return fence;
  }

  private BallotResult process(BallotRequest request) throws IOException {
    return signer.process(List.of(), List.of(request)).ballots().getFirst();
  }

  private void finalizeBlock(TestBlock block) throws IOException {
    head = block;
    Head signed = TestBlock.signHead(fixture.network, epoch, block.header());
    assertEquals(DONE, process(new BallotRequest.Finalize(signed, block.peaks())));
  }

  private Fence commitFence() throws IOException {
    Fence fence =
        ((BallotResult.SignedFence) process(new BallotRequest.SignFence(Digest.ZERO))).fence();
    finalizeBlock(
        head.createChild(
            epoch, 0, 0, 0, List.of(new BodyPart.Fences(List.of(fence))), Digest.ZERO));
    assertEquals(DONE, process(new BallotRequest.ConfirmFence(head.block())));
    return fence;
  }

  private void closeEpoch(SnapshotChange... changes) throws IOException {
    Snapshot next = SnapshotChange.applyAll(epoch.snapshot(), epoch.number() + 1, List.of(changes));
    head = head.createChild(epoch, 0, 0, 0, List.of(), next.hash());
    BlockHeader header =
        epoch.rulesVersion() < RulesVersion.FOURTH
            ? head.header().withExtension(Optional.empty())
            : head.header();
    Head closingHead = TestBlock.signHead(fixture.network, epoch, header);
    assertEquals(
        DONE,
        process(new BallotRequest.CloseEpoch(new EpochTransition(closingHead, List.of(changes)))));
    epoch = new Epoch(fixture.genesis, next);
  }

  private BallotResult sign(Anchor anchor, RangeChoices choices) throws IOException {
    return process(new BallotRequest.SignRecord(anchor, choices, true));
  }

  private void expectSigned(RangeChoices choices) throws IOException {
    var signed = assertInstanceOf(BallotResult.SignedRecord.class, sign(head.anchor(), choices));
    assertEquals(choices, signed.record().choices());
    assertTrue(signed.record().verify(fixture.network.scheme(), epoch));
  }

  private static void assertRefused(Reason expected, BallotResult result) {
    assertEquals(expected, assertInstanceOf(BallotResult.Refusal.class, result).reason());
  }

  @Test
  void aFalseOpeningGetsNoSecondChoiceSigned() throws IOException {
    startSigner();
    expectSigned(YES);
    TestBlock opening = head;
    TestBlock sibling = opening.parent().openBatch(4, 1);
    finalizeBlock(head.openBatch(0, 0));

    assertRefused(Reason.UNKNOWN_BLOCK, process(new BallotRequest.AddHeader(sibling.header())));
    assertRefused(
        Reason.INVALID,
        process(
            new BallotRequest.AddFinalHeader(
                sibling.header(), head.proveLeaf(opening.leafIndex()))));
    TestBlock forged = sibling.openBatch(0, 0).openBatch(0, 0);
    Head real = TestBlock.signHead(fixture.network, epoch, head.header());
    assertRefused(
        Reason.INVALID,
        process(
            new BallotRequest.Finalize(
                new Head(forged.header(), real.signers(), real.signature()), forged.peaks())));
    assertRefused(Reason.UNKNOWN_BLOCK, sign(sibling.anchor(), NO));
    assertRefused(Reason.UNKNOWN_BLOCK, sign(forged.anchor(), NO));
    assertEquals(new BallotResult.Contradiction(YES), sign(opening.anchor(), NO));
    assertEquals(new BallotResult.Contradiction(YES), sign(head.anchor(), NO));
  }

  @Test
  void noFloorEpochOrFenceReleasesAChoice() throws IOException {
    startSigner();
    expectSigned(YES);
    EpochView floor = new EpochView(9, 0);
    signer.process(
        List.of(
            new SigningRequest.MarkStale(),
            new SigningRequest.ForceVoting(floor),
            new SigningRequest.RaiseFloor(floor)),
        List.of());
    closeEpoch();
    commitFence();
    assertEquals(new BallotResult.Contradiction(YES), sign(head.anchor(), NO));

    server.close();
    fixture.startServer();
    commitFence();
    assertEquals(new BallotResult.Contradiction(YES), sign(head.anchor(), NO));
    expectSigned(YES);
  }

  @ParameterizedTest(name = "isRestored={0}")
  @ValueSource(booleans = {false, true})
  void aSignerThatRestartsUnderItsNodeSignsOnlyAboveANewFence(boolean isRestored)
      throws IOException {
    Fence firstFence = startSigner();
    TestBlock opening = head;
    byte[] olderJournal = Files.readAllBytes(fixture.getJournalFile());
    expectSigned(YES);
    server.close();
    if (isRestored) {
      Files.write(fixture.getJournalFile(), olderJournal);
      MoreFiles.deleteRecursively(
          fixture.getJournalFile().resolveSibling("choices"), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    fixture.startServer();

    assertRefused(Reason.NO_FENCE, sign(opening.anchor(), NO));
    finalizeBlock(opening.parent());
    assertRefused(Reason.NO_FENCE, process(new BallotRequest.ConfirmFence(head.block())));
    finalizeBlock(opening);
    assertNotEquals(firstFence.nonce(), commitFence().nonce());
    assertRefused(Reason.INVALID, sign(opening.anchor(), NO));
    expectSigned(YES);
  }

  @ParameterizedTest(name = "isRequestDelivered={0}")
  @ValueSource(booleans = {false, true})
  void aDroppedFlowKeepsTheFence(boolean isRequestDelivered) throws IOException {
    startSigner();
    signer.close();
    DroppingProxy proxy = resources.add(new DroppingProxy(server.getPort()));
    signer =
        fixture.connect(
            new RemoteSignerConfig(proxy.getAddress(), fixture.remoteConfig.tlsKeyHash()),
            SignerFixture.WITHOUT_PROBES);
    proxy.dropOpenFlows(isRequestDelivered);

    expectSigned(YES);
    assertEquals(new BallotResult.Contradiction(YES), sign(head.anchor(), NO));
  }

  /** The requests have 72 MB, and so do their results. */
  @Test
  void splitsRequestsThatExceedAFrame() throws IOException {
    startSigner();
    TestBlock block = head;
    while (block.endNumber() < 28_000) {
      block = block.openBatch(Limits.MAX_BATCH_SIZE, 0);
    }
    finalizeBlock(block);
    Map<Long, Choice> approvals = new HashMap<>();
    Map<Long, Choice> rejections = new HashMap<>();
    for (long number = 0; number < 28_000; number++) {
      approvals.put(number, number % 3 == 0 ? Choice.YES : Choice.ABSTAIN);
      rejections.put(number, number % 3 == 0 ? Choice.ABSTAIN : Choice.NO);
    }
    expectSigned(RangeChoices.of(approvals));
    BallotRequest request =
        new BallotRequest.SignRecord(head.anchor(), RangeChoices.of(rejections), false);
    int count = 9_000;
    assertTrue((long) count * request.encode().length > SignerChannel.MAX_MESSAGE_BYTES);

    JournaledSigners.Results results =
        signer.process(
            Collections.nCopies(1_025, new SigningRequest.MarkStale()),
            Collections.nCopies(count, request));

    assertEquals(1_025, results.votes().size());
    assertEquals(
        Collections.nCopies(count, new BallotResult.Contradiction(RangeChoices.of(approvals))),
        results.ballots());
  }

  /** One open proposal kept the choices of its whole batch in the journal, once per epoch. */
  @Test
  void theLargestJournalOfAnEarlierReleaseBindsAfterTheUpgrade() throws IOException {
    createFixture(3);
    BlockHeader opening =
        TestBlock.createHeader(
            epoch, 1, Digest.ZERO, 0, Digest.ZERO, Limits.MAX_BATCH_SIZE, Digest.ZERO, Digest.ZERO);
    ChoiceVector choices = ChoiceVector.create(Limits.MAX_BATCH_SIZE, _ -> Choice.YES);
    List<Encodable> records = new ArrayList<>(JournalRecord.NEW_JOURNAL);
    for (int index = 0; index < 2 * MAX_CARRIED_BATCH_COUNT; index++) {
      Digest hash = index / 2 == 0 ? opening.computeHash() : new Digest(index / 2, 0, 0, 0);
      records.add(ReleasedRecords.createSignedSheet(new EpochView(index % 2, 0), hash, choices));
    }
    AppendLog.create(fixture.getJournalFile(), records).close();
    assertTrue(Files.size(fixture.getJournalFile()) > 174_000_000);

    fixture.startServer(fixture.genesis.ledgerId());
    assertTrue(Files.size(fixture.getJournalFile()) < 1 << 20);
    signer = fixture.connect();
    assertEquals(JournalRecord.NEW_JOURNAL, signer.getRecords());
    assertInstanceOf(BallotResult.Consent.class, process(new BallotRequest.SignUpgradeConsent()));
    closeEpoch(new SnapshotChange.SetRulesVersion(RulesVersion.FOURTH));
    head =
        TestBlock.createFirst(
            epoch, List.of(new HeaderLogLeaf(0, opening.computeHash())), Limits.MAX_BATCH_SIZE);
    commitFence();
    assertEquals(DONE, process(new BallotRequest.ImportChoices(opening, 0, 0, head.proveLeaf(0))));

    assertEquals(new BallotResult.Contradiction(YES), sign(head.anchor(), NO));
    expectSigned(YES);
  }
}
