package coop.cirrane.consensus.casting;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Host;
import coop.cirrane.consensus.host.NodeIdentity;
import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.consensus.host.StepDelays;
import coop.cirrane.consensus.records.RecordSender;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.ledger.engine.TokenBucket;
import coop.cirrane.ledger.page.PageLayout;
import coop.cirrane.ledger.page.PageView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChoiceCollectorTest {
  private final EngineChain chain =
      EngineChain.createFenced(TestNetwork.createModelled(1, 1, 1, 1));

  private long openPage(int size, long lifetimeMs) {
    return chain.openProposals(
        Stream.generate(() -> chain.createPlainProposal(lifetimeMs))
            .limit(size)
            .toArray(SignedProposal[]::new));
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void aScanVisitsEachPageOnceAndRecentOnesFirst(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Long> firstNumbers = new ArrayList<>();
    for (int index = 0; index < 150; index++) {
      firstNumbers.add(openPage(random.nextInt(1, 1 << random.nextInt(1, 11)), 600_000));
    }
    int[] lookupCount = {0};
    PageScan scan =
        new PageScan(
            (state, number) -> {
              lookupCount[0]++;
              return state.findPage(number);
            });
    scan.addRange(0, firstNumbers.get(70));
    scan.addRange(firstNumbers.get(70), chain.getState().nextNumber());
    List<PageLayout> visited = new ArrayList<>();
    for (PageView page; (page = scan.takePage(chain.getState())) != null; ) {
      visited.add(page.layout());
    }
    assertEquals(firstNumbers, visited.stream().map(PageLayout::firstNumber).sorted().toList());
    assertTrue(visited.getFirst().lastNumber() >= chain.getState().nextNumber() - 4_096);
    assertTrue(lookupCount[0] < 150 + 30, lookupCount[0] + " lookups");
  }

  @Test
  void refusesDeferredChoicesBeyondItsMemoryAndTakesThemOnceOthersHaveExpired() {
    int pageCount = 26_000;
    for (int index = 0; index < pageCount; index++) {
      chain.advanceTime(1_000);
      openPage(1, (index < 1_000 ? 8 : 24) * 3_600_000L);
    }
    Ledger ledger = Reflection.newProxy(Ledger.class, (_, _, _) -> chain.getState());
    Host host = Reflection.newProxy(Host.class, (_, _, _) -> chain.getTimeMs());
    NodeInfo self = chain.getSnapshot().getNode(0);
    ReplicaContext replica =
        new ReplicaContext(
            new NodeIdentity(self.nodeId(), self.ed25519Key(), self.blsKey(), self.tlsKeyHash()),
            ReplicaConfig.DEFAULT,
            chain.network().scheme(),
            ledger,
            (page, _, _) -> ChoiceVector.createBlank(page.layout().size()),
            host,
            new ReplicaListener() {});
    EpochContext context =
        new EpochContext(replica, chain.getState().epoch(), new StepDelays(host, 400), _ -> {});
    CertificateStore certificates = new CertificateStore(0);
    CastingEpoch epoch =
        new CastingEpoch(
            context,
            certificates,
            new BlockTree(ledger, certificates, (_, _) -> {}),
            new RecordSender(context),
            (_, _) -> {});
    OwnChoices choices = new OwnChoices();
    ChoiceCollector collector = new ChoiceCollector(choices, new OwnFence(replica), () -> epoch);

    long number = 0;
    while (number < pageCount && collector.addChoices(RangeChoices.of(Map.of(number, Choice.NO)))) {
      number++;
    }
    assertTrue(number < pageCount && choices.getByteCount() < OwnChoices.MAX_BYTES);
    assertEquals(
        number,
        Arrays.stream(TokenBucket.values())
            .mapToInt(bucket -> choices.getQueue(bucket).size())
            .sum());

    chain.advanceTime(3_600_000);
    openPage(1, 600_000);
    for (PageChoices page : List.copyOf(choices.getQueue(TokenBucket.BACKLOG))) {
      choices.settlePage(page, chain.getState(), 0);
    }
    assertTrue(collector.addChoices(RangeChoices.of(Map.of(number, Choice.NO))));
  }
}
