package coop.cirrane.node.sync;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.receipt.EpochChain;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.RandomInputs;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.checkpoint.CheckpointExport;
import coop.cirrane.ledger.checkpoint.CheckpointOffer;
import coop.cirrane.ledger.checkpoint.RowRequest;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.runtime.BackgroundBudget;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.node.storage.LedgerStorage;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node on real storage syncs from three peers in this process, whose responses a test can alter.
 */
class LedgerSyncTest {
  private static final LedgerSync.Settings SETTINGS =
      new LedgerSync.Settings(500, Duration.ofSeconds(3));
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(30);
  private static final List<String> PEER_IDS = List.of("node-0001", "node-0002", "node-0003");
  private static final String OWN_ID = "node-0000";

  private final RandomInputs inputs = new RandomInputs(1);
  private final InMemoryLedgerStore chainStore = new InMemoryLedgerStore();
  private final TestChain chain = new TestChain(inputs.network(), chainStore);
  private final Resources peerResources = new Resources();
  private final Resources nodeResources = new Resources();
  private final Map<String, LedgerSync> endpoints = new ConcurrentHashMap<>();
  private final Set<String> rowSenderIds = ConcurrentHashMap.newKeySet();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private @TempDir Path directory;
  private LedgerStorage storage;
  private LedgerSync sync;
  private LedgerSync.Settings settings = SETTINGS;
  private List<String> bootstrapPeerIds = PEER_IDS;

  enum Fault {
    FALSE_ROW,
    WITHHELD_ROWS,
    SHORT_RESPONSE,
    FALSE_ROOT,
    FALSE_TRANSITION,
    NO_ROW_RESPONSE;

    Optional<SyncMessage.Body> alterBody(SyncMessage.Body body) {
      return Optional.ofNullable(
          switch (body) {
            case SyncMessage.Rows rows when this == FALSE_ROW ->
                new SyncMessage.Rows(
                    rows.values().stream()
                        .map(value -> Arrays.copyOf(value, value.length + 1))
                        .toList());
            case SyncMessage.Rows rows when this == WITHHELD_ROWS ->
                new SyncMessage.Rows(Collections.nCopies(rows.values().size(), new byte[0]));
            case SyncMessage.Rows rows when this == SHORT_RESPONSE ->
                new SyncMessage.Rows(rows.values().subList(0, 1));
            case SyncMessage.Rows _ when this == NO_ROW_RESPONSE -> null;
            case SyncMessage.Offer offer when this == FALSE_ROOT ->
                new SyncMessage.Offer(
                    offer.offer().map(real -> new CheckpointOffer(real.head(), new byte[] {1})));
            case SyncMessage.Transitions transitions when this == FALSE_TRANSITION ->
                new SyncMessage.Transitions(
                    List.of(
                        new EpochTransition(
                            transitions.transitions().getFirst().closingHead(), List.of())));
            default -> body;
          });
    }
  }

  @AfterEach
  void closeResources() {
    nodeResources.close();
    peerResources.close();
    assertEquals(List.of(), failures);
  }

  private void extendChain(int blockCount) {
    for (int count = 0; count < blockCount; count++) {
      chain.commit(inputs.buildBlock(chain.ledger(), chain.getState()));
    }
  }

  private void startPeer(
      String peerId,
      InMemoryLedgerStore store,
      Function<SyncMessage.Body, Optional<SyncMessage.Body>> alterBody) {
    startPeer(
        peerId,
        store,
        (oldSize, newSize) ->
            new MerkleTree(store.listEntries()).proveConsistency(oldSize, newSize),
        alterBody);
  }

  private void startPeer(
      String peerId,
      LedgerStore store,
      LedgerSync.ConsistencyProver prover,
      Function<SyncMessage.Body, Optional<SyncMessage.Body>> alterBody) {
    BiConsumer<String, Encodable> send =
        (_, frame) -> {
          SyncMessage message = ByteReader.decode(frame.encode(), SyncMessage::read);
          if (message.body() instanceof SyncMessage.Rows) {
            rowSenderIds.add(peerId);
          }
          alterBody
              .apply(message.body())
              .ifPresent(
                  body ->
                      endpoints
                          .get(OWN_ID)
                          .onFrame(peerId, new SyncMessage(message.requestId(), body)));
        };
    StateMachine ledger =
        new StateMachine(inputs.network().genesis(), inputs.network().scheme(), store);
    endpoints.put(
        peerId,
        peerResources.add(
            new LedgerSync(ledger, store, prover, peerId, List.of(), SETTINGS, send, send)));
  }

  private void startHonestPeers() {
    PEER_IDS.forEach(peerId -> startPeer(peerId, chainStore.copy(), Optional::of));
  }

  /** The peers are bootstrap peers, so each is asked. */
  private void restartNode() throws IOException {
    nodeResources.close();
    storage =
        nodeResources.add(
            LedgerStorage.open(
                directory, inputs.network().genesis(), inputs.network().scheme(), failures::add));
    BiConsumer<String, Encodable> send =
        (peerId, frame) ->
            Optional.ofNullable(endpoints.get(peerId))
                .ifPresent(
                    peer ->
                        peer.onFrame(OWN_ID, ByteReader.decode(frame.encode(), SyncMessage::read)));
    sync =
        nodeResources.add(
            new LedgerSync(
                storage.getLedger(),
                storage.getStore(),
                storage.getArchive()::proveConsistency,
                OWN_ID,
                bootstrapPeerIds,
                settings,
                send,
                send));
    endpoints.put(OWN_ID, sync);
  }

  private void followChain() throws InvalidBlockException {
    StateMachine ledger = storage.getLedger();
    while (ledger.getFinalizedState().height() < chain.getState().height()) {
      ChainSegment segment =
          chainStore.readChain(ledger.getFinalizedState().height() + 1, 0).orElseThrow();
      for (Block block : segment.blocks()) {
        ledger.commit(ledger.execute(ledger.getFinalizedState(), block), segment.findHead(block));
      }
    }
  }

  @Test
  void keepsAnImportWhoseOfferingPeerMissesOneTimeout() throws Exception {
    extendChain(100);
    AtomicInteger responseCount = new AtomicInteger();
    String peerId = PEER_IDS.getFirst();
    bootstrapPeerIds = List.of(peerId);
    startPeer(
        peerId,
        chainStore,
        body ->
            body instanceof SyncMessage.Rows && responseCount.incrementAndGet() == 3
                ? Optional.empty()
                : Optional.of(body));
    restartNode();

    assertTrue(sync.fetchCheckpointIfBehind(Duration.ofSeconds(8)));
    assertTrue(responseCount.get() > 3, "responseCount " + responseCount);
  }

  @Test
  void backfillsFromABootstrapPeerOutsideTheSnapshot() throws Exception {
    extendChain(100);
    bootstrapPeerIds = List.of("bootstrap:old");
    startPeer("bootstrap:old", chainStore, Optional::of);
    for (NodeInfo node : Iterables.skip(chain.getState().epoch().snapshot().nodes(), 1)) {
      startPeer(node.nodeId(), new InMemoryLedgerStore(), Optional::of);
    }
    restartNode();
    assertTrue(sync.fetchCheckpointIfBehind(PROBE_TIMEOUT));

    sync.startBackfill(
        storage.getStore()::backfill,
        new BackgroundBudget(),
        () -> false,
        new SimpleMeterRegistry(),
        failures::add);
    TestSupport.waitUntil("the backfill", () -> storage.getStore().getContiguousHeight() == 100);
  }

  @Test
  void backfillsOnlyOneResponseUntilTheDiskHasSpace() throws Exception {
    extendChain(100);
    AtomicInteger segmentCount = new AtomicInteger();
    for (NodeInfo node : Iterables.skip(chain.getState().epoch().snapshot().nodes(), 1)) {
      startPeer(
          node.nodeId(),
          chainStore,
          body ->
              Optional.of(
                  body instanceof SyncMessage.Chain && segmentCount.getAndIncrement() == 0
                      ? new SyncMessage.Chain(chainStore.readChain(1, 0, 1))
                      : body));
    }
    restartNode();
    assertTrue(sync.fetchCheckpointIfBehind(PROBE_TIMEOUT));

    List<Long> heightsWithoutSpace = new CopyOnWriteArrayList<>();
    sync.startBackfill(
        storage.getStore()::backfill,
        new BackgroundBudget(),
        () ->
            heightsWithoutSpace.size() < 3
                && heightsWithoutSpace.add(storage.getStore().getContiguousHeight()),
        new SimpleMeterRegistry(),
        failures::add);
    TestSupport.waitUntil("the backfill", () -> storage.getStore().getContiguousHeight() == 100);
    assertEquals(List.of(1L, 1L, 1L), heightsWithoutSpace);
  }

  private static void changeWeight(TestChain target, int weight) {
    target.approveProposals(
        target.createProposal(ProposalType.WEIGHT_CHANGE, OWN_ID, Integer.toString(weight)));
    assertTrue(target.commitEmptyBlock().block().header().closesEpoch());
    target.openBatch(target.createProposal(ProposalType.DISPATCH_RULE, "key", "1"));
  }

  private TrustedHead readTrustedHead(TestChain source) throws IOException {
    Head head = source.ledger().findLatestHead().orElseThrow();
    Path file = directory.resolve("head.json");
    Json.writeFile(
        file,
        new EpochChain(
            head,
            LongStream.range(0, head.header().epoch())
                .mapToObj(number -> source.store().findTransition(number).orElseThrow())
                .toList()));
    return TrustedHead.read(file, inputs.network().scheme(), storage.getLedger());
  }

  /** The retired keys sign a longer chain, which stays in epoch 0 or has epochs of its own. */
  @ParameterizedTest(name = "forgedEpochCount={0}")
  @ValueSource(ints = {0, 1, 3})
  void aNodeBeforeItsTrustedEpochWaitsForATrueCheckpoint(int forgedEpochCount) throws Exception {
    changeWeight(chain, 50);
    var forgedStore = new InMemoryLedgerStore();
    TestChain forged = new TestChain(inputs.network(), forgedStore);
    IntStream.range(0, forgedEpochCount).forEach(index -> changeWeight(forged, 60 + index));
    IntStream.range(0, 50).forEach(_ -> forged.commitEmptyBlock());
    Semaphore forgedOffers = new Semaphore(0);
    for (String peerId : PEER_IDS) {
      startPeer(
          peerId,
          forgedStore,
          body -> {
            forgedOffers.release(body instanceof SyncMessage.Offer ? 1 : 0);
            return Optional.of(body);
          });
    }
    restartNode();
    TrustedHead trusted = readTrustedHead(chain);
    var fetch = CompletableFuture.supplyAsync(() -> sync.fetchTrustedCheckpoint(trusted));
    TestSupport.waitUntil("the forged offers", () -> forgedOffers.availablePermits() >= 3);
    startHonestPeers();

    assertTrue(fetch.join());
    assertEquals(chain.getState().blockHash(), storage.getLedger().getFinalizedState().blockHash());
    restartNode();
    assertFalse(sync.fetchTrustedCheckpoint(readTrustedHead(chain)));
  }

  @ParameterizedTest(name = "trustedEpochNumber={0}")
  @ValueSource(ints = {1, 2})
  void refusesATrustedHeadOfAnotherBranch(int trustedEpochNumber) throws Exception {
    changeWeight(chain, 50);
    restartNode();
    followChain();
    TestChain other = new TestChain(inputs.network());
    IntStream.range(0, trustedEpochNumber).forEach(index -> changeWeight(other, 60 + index));

    String message =
        assertThrows(IllegalArgumentException.class, () -> readTrustedHead(other)).getMessage();
    assertTrue(message.contains("another ledger or branch than this node's epoch 1"), message);
  }

  /** The rival chain stands for blocks that the retired keys of epoch 0 have signed. */
  @Test
  void backfillsPastASegmentThatRetiredKeysSigned() throws Exception {
    extendChain(100);
    TestChain rival = new TestChain(inputs.network());
    rival.commitEmptyBlock();
    AtomicBoolean isForgeryServed = new AtomicBoolean();
    for (NodeInfo node : Iterables.skip(chain.getState().epoch().snapshot().nodes(), 1)) {
      startPeer(
          node.nodeId(),
          chainStore,
          body ->
              Optional.of(
                  body instanceof SyncMessage.Chain && !isForgeryServed.getAndSet(true)
                      ? new SyncMessage.Chain(rival.store().readChain(1, 0))
                      : body));
    }
    restartNode();
    assertTrue(sync.fetchCheckpointIfBehind(PROBE_TIMEOUT));

    sync.startBackfill(
        storage.getStore()::backfill,
        new BackgroundBudget(),
        () -> false,
        new SimpleMeterRegistry(),
        failures::add);
    TestSupport.waitUntil(
        "the backfill",
        () -> storage.getStore().getContiguousHeight() == 100 || !failures.isEmpty());

    assertEquals(chainStore.findBlock(1), storage.getStore().findBlock(1));
  }

  @Test
  void fetchesFromSeveralPeersAndBackfillsPastFalseSegments() throws Exception {
    extendChain(100);
    for (String peerId : PEER_IDS) {
      startPeer(peerId, chainStore.copy(), Optional::of);
      extendChain(5);
    }
    restartNode();
    assertTrue(sync.fetchCheckpointIfBehind(PROBE_TIMEOUT));
    assertEquals(110, storage.getLedger().getFinalizedState().height());
    assertEquals(Set.copyOf(PEER_IDS), rowSenderIds);
    extendChain(30);
    followChain();
    restartNode();
    assertEquals(0, storage.getStore().getContiguousHeight());

    Head otherHead = chainStore.findLatestHead().orElseThrow();
    Set<Long> falsifiedHeights = ConcurrentHashMap.newKeySet();
    for (NodeInfo node : Iterables.skip(chain.getState().epoch().snapshot().nodes(), 1)) {
      startPeer(
          node.nodeId(),
          chainStore,
          body ->
              Optional.of(
                  body instanceof SyncMessage.Chain(Optional<ChainSegment> segment)
                          && falsifiedHeights.add(segment.orElseThrow().head().header().height())
                      ? new SyncMessage.Chain(
                          Optional.of(
                              new ChainSegment(
                                  segment.orElseThrow().blocks(), List.of(), otherHead)))
                      : body));
    }
    SimpleMeterRegistry registry = new SimpleMeterRegistry();
    sync.startBackfill(
        storage.getStore()::backfill, new BackgroundBudget(), () -> false, registry, failures::add);
    TestSupport.waitUntil(
        "the backfill", () -> registry.get("cirrane.sync.missing.blocks").gauge().value() == 0);
    restartNode();
    assertEquals(chain.getState().height(), storage.getStore().getContiguousHeight());

    Head head = storage.getStore().findLatestHead().orElseThrow();
    ReceiptVerifier verifier =
        new ReceiptVerifier(inputs.network().scheme(), inputs.network().genesis());
    List<Entry> decisions =
        chainStore.listEntries().stream()
            .filter(entry -> entry.content() instanceof Entry.Decision)
            .toList();
    assertEquals(
        decisions.stream()
            .map(entry -> ((Entry.Decision) entry.content()).proposalId())
            .collect(Collectors.toSet()),
        verifier
            .verify(
                storage
                    .getArchive()
                    .createBundle(Lists.transform(decisions, Entry::index), head, 0))
            .stream()
            .map(VerifiedReceipt::proposalId)
            .collect(Collectors.toSet()));
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void bypassesFaultyPeersWithHigherOffers(Fault fault) throws Exception {
    extendChain(100);
    startPeer(PEER_IDS.get(0), chainStore.copy(), Optional::of);
    extendChain(5);
    startPeer(PEER_IDS.get(1), chainStore.copy(), fault::alterBody);
    startPeer(PEER_IDS.get(2), chainStore.copy(), fault::alterBody);
    restartNode();
    assertTrue(sync.fetchCheckpointIfBehind(PROBE_TIMEOUT));
    assertEquals(100, storage.getLedger().getFinalizedState().height());
    followChain();
  }

  @Test
  void keepsLocalStateWhenEveryPeerIsFaulty() throws Exception {
    extendChain(10);
    restartNode();
    followChain();
    extendChain(100);
    PEER_IDS.forEach(peerId -> startPeer(peerId, chainStore, Fault.FALSE_ROW::alterBody));
    assertFalse(sync.fetchCheckpointIfBehind(Duration.ofSeconds(1)));
    restartNode();
    assertEquals(10, storage.getLedger().getFinalizedState().height());
    followChain();
  }

  /** The heads of the two branches are far apart, so that they alone show no conflict. */
  @ParameterizedTest(name = "isOnSameBranch={0}, withholdsProof={1}, hasNextBlock={2}")
  @CsvSource({
    "true, false, true",
    "true, true, true",
    "false, false, true",
    "false, true, true",
    "true, false, false",
    "true, true, false",
    "false, false, false",
    "false, true, false"
  })
  void adoptsOnlyACheckpointThatProvablyExtendsItsLedger(
      boolean isOnSameBranch, boolean withholdsProof, boolean hasNextBlock) throws Exception {
    InMemoryLedgerStore rivalStore = new InMemoryLedgerStore();
    TestChain rival = new TestChain(inputs.network(), rivalStore);
    chain.approveProposals(chain.createProposal("dispatch_rule", "key", "1"));
    rival.approveProposals(rival.createProposal("dispatch_rule", "key", "2"));
    restartNode();
    followChain();
    TestChain served = isOnSameBranch ? chain : rival;
    for (int count = 0; count < 30; count++) {
      served.approveProposals(served.createProposal("dispatch_rule", "key-" + count, "1"));
    }
    for (String peerId : PEER_IDS) {
      startPeer(
          peerId,
          isOnSameBranch ? chainStore : rivalStore,
          body ->
              Optional.of(
                  switch (body) {
                    case SyncMessage.Consistency _ when withholdsProof ->
                        new SyncMessage.Consistency(Optional.empty());
                    case SyncMessage.Status status ->
                        new SyncMessage.Status(status.height(), status.ledgerSize(), hasNextBlock);
                    default -> body;
                  }));
    }
    assertEquals(
        isOnSameBranch && !withholdsProof, sync.fetchCheckpointIfBehind(Duration.ofSeconds(1)));
  }

  @Test
  void bypassesPrunedPeersThatCannotProveConsistency() throws Exception {
    extendChain(30);
    restartNode();
    followChain();
    extendChain(100);
    startPeer(PEER_IDS.getFirst(), chainStore.copy(), Optional::of);
    extendChain(5);
    for (String peerId : Iterables.skip(PEER_IDS, 1)) {
      startPeer(
          peerId,
          chainStore,
          body ->
              Optional.of(
                  switch (body) {
                    case SyncMessage.Consistency _ -> new SyncMessage.Consistency(Optional.empty());
                    case SyncMessage.Status status ->
                        new SyncMessage.Status(status.height(), status.ledgerSize(), false);
                    default -> body;
                  }));
    }
    assertTrue(sync.fetchCheckpointIfBehind(PROBE_TIMEOUT));
    assertEquals(130, storage.getLedger().getFinalizedState().height());
  }

  @Test
  void backfillsALongRunWithoutHeadsFromADiskStore(@TempDir Path peerDirectory) throws Exception {
    LedgerStorage peer =
        peerResources.add(
            LedgerStorage.open(
                peerDirectory,
                inputs.network().genesis(),
                inputs.network().scheme(),
                failures::add));
    TestChain served = new TestChain(inputs.network(), peer.getStore());
    served.openBatch(served.createProposal("dispatch_rule", "key", "1"));
    served.commitLongRunWithoutHeads();
    for (NodeInfo node : Iterables.skip(served.getState().epoch().snapshot().nodes(), 1)) {
      startPeer(node.nodeId(), peer.getStore(), peer.getArchive()::proveConsistency, Optional::of);
    }
    settings = new LedgerSync.Settings(500, PROBE_TIMEOUT);
    restartNode();
    assertTrue(sync.fetchCheckpointIfBehind(PROBE_TIMEOUT));

    sync.startBackfill(
        storage.getStore()::backfill,
        new BackgroundBudget(),
        () -> false,
        new SimpleMeterRegistry(),
        failures::add);
    for (long height = 0;
        height < served.getState().height();
        height = storage.getStore().getContiguousHeight()) {
      long previousHeight = height;
      TestSupport.waitUntil(
          "the next segment", () -> storage.getStore().getContiguousHeight() > previousHeight);
    }
  }

  @Test
  void waitsBeyondTheProbeTimeoutForAPeerWhoseHandshakeIsUnfinished() throws Exception {
    extendChain(100);
    restartNode();
    AtomicInteger pollCount = new AtomicInteger();
    assertTrue(
        sync.fetchCheckpointIfBehind(
            Duration.ofMillis(1),
            () -> {
              if (pollCount.incrementAndGet() == 10) {
                startHonestPeers();
              }
              return true;
            }));
  }

  @Test
  void replaysSmallLag() throws Exception {
    extendChain(5);
    startHonestPeers();
    restartNode();
    assertFalse(sync.fetchCheckpointIfBehind(PROBE_TIMEOUT));
    assertEquals(Set.of(), rowSenderIds);
  }

  @Test
  void decodesOnlyCanonicalMessages() {
    extendChain(100);
    CheckpointOffer offer = CheckpointExport.open(chainStore).orElseThrow().getOffer();
    for (SyncMessage.Body body :
        List.of(
            new SyncMessage.StatusRequest(1),
            new SyncMessage.Status(1, 2, true),
            new SyncMessage.OfferRequest(),
            new SyncMessage.Offer(Optional.of(offer)),
            new SyncMessage.TransitionsRequest(3),
            new SyncMessage.Transitions(List.of(chainStore.findTransition(0).orElseThrow())),
            new SyncMessage.RowsRequest(4, List.of(new RowRequest(new byte[3], Digest.ZERO))),
            new SyncMessage.Rows(List.of(new byte[0], new byte[5])),
            new SyncMessage.ConsistencyRequest(1, 2),
            new SyncMessage.Consistency(Optional.of(List.of(Digest.ZERO))),
            new SyncMessage.HeadersRequest(6, 2),
            new SyncMessage.Headers(List.of(offer.head().header())),
            new SyncMessage.ChainRequest(5),
            new SyncMessage.Chain(chainStore.readChain(1, 0)))) {
      byte[] frame = new SyncMessage(7, body).encode();
      assertArrayEquals(frame, ByteReader.decode(frame, SyncMessage::read).encode());
      CodecAssertions.assertMutationsAreRejectedOrCanonical(
          new SyncMessage(7, body), SyncMessage::read, new Random(1), 300);
    }
  }
}
