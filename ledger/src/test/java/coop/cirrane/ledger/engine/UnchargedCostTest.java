package coop.cirrane.ledger.engine;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.BallotLimits;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.page.PageLayout;
import coop.cirrane.ledger.quota.OpenLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Costs that exceed their targets. Each test passes while its issue exists. */
class UnchargedCostTest {
  private static final String TYPE = ProposalType.DISPATCH_RULE;
  private static final long DAY_MS = 86_400_000;

  /** The main queue has the work for about 30 scheduled changes per block. */
  private static EngineChain createChain() {
    EngineChain chain =
        new EngineChain(
            TestNetwork.createModelled(25, 25, 25, 25).withRulesVersion(RulesVersion.FOURTH),
            new InMemoryLedgerStore(),
            new WorkLimits(4_096, 240, 8_192, 4_096));
    chain.commitFences(chain.listNodeIndexes());
    return chain;
  }

  private static EngineChain createLargeChain() {
    return EngineChain.createFenced(IntStream.generate(() -> 1).limit(600).toArray());
  }

  /** Returns the block that records the votes on versions of {@code key} for the given days. */
  private static BlockOutcome approveVersions(
      EngineChain chain, String key, int firstDay, int dayCount) {
    chain.advanceTime(100);
    long timeMs = chain.getTimeMs();
    long firstNumber =
        chain.openProposals(
            IntStream.range(firstDay, firstDay + dayCount)
                .mapToObj(
                    day ->
                        chain
                            .network()
                            .createProposal(
                                List.of(new KeyChange(TYPE, key, "1")),
                                "",
                                OptionalLong.of(timeMs + day * DAY_MS),
                                timeMs + 60_000))
                .toArray(SignedProposal[]::new));
    return chain.vote(firstNumber, "y".repeat(dayCount), 0, 1, 2);
  }

  /** Expected: fewer writes to the long schedule, each of which takes about 40 times as long. */
  @Test
  void knownIssueABlockTakesAsManyWritesToALongScheduleAsToAShortOne() {
    EngineChain chain = createChain();
    var _ = approveVersions(chain, "long", 1, 300);
    chain.commitQueuedWork();
    int shortCount = approveVersions(chain, "short", 1, 60).decisions().size();
    chain.commitQueuedWork();

    assertTrue(shortCount < 60);
    assertEquals(shortCount, approveVersions(chain, "long", 301, 60).decisions().size());
  }

  /** Expected: the other member's proposal is decided within a few blocks. */
  @Test
  void knownIssueAnApprovedProposalWaitsForAnotherMembersWholeBacklog() {
    EngineChain chain = createChain();
    var _ = approveVersions(chain, "backlog", 1, 300);
    SignedProposal other =
        chain
            .network()
            .createProposal(
                TestNetwork.getMemberId(1), TYPE, "other", "1", chain.getTimeMs() + 60_000, -1);
    chain.advanceTime(100);
    chain.vote(chain.openProposals(other), "y", 0, 1, 2);

    var decisions = chain.commitQueuedWork();
    assertTrue(decisions.size() > 150);
    assertEquals(other.id(), decisions.getLast().decision().proposalId());
  }

  /** Expected: the tokens of the 5 s margin cover a ballot on every page that can be open. */
  @Test
  void knownIssueAVotersTokensCannotCoverAllOpenPagesWithinTheMargin() {
    EngineChain chain = createLargeChain();
    long tokenCount =
        (5_000 + BallotLimits.BURST_MS)
            / BallotLimits.getTokenIntervalMs(
                chain.getSnapshot(), 0, TokenBucket.TOKENS_PER_SECOND);
    int pageLoad = new PageLayout(0, new long[] {1}).getLoad(600);

    long pageCount = tokenCount * TokenBucket.COLD_LOAD_PER_TOKEN / pageLoad;
    assertTrue(pageCount < OpenLimits.BATCHES.total(), "pageCount=" + pageCount);
  }

  /** Expected: a block holds only the row of the voter, and not a copy of the page's tally. */
  @Test
  void knownIssueOneBallotCopiesTheWholeTallyOfItsPage() {
    EngineChain chain = createLargeChain();
    long firstNumber =
        chain.openProposals(
            IntStream.range(0, 1_024)
                .mapToObj(index -> chain.createProposal(TYPE, "k" + index, "1"))
                .toArray(SignedProposal[]::new));
    chain.advanceTime(100);

    assertTrue(chain.vote(firstNumber, "y", 0).load() > 600 * 1_024 / 4);
  }

  /** Expected: no signature check. A client verifies an abridged chain in pages, and then whole. */
  @Test
  void knownIssueAVerifierChecksALongChainOfEpochsAgain() {
    EngineChain chain = EngineChain.createFenced(25, 25, 25, 25);
    List<EpochTransition> transitions = new ArrayList<>();
    for (int epoch = 0; epoch < 100; epoch++) {
      chain.advanceTime(100);
      chain.applyGovernance(
          chain.createProposal(
              ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(0), epoch % 2 == 0 ? "26" : "25"));
      transitions.add(chain.store().findTransition(epoch).orElseThrow());
    }
    AtomicInteger callCount = new AtomicInteger();
    SignatureScheme scheme =
        Reflection.newProxy(
            SignatureScheme.class,
            (_, method, arguments) -> {
              callCount.incrementAndGet();
              return method.invoke(chain.network().scheme(), arguments);
            });
    var verifier = new ReceiptVerifier(scheme, chain.network().genesis());
    verifier.verifyTransitions(transitions);
    callCount.set(0);

    verifier.verifyTransitions(transitions);
    assertTrue(callCount.get() >= 100 - 64, "callCount=" + callCount);
  }
}
