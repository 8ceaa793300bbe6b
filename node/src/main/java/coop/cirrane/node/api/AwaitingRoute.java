package coop.cirrane.node.api;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import com.google.common.collect.Streams;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.AwaitingList;
import coop.cirrane.core.api.Notification;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageLayout;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.node.api.OpenPageScan.Candidate;
import coop.cirrane.node.api.OpenPageScan.OpenPage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * The route that lists the open proposals which lack a ballot of a member. It reads tallies only of
 * the pages with a matching proposal, and decodes only what it returns unless keys are filtered.
 */
record AwaitingRoute(LedgerGateway gateway, FilterValidator filters) {
  /** Each of these can read a cold tally on the replica thread. */
  private static final int TALLIES_PER_TASK = 8;

  private enum Order {
    OPENING,
    DEADLINE
  }

  private record Match(Candidate candidate, int missingNodeCount) {}

  void register(Router router) {
    router.addPublicRoute(
        "GET",
        "/v1/members/{member_id}/awaiting",
        this::listAwaiting,
        "from",
        "limit",
        "order",
        "type",
        "key_prefix");
  }

  private ApiResponse listAwaiting(ApiRequest request) throws InterruptedException {
    boolean isByDeadline =
        request.findEnum("order", Order.values()).orElse(Order.OPENING) == Order.DEADLINE;
    Comparator<Match> order =
        Comparator.comparing(
            Match::candidate,
            isByDeadline ? Candidate.DEADLINE_ORDER : Comparator.comparingLong(Candidate::number));
    int limit = request.getPageSize();
    filters.checkNames(request);
    gateway.awaitBarrier();
    var scan = new OpenPageScan(gateway, request.getIndex("from", 0));
    List<Match> matches = new ArrayList<>();
    long totalCount = 0;
    while (isByDeadline || matches.size() <= limit) {
      List<OpenPage> pages = scan.readPages();
      if (pages.isEmpty()) {
        break;
      }
      for (List<OpenPage> part :
          Lists.partition(
              gateway.runQuery(request, () -> selectPages(request, pages)), TALLIES_PER_TASK)) {
        if (isByDeadline || matches.size() <= limit) {
          List<Match> found = findMatches(part, request.getText("member_id"));
          totalCount += found.size();
          matches = Ordering.from(order).leastOf(Iterables.concat(matches, found), limit + 1);
        }
      }
    }
    List<Match> selected = matches;
    List<AwaitingList.Item> items = gateway.runQuery(request, () -> readItems(selected, limit));
    Long nextFrom =
        isByDeadline || items.size() == matches.size()
            ? null
            : matches.get(items.size()).candidate.number();
    var list =
        new AwaitingList(items, nextFrom, isByDeadline ? totalCount : null, scan.getHeight());
    return gateway.runQuery(request, () -> ApiResponse.createJson(list));
  }

  private static List<OpenPage> selectPages(ApiRequest request, List<OpenPage> pages) {
    Notification.Selection selection = NotificationRoutes.parseSelection(request);
    for (OpenPage page : pages) {
      if (!selection.types().isEmpty()) {
        page.retainTypes(selection::matchesTypes);
      }
      if (!selection.keyPrefix().isEmpty()) {
        page.streamCandidates()
            .toList()
            .forEach(
                candidate ->
                    page.positions()
                        .set(
                            candidate.position(),
                            selection.matchesProposal(candidate.readProposal().proposal())));
      }
    }
    return pages.stream().filter(page -> !page.positions().isEmpty()).toList();
  }

  private List<Match> findMatches(List<OpenPage> pages, String memberId) {
    List<int[]> countsByPage =
        gateway.readState(
            state ->
                pages.stream()
                    .map(
                        page ->
                            countMissingNodes(
                                OpenPageScan.requireEngineState(state), page, memberId))
                    .toList());
    return Streams.zip(
            pages.stream(),
            countsByPage.stream(),
            (page, counts) ->
                page.streamCandidates()
                    .filter(candidate -> counts[candidate.position()] > 0)
                    .map(candidate -> new Match(candidate, counts[candidate.position()])))
        .flatMap(Function.identity())
        .toList();
  }

  /**
   * Returns by position the member's nodes without a ballot, or 0 if the proposal has closed since.
   */
  private static int[] countMissingNodes(EngineState state, OpenPage page, String memberId) {
    PageLayout layout = page.layout();
    int[] counts = new int[layout.size()];
    PageView view =
        state
            .findPage(layout.firstNumber())
            .filter(found -> found.layout().firstNumber() == layout.firstNumber())
            .orElse(null);
    if (view == null) {
      return counts;
    }
    BitSet positions = view.listOpenPositions();
    positions.and(page.positions());
    Snapshot snapshot = state.epoch().snapshot();
    for (int nodeIndex = 0; nodeIndex < snapshot.nodeCount(); nodeIndex++) {
      if (snapshot.getNode(nodeIndex).memberId().equals(memberId)) {
        for (int position = positions.nextSetBit(0);
            position >= 0;
            position = positions.nextSetBit(position + 1)) {
          counts[position] += view.getRecordedChoice(nodeIndex, position) == Choice.BLANK ? 1 : 0;
        }
      }
    }
    return counts;
  }

  private static List<AwaitingList.Item> readItems(List<Match> matches, int limit) {
    List<AwaitingList.Item> items = new ArrayList<>();
    long byteCount = 0;
    for (Match match : matches) {
      if (items.size() == limit || byteCount >= ApiLimits.MAX_PAGE_VALUE_BYTES) {
        break;
      }
      SignedProposal proposal = match.candidate.readProposal();
      byteCount += proposal.byteCount();
      items.add(
          new AwaitingList.Item(
              proposal.id(), proposal, match.candidate.number(), match.missingNodeCount));
    }
    return items;
  }
}
