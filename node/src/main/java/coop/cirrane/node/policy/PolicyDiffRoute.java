package coop.cirrane.node.policy;

import com.google.common.base.Ascii;
import coop.cirrane.core.api.PolicyDiff;
import coop.cirrane.core.api.PolicyDiff.Ballot;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.governance.GovernedValues;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.node.api.ApiRequest;
import coop.cirrane.node.api.ApiResponse;
import coop.cirrane.node.api.ReplicaGateway;
import coop.cirrane.node.api.Router;
import coop.cirrane.node.policy.rules.LedgerView;
import coop.cirrane.node.policy.rules.PolicyFile;
import coop.cirrane.node.policy.rules.RuleSet;
import coop.cirrane.node.policy.rules.Verdict;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * The operator's route that evaluates a candidate policy. It changes nothing and calls no webhook.
 */
public record PolicyDiffRoute(String nodeId, PolicyEngine engine, ReplicaGateway gateway) {
  public static final String PATH = "/v1/operator/policy/diff";

  private static final int MAX_PAGE_COUNT = 16;
  private static final int MAX_REASON_LENGTH = 400;

  /** Bounds the proposals in memory. */
  private static final int ENTRIES_PER_READ = 64;

  private record OpenPage(AwaitingPage page, BitSet castPositions, long timeMs) {}

  public void register(Router router) {
    router.addOperatorRoute("POST", PATH, this::diffPolicy);
  }

  private ApiResponse diffPolicy(ApiRequest request) throws InterruptedException {
    PolicyDiff.Request body = request.parseBody(PolicyDiff.Request.class);
    new VoteGateway(engine, gateway).awaitLedger();
    List<OpenPage> pages =
        gateway.readState(state -> listOpenPages((EngineState) state, body.from()));
    return gateway.runQuery(request, () -> ApiResponse.createJson(comparePolicies(body, pages)));
  }

  private List<OpenPage> listOpenPages(EngineState state, long fromNumber) {
    int nodeIndex = state.epoch().snapshot().indexOf(nodeId);
    List<OpenPage> pages = new ArrayList<>();
    for (PageView view : state.listOpenPages(fromNumber, MAX_PAGE_COUNT)) {
      BitSet cast = new BitSet();
      view.listOpenPositions().stream()
          .filter(
              position ->
                  nodeIndex >= 0 && view.getRecordedChoice(nodeIndex, position) != Choice.BLANK)
          .forEach(cast::set);
      pages.add(new OpenPage(new AwaitingPage(view, state), cast, state.timestampMs()));
    }
    return pages;
  }

  private PolicyDiff comparePolicies(PolicyDiff.Request body, List<OpenPage> pages) {
    RuleSet candidate =
        PolicyFile.parse(Path.of("policy"), body.policy().getBytes(StandardCharsets.UTF_8))
            .bindTypes(engine.replica.listTypeNames());
    var comparison =
        new Comparison(engine.getRules(), candidate, new ArrayList<>(), new ArrayList<>());
    pages.forEach(page -> addOpenProposals(comparison, page));
    addRecentDecisions(comparison, body.recentCount());
    return new PolicyDiff(
        comparison.current.findHash().orElse(null),
        candidate.findHash().orElseThrow(),
        candidate.listUnknownTypes().stream().map(RuleSet.UnknownType::type).distinct().toList(),
        PolicyDiff.mergeGroups(comparison.groups),
        comparison.changes,
        pages.size() < MAX_PAGE_COUNT ? null : pages.getLast().page.getEndNumber());
  }

  private void addOpenProposals(Comparison comparison, OpenPage open) {
    AwaitingPage page = open.page;
    engine.deferred.holds.loadHolds(page);
    for (int position = 0; position < page.size(); position++) {
      if (!page.decidedPositions.get(position)) {
        SignedProposal proposal = AwaitingPage.readProposal(page.batch, position);
        Ballot uncast = page.heldPositions.get(position) ? Ballot.HELD : Ballot.OPEN;
        comparison.addProposal(
            proposal,
            open.castPositions.get(position) ? Ballot.CAST : uncast,
            new LedgerViews.DeferredView(
                engine.ledger, page, position, proposal, page.ledgerSize, open.timeMs));
      }
    }
  }

  private void addRecentDecisions(Comparison comparison, int recentCount) {
    LedgerArchive archive = engine.replica.archive();
    long endIndex = archive.getLedgerSize();
    long index = Math.max(archive.getFirstHeldIndex(), endIndex - recentCount);
    while (index < endIndex) {
      List<EntryDetails> entries =
          archive.readEntryDetails(index, (int) Math.min(ENTRIES_PER_READ, endIndex - index));
      for (EntryDetails details : entries) {
        var view = new PastView(archive, details.entry(), engine.ledger.listOffenders());
        details
            .proposal()
            .ifPresent(proposal -> comparison.addProposal(proposal, Ballot.DECIDED, view));
      }
      index += Math.max(1, entries.size());
    }
  }

  /** The values and settings just before an entry, with the present offenders. */
  private record PastView(LedgerArchive archive, Entry entry, List<String> listOffenders)
      implements LedgerView {
    @Override
    public Optional<KeyValue> findValue(String type, String key) {
      Optional<KeyValue> row =
          archive
              .findLatestValue(type, key)
              .flatMap(latest -> archive.findValueAtSize(type, key, latest, entry.index()));
      return GovernedValues.findCurrent(listSnapshots().getFirst(), type, key, row);
    }

    @Override
    public List<Snapshot> listSnapshots() {
      return List.of(archive.findEpoch(entry.epoch()).orElseThrow().snapshot());
    }

    @Override
    public long getTimeMs() {
      return entry.timestampMs();
    }
  }

  private record Comparison(
      RuleSet current,
      RuleSet candidate,
      List<PolicyDiff.Group> groups,
      List<PolicyDiff.Change> changes) {
    void addProposal(SignedProposal signed, Ballot ballot, LedgerView view) {
      Proposal proposal = signed.proposal();
      String vote = current.evaluate(proposal, signed.id(), view).action().toString();
      Verdict verdict = candidate.evaluate(proposal, signed.id(), view);
      String newVote = verdict.action().toString();
      String type = String.join(",", proposal.types());
      groups.add(new PolicyDiff.Group(ballot, type, vote, newVote, 1));
      if (!vote.equals(newVote) && changes.size() < PolicyDiff.MAX_CHANGE_COUNT) {
        String reason = Ascii.truncate(verdict.reason(), MAX_REASON_LENGTH, "...");
        changes.add(
            new PolicyDiff.Change(
                signed.id(),
                ballot,
                type,
                proposal.changes().getFirst().key(),
                vote,
                newVote,
                reason));
      }
    }
  }
}
