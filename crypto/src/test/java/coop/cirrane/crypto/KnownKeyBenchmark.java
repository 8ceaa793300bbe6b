package coop.cirrane.crypto;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import coop.cirrane.crypto.comb.CombTable;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The cost of 600 signatures of distinct keys. Run it with {@code -DenableAssertions=false}. */
class KnownKeyBenchmark {
  private static final int KEY_COUNT = 600;
  private static final int ROUND_COUNT = 20;

  @Test
  void measureVerification() throws InterruptedException {
    List<List<Ed25519Check>> checksByKey =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(seed -> KnownKeySchemeTest.drawChecks(new SplittableRandom(seed)))
            .toList();
    // New signatures select other table entries, as they do on a node.
    Iterator<List<Ed25519Check>> rounds =
        Iterators.cycle(
            IntStream.range(0, 200)
                .mapToObj(
                    round -> checksByKey.stream().map(checks -> checks.get(2 * round)).toList())
                .toList());
    KnownKeyScheme scheme = new KnownKeyScheme();
    scheme.setKnownKeys(Lists.transform(checksByKey, checks -> checks.getFirst().key()));
    Stopwatch stopwatch = Stopwatch.createStarted();
    System.out.println(
        "tables in use: "
            + scheme.enableTablesIfFaster(Duration.ofMinutes(1))
            + ", after "
            + stopwatch);
    Microbenchmark.printCost(
        "600 signatures, library",
        ROUND_COUNT / 4,
        () -> NativeSignatureScheme.INSTANCE.verifyAllEd25519(rounds.next()));
    Microbenchmark.printCost(
        "600 signatures, tables, one list",
        ROUND_COUNT,
        () -> scheme.verifyAllEd25519(rounds.next()));
    Microbenchmark.printCost(
        "600 signatures, tables, lists of 4",
        ROUND_COUNT,
        () -> Lists.partition(rounds.next(), 4).stream().allMatch(scheme::verifyAllEd25519));
    Microbenchmark.printCost(
        "one table",
        100,
        () -> CombTable.forKey(checksByKey.getFirst().getFirst().key().toBytes()) != null);
  }
}
