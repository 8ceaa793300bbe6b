package coop.cirrane.consensus.mempool;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import com.google.common.reflect.Reflection;
import coop.cirrane.consensus.records.PoolFixture;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.EngineBuilder;
import coop.cirrane.ledger.engine.EngineChain;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProposalPoolTest {
  private static final int NODE_COUNT = 600;

  private final PoolFixture fixture = new PoolFixture(NODE_COUNT);
  private final EngineChain chain = fixture.chain;
  private final BlockTree tree =
      new BlockTree(
          Reflection.newProxy(Ledger.class, (_, _, _) -> chain.getState()),
          new CertificateStore(chain.getState().view()),
          (_, _) -> {});
  private final ProposalPool pool = new ProposalPool(fixture.context, tree, () -> {});

  private SignedProposal sendProposal(int senderIndex, int valueLength) {
    SignedProposal signed =
        chain
            .network()
            .createProposal(
                TestNetwork.getMemberId(senderIndex % TestNetwork.MEMBER_COUNT),
                ProposalType.DISPATCH_RULE,
                "key",
                "1".repeat(valueLength),
                chain.getTimeMs() + 60_000,
                Proposal.ANY_VERSION);
    pool.addProposals(senderIndex, List.of(signed));
    return signed;
  }

  private List<SignedProposal> takeProposals() {
    List<SignedProposal> offered = new ArrayList<>();
    var builder = new EngineBuilder(chain.getState(), chain.startBlock(), 0, 0);
    assertTrue(pool.takeProposals(builder, chain.getTimeMs(), offered::add));
    return offered;
  }

  @Test
  void aBlockTakesAMarkedProposalThatTheFullPoolHasDropped() {
    for (int count = 0; count < 1_100; count++) {
      var _ = sendProposal(1 + count % 5, 16_000);
    }
    SignedProposal dropped = sendProposal(1, 1);

    pool.markProposal(1, dropped);

    assertTrue(takeProposals().contains(dropped));
  }

  @Test
  void sendersWithinTheirReservesLeaveTheSharedSpaceToABusyOne() {
    for (int senderIndex = 0; senderIndex < NODE_COUNT; senderIndex++) {
      var _ = sendProposal(senderIndex, 14_000);
      var _ = sendProposal(senderIndex, 14_000);
    }
    SignedProposal last = sendProposal(1, 1);

    while (pool.hasProposals()) {
      if (takeProposals().contains(last)) {
        return;
      }
    }
    fail("the pool has dropped a proposal");
  }

  @Test
  void aSmallWindowHoldsTwiceTheRecentLoad() {
    OpeningWindow window = new OpeningWindow(tree, 0);
    fixture.openProposals(1_000, 60_000);

    window.onCommitted(chain.listOutcomes().getLast().block(), 0);

    assertEquals(2_000, window.computeSize());
  }

  /** Nodes object unless their members get a part of those turns. */
  @Test
  void marksAndOverdueProposalsLeaveHalfOfABlockToEqualTurns() {
    List<SignedProposal> priority = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      priority.add(sendProposal(1, 1));
    }
    chain.advanceTime(1_000);
    for (int senderIndex = 2; senderIndex < NODE_COUNT; senderIndex++) {
      var _ = sendProposal(senderIndex, 1);
    }
    for (int senderIndex = 2; senderIndex < NODE_COUNT; senderIndex++) {
      priority.add(sendProposal(senderIndex, 1));
      pool.markProposal(senderIndex, priority.getLast());
    }

    List<SignedProposal> taken = takeProposals();

    // The sender of the overdue proposals has an equal turn too.
    assertEquals(
        taken.size() / 2.0, (double) taken.stream().filter(priority::contains).count(), 10);
  }
}
