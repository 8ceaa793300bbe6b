package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.EntryBallots;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.OpenProposalList;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.api.TallyResponse;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.receipt.OpenBallots;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.node.storage.RandomLedger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node answers for an earlier height what the state held there. */
class PastReadsTest {
  /** The open proposals in order, with one choice per node index. */
  private record PastState(ReadPoint point, SequencedMap<Digest, ChoiceVector> columnsById) {}

  private static PastState captureState(LedgerStorage storage) {
    EngineState state = (EngineState) storage.getLedger().getFinalizedState();
    SequencedMap<Digest, ChoiceVector> columns = new LinkedHashMap<>();
    for (PageView page : state.listOpenPages(0, Integer.MAX_VALUE)) {
      page.listOpenPositions().stream()
          .forEach(
              position ->
                  columns.put(
                      page.batch().getId(position),
                      ChoiceVector.create(
                          state.epoch().snapshot().nodeCount(),
                          index -> page.getRecordedChoice(index, position))));
    }
    return new PastState(ReadPoint.create(state.findHeader().orElseThrow()), columns);
  }

  private static TallyResponse readTally(
      LedgerStorage storage, Digest proposalId, ReadPoint point) {
    TallyRoute route = new TallyRoute(storage.getArchive(), null);
    TallyResponse response =
        route.createTally(
            proposalId,
            route.findOpenPosition(storage.getLedger().getFinalizedState(), proposalId),
            point,
            0);
    return Json.parse(Json.toBytes(response), TallyResponse.class);
  }

  private static List<Digest> listOpenIds(LedgerStorage storage, long height, boolean isBackward) {
    List<Digest> ids = new ArrayList<>();
    for (Long cursor = isBackward ? Limits.MAX_JSON_INTEGER : 0; cursor != null; ) {
      OpenProposalList page =
          OpenProposalSearchTest.readPage(
              storage, "limit=23&" + (isBackward ? "before=" : "from=") + cursor, height);
      page.proposals().forEach(item -> ids.add(item.proposalId()));
      cursor = page.nextCursor();
    }
    return isBackward ? ids.reversed() : ids;
  }

  private static ReceiptVerifier createVerifier(RandomLedger ledger) {
    return new ReceiptVerifier(ledger.getNetwork().scheme(), ledger.getNetwork().genesis());
  }

  /** The second change passes in the boundary block that the first one causes. */
  @Test
  void restoresThePendingChangesOfEachEarlierHeight(@TempDir Path directory) throws IOException {
    EngineChain chain = EngineChain.createFenced(TestNetwork.createModelled(20, 20, 20, 20, 20));
    long firstNumber =
        chain.openProposals(
            chain.createProposal(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(0), "21"),
            chain.createProposal(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(1), "22"));
    chain.vote(firstNumber, "y", chain.listNodeIndexes());
    chain.vote(firstNumber + 1, "y", chain.listNodeIndexes());
    chain.commitEmptyBlock();
    assertEquals(103, chain.getState().epoch().snapshot().totalWeight());
    RandomLedger ledger = RandomLedger.wrapChain(chain);
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      List<List<SnapshotChange>> expected = new ArrayList<>();
      for (long height = 1; height <= ledger.getHeight(); height++) {
        ledger.copyBlocks(storage.getLedger(), height);
        expected.add(storage.getLedger().getFinalizedState().copyPendingChanges().listChanges());
      }
      LedgerArchive archive = storage.getArchive();
      var route = new DryRunRoute(archive, null, ledger.getNetwork().scheme());
      for (int height = 1; height < ledger.getHeight(); height++) {
        assertEquals(
            expected.get(height - 1),
            route.restorePendingChanges(archive.getTallies().getReadPoint(height)).listChanges(),
            "height " + height);
      }
    }
  }

  @ParameterizedTest(name = "seed={0}, isUpgraded={1}")
  @CsvSource({"1, false", "2, false", "3, true"})
  void answersForEachEarlierHeight(long seed, boolean isUpgraded, @TempDir Path directory)
      throws IOException {
    RandomLedger ledger =
        isUpgraded ? RandomLedger.createUpgraded(seed, 5, 110) : RandomLedger.create(seed, 110);
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      LedgerArchive archive = storage.getArchive();
      List<PastState> states = new ArrayList<>();
      Map<Long, Map<Long, EntryBallots>> ballotsByHeight = new HashMap<>();
      for (long height = 1; height <= ledger.getHeight(); height++) {
        ledger.copyBlocks(storage.getLedger(), height);
        if (ledger.getChain().getHeader(height).extension().isPresent()) {
          states.add(captureState(storage));
          ballotsByHeight.put(
              height, archive.readBallots(archive.readEntries(0, LedgerArchive.MAX_PAGE_SIZE)));
        }
      }
      ReceiptVerifier verifier = createVerifier(ledger);
      int recordCount = 0;
      for (PastState past : states) {
        ReadPoint point = past.point;
        assertEquals(point, archive.getTallies().getReadPoint(point.height()));
        assertEquals(
            List.copyOf(past.columnsById.keySet()),
            listOpenIds(storage, point.height(), point.height() % 2 == 0));
        for (var column : past.columnsById.entrySet()) {
          TallyResponse response = readTally(storage, column.getKey(), point);
          OpenBallots.Count count = verifier.verify(response.openBallots(), point);
          assertEquals(column.getValue(), count.choicesByNode(), "height " + point.height());
          assertEquals(
              Tally.create(
                  count.epoch(),
                  response.openBallots().proposal(),
                  null,
                  column.getValue(),
                  column.getValue()),
              response.tally());
          recordCount += response.recordHeights().size();
        }
        List<Entry> entries =
            archive
                .readEntries(0, LedgerArchive.MAX_PAGE_SIZE)
                .subList(0, (int) point.ledgerSize());
        assertEquals(
            ballotsByHeight.get(point.height()), archive.readBallots(entries, point.height()));
      }
      assertTrue(recordCount > 0);

      PastState middle = states.get(states.size() / 2);
      ballotsByHeight
          .get(middle.point.height())
          .forEach(
              (index, ballots) -> {
                Digest proposalId =
                    ((Entry.Decision) archive.readEntries(index, 1).getFirst().content())
                        .proposalId();
                TallyResponse response = readTally(storage, proposalId, middle.point);
                assertEquals(index, verifier.verify(response.receipt()).entry().index());
                assertEquals(
                    IntStream.range(0, ballots.counted().length())
                        .mapToObj(ballots::getChoice)
                        .toList(),
                    Lists.transform(response.tally().votes(), Tally.Vote::findRecordedChoice));
              });
    }
  }

  @Test
  void findsNoProposalThatOpenedAfterTheHeight(@TempDir Path directory) throws IOException {
    RandomLedger ledger = RandomLedger.create(0, 0);
    EngineChain chain = ledger.getChain();
    ReadPoint point = ReadPoint.create(chain.getHeader(ledger.getHeight()));
    SignedProposal decided = chain.createPlainProposal(60_000);
    SignedProposal open = chain.createPlainProposal(60_000);
    chain.vote(chain.openProposals(decided, open), "y-", chain.listNodeIndexes());
    try (LedgerStorage storage = ledger.openFilledStorage(directory)) {
      for (SignedProposal signed : List.of(decided, open)) {
        assertEquals(
            ErrorCode.NOT_FOUND,
            assertThrows(ApiException.class, () -> readTally(storage, signed.id(), point))
                .getError()
                .code());
      }
    }
  }

  @Test
  void refusesOpenBallotsWithARecordOrAnAnchorOfAnotherProposal(@TempDir Path directory)
      throws IOException {
    RandomLedger ledger = RandomLedger.create(0, 0);
    EngineChain chain = ledger.getChain();
    SignedProposal signed = chain.createPlainProposal(60_000);
    long number = chain.openProposals(signed, chain.createPlainProposal(60_000));
    chain.vote(number, "y", 0);
    ReadPoint earlier = ReadPoint.create(chain.getHeader(ledger.getHeight()));
    chain.commitEmptyBlock();
    ReadPoint point = ReadPoint.create(chain.getHeader(ledger.getHeight()));
    try (LedgerStorage storage = ledger.openFilledStorage(directory)) {
      OpenBallots open = readTally(storage, signed.id(), point).openBallots();
      ReceiptVerifier verifier = createVerifier(ledger);
      assertEquals("y------", verifier.verify(open, point).choicesByNode().toString());
      assertThrows(VerificationException.class, () -> verifier.verify(open, earlier));

      RangeRecord valid = chain.signRecord(number, "n", 1);
      for (RangeRecord added :
          List.of(
              open.records().getFirst().record(),
              chain.signRecord(number + 1, "y", 1),
              chain.signRecord(
                  new Anchor(valid.anchor().height(), Digest.ZERO), valid.choices(), 1),
              new RangeRecord(
                  valid.anchor(), EngineChain.parseChoices(number, "y"), valid.attestation()))) {
        OpenBallots forged =
            new OpenBallots(
                signed,
                open.openingHeader(),
                0,
                open.batchPath(),
                number,
                open.anchors(),
                List.of(open.records().getFirst(), new EpochRecord(0, added)),
                List.of());
        assertThrows(VerificationException.class, () -> verifier.verify(forged, point));
      }
      OpenBallots renumbered =
          new OpenBallots(
              signed,
              open.openingHeader(),
              0,
              open.batchPath(),
              number + 1,
              open.anchors(),
              List.of(),
              List.of());
      assertThrows(VerificationException.class, () -> verifier.verify(renumbered, point));
    }
  }

  @Test
  void readsEachBlockOnceForTheBallotsOfAPage(@TempDir Path directory) throws IOException {
    RandomLedger ledger = RandomLedger.create(0, 0);
    EngineChain chain = ledger.getChain();
    long number =
        chain.openProposals(
            Stream.generate(() -> chain.createPlainProposal(60_000))
                .limit(200)
                .toArray(SignedProposal[]::new));
    for (int nodeIndex : chain.listNodeIndexes()) {
      chain.vote(number, "y".repeat(200), nodeIndex);
    }
    try (LedgerStorage storage = ledger.openFilledStorage(directory)) {
      Map<Long, EntryBallots> ballots =
          storage.getArchive().readBallots(storage.getArchive().readEntries(0, 200));
      assertEquals(
          Collections.nCopies(200, new EntryBallots("yyyyy--", "-----yy")),
          List.copyOf(ballots.values()));
      assertEquals(7, storage.getStore().getBallotBlockReadCount());
    }
  }
}
