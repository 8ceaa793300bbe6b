package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.collect.Lists;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.OpenProposalList;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.node.storage.RandomLedger;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpenProposalSearchTest {
  private static final long NEWEST = (1L << 53) - 1;

  private final RandomLedger ledger = RandomLedger.create(0, 0);
  private final EngineChain chain = ledger.getChain();
  private LedgerStorage storage;
  private final List<SignedProposal> open = new ArrayList<>();

  /** Opens more batches than one page looks at. The middle proposal of each is decided. */
  @BeforeEach
  void openBatches(@TempDir Path directory) throws IOException {
    storage = ledger.openStorage(directory);
    for (int index = 0; index < 300; index++) {
      SignedProposal first = createProposal(index % 7, "North/" + index);
      SignedProposal last = createProposal(0, "south/" + index);
      chain.vote(chain.openProposals(first, createProposal(0, "decided"), last), "-n-", 0, 1, 2);
      open.addAll(List.of(first, last));
    }
  }

  @AfterEach
  void closeStorage() throws IOException {
    storage.close();
  }

  private SignedProposal createProposal(int memberIndex, String key) {
    return chain
        .network()
        .createProposal(
            TestNetwork.getMemberId(memberIndex),
            ProposalType.DISPATCH_RULE,
            key,
            "1",
            chain.getTimeMs() + 60_000,
            Proposal.ANY_VERSION);
  }

  private OpenProposalList readPage(String query) {
    ledger.copyBlocks(storage.getLedger(), ledger.getHeight());
    return readPage(storage, query, ledger.getHeight());
  }

  static OpenProposalList readPage(LedgerStorage storage, String query, long height) {
    OpenProposalSearch search =
        new OpenProposalSearch(
            new ApiRequest(
                InetAddress.getLoopbackAddress(),
                EmptyHttpHeaders.INSTANCE,
                Map.of(),
                new QueryStringDecoder("/?" + query).parameters(),
                new byte[0],
                new Cancellation()));
    ReadPoint point = storage.getArchive().getTallies().getReadPoint(height);
    return search.readPage(
        storage.getArchive(),
        search.listBatches(storage.getLedger().getFinalizedState(), point),
        point);
  }

  private List<SignedProposal> readAllPages(String query, boolean isBackward, Runnable afterPage) {
    List<SignedProposal> proposals = new ArrayList<>();
    for (Long cursor = isBackward ? NEWEST : 0; cursor != null; ) {
      OpenProposalList page = readPage(query + (isBackward ? "&before=" : "&from=") + cursor);
      page.proposals().forEach(item -> proposals.add(item.proposal()));
      cursor = page.nextCursor();
      afterPage.run();
    }
    return isBackward ? proposals.reversed() : proposals;
  }

  @ParameterizedTest(name = "isBackward={0}")
  @ValueSource(booleans = {false, true})
  void listsEachMatchOnce(boolean isBackward) {
    SignedProposal sample = open.get(17);
    Map<String, Predicate<SignedProposal>> filtersByQuery =
        Map.of(
            "limit=7",
            _ -> true,
            "limit=1000",
            _ -> true,
            "limit=3&member_id=member-3",
            signed -> signed.proposal().memberId().equals("member-3"),
            "type=tariff_parameter",
            _ -> false,
            "key=south/299",
            open.getLast()::equals,
            "key_contains=nORTH/1",
            signed -> signed.proposal().key().startsWith("North/1"),
            "id_prefix=" + sample.id().toHex().substring(0, 8),
            sample::equals);
    filtersByQuery.forEach(
        (query, filter) ->
            assertEquals(
                open.stream().filter(filter).toList(),
                readAllPages(query, isBackward, () -> {}),
                query));
  }

  @ParameterizedTest(name = "isBackward={0}")
  @ValueSource(booleans = {false, true})
  void epochChangesBetweenPagesSkipAndRepeatNothing(boolean isBackward) {
    Runnable changeEpoch =
        () -> {
          chain.applyGovernance(
              chain.createProposal(ProposalType.WEIGHT_CHANGE, "node-0000", "18"));
          chain.commitEmptyBlock();
        };
    assertEquals(open, readAllPages("limit=99", isBackward, changeEpoch));
  }

  @Test
  void listsTheProposalsOfAnEarlierHeightWithinTheWindowOnly() {
    long height = ledger.getHeight();
    for (long number = 0; number < 900; number += 3) {
      chain.advanceTime(20);
      chain.vote(number, "n-n", 0, 1, 2);
    }
    assertEquals(List.of(), readPage("").proposals());
    OpenProposalList page = readPage(storage, "limit=1000", height);
    assertEquals(
        open.subList(0, 512), Lists.transform(page.proposals(), OpenProposalList.Item::proposal));
    assertNotNull(page.nextCursor());

    long ledgerSize = storage.getArchive().getLedgerSize();
    ReadPoint old =
        new ReadPoint(1, Digest.ZERO, ledgerSize - PastBatches.MAX_UNDONE_ENTRY_COUNT - 1, 0, true);
    assertThrows(
        HistoryUnavailableException.class,
        () -> PastBatches.restoreBatches(storage.getArchive(), old, List.of(), ledgerSize));
  }

  @Test
  void boundsTheBatchesOfAPageWithoutMatches() {
    OpenProposalList page = readPage("key=absent");
    assertEquals(List.of(), page.proposals());
    assertNotNull(page.nextCursor());
  }

  @ParameterizedTest
  @ValueSource(strings = {"abcdef0", "abcdefgh"})
  void refusesABadIdPrefix(String prefix) {
    assertThrows(ApiException.class, () -> readPage("id_prefix=" + prefix));
  }
}
