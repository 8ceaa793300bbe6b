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

  private static EngineChain createLargeChain() {
    return EngineChain.createFenced(IntStream.generate(() -> 1).limit(600).toArray());
  }

  /** Expected: a block hashes a bounded number of versions. 2,048 such keys take about 0.5 s. */
  @Test
  void knownIssueOneProposalRewritesAnyNumberOfLongSchedulesInOneBlock() {
    EngineChain chain =
        new EngineChain(
            TestNetwork.createModelled(25, 25, 25, 25).withRulesVersion(RulesVersion.LATEST),
            new InMemoryLedgerStore(),
            new WorkLimits(4_096, 240, 8_192, 4_096));
    chain.commitFences(chain.listNodeIndexes());
    List<KeyChange> changes =
        IntStream.range(0, 100).mapToObj(key -> new KeyChange(TYPE, "k" + key, "1")).toList();
    BlockOutcome outcome = null;
    for (int index = 0; index <= 100; index++) {
      chain.advanceTime(100);
      OptionalLong effectiveMs = OptionalLong.of(Integer.MAX_VALUE * 1_000L + Math.min(index, 99));
      SignedProposal table =
          chain.network().createProposal(changes, "", effectiveMs, chain.getTimeMs() + 60_000);
      chain.commitQueuedWork();
      outcome = chain.vote(chain.openProposals(table), "y", 0, 1, 2);
    }
    assertEquals(101, outcome.state().findValue(TYPE, "k99").orElseThrow().version());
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
