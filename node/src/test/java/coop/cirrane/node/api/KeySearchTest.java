package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.storage.LedgerStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A page of keys shows one state of the ledger. */
class KeySearchTest {
  private static void commitValues(TestChain chain, String value, long effectiveMs) {
    List<KeyChange> changes =
        List.of(
            new KeyChange(ProposalType.DISPATCH_RULE, "a", value),
            new KeyChange(ProposalType.DISPATCH_RULE, "b", value),
            new KeyChange(ProposalType.TARIFF_PARAMETER, "c" + value, value));
    SignedProposal proposal =
        chain
            .network()
            .createProposal(changes, "", OptionalLong.of(effectiveMs), chain.getTimeMs() + 60_000);
    chain.vote(chain.openBatch(proposal), "y", 0, 1, 2, 3);
  }

  private static KeyList listKeys(LedgerArchive archive, long timeMs) {
    return new KeySearch(archive, new GovernedSettings(archive, 0, Long.MAX_VALUE), "", "", 10)
        .findPage(
            archive.findEpoch(0).orElseThrow().types(),
            Optional.empty(),
            new PresentTime(timeMs, timeMs, Optional.empty()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aCommitBeforeAnyReadOfTheArchiveShowsWholeOrNotAtAll(int callIndex, @TempDir Path directory)
      throws IOException {
    TestNetwork network = TestNetwork.createModelled(10, 10, 10, 10);
    try (var storage =
        LedgerStorage.open(directory, network.genesis(), network.scheme(), _ -> {})) {
      LedgerArchive archive = storage.getArchive();
      TestChain chain = new TestChain(network, storage.getStore());
      long timeMs = chain.getTimeMs();
      commitValues(chain, "99", timeMs + 1_000_000);
      KeyList before = listKeys(archive, timeMs);
      var callCount = new AtomicInteger();
      LedgerArchive changingArchive =
          Reflection.newProxy(
              LedgerArchive.class,
              (_, method, arguments) -> {
                if (callCount.getAndIncrement() == callIndex) {
                  commitValues(chain, "10", timeMs - 1);
                }
                return method.invoke(archive, arguments);
              });

      KeyList page = listKeys(changingArchive, timeMs);

      assertTrue(callCount.get() > callIndex);
      assertTrue(List.of(before, listKeys(archive, timeMs)).contains(page), page::toString);
    }
  }
}
