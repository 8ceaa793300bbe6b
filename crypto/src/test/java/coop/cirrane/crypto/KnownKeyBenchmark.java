package coop.cirrane.crypto;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import coop.cirrane.crypto.comb.CombTable;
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
  void measureVerification() {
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
    scheme.enableTables();
    Microbenchmark.printCost(
        "600 signatures, library",
        ROUND_COUNT / 4,
        () -> NativeSignatureScheme.INSTANCE.verifyAllEd25519(rounds.next()));
    Microbenchmark.printCost(
        "600 signatures, tables, one list",
        ROUND_COUNT,
        () -> scheme.verifyAllEd25519(rounds.next()));
    Microbenchmark.printCost(
        "600 signatures, tables, singly",
        ROUND_COUNT,
        () ->
            rounds.next().stream()
                .allMatch(
                    check ->
                        scheme.verifyEd25519(check.key(), check.message(), check.signature())));
    Microbenchmark.printCost(
        "one table",
        100,
        () -> CombTable.forKey(checksByKey.getFirst().getFirst().key().toBytes()) != null);
  }
}
