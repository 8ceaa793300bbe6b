package coop.cirrane.crypto;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.crypto.comb.CombTable;
import coop.cirrane.crypto.comb.CombVerifier;
import coop.cirrane.crypto.comb.VectorModule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/**
 * A node's scheme. It accepts exactly what {@link NativeSignatureScheme} does, and verifies the
 * Ed25519 signatures of known keys with comb tables once {@link #enableTablesIfFaster} has found
 * that faster. The library confirms each rejection.
 */
public final class KnownKeyScheme implements SignatureScheme {
  private static final SignatureScheme LIBRARY = NativeSignatureScheme.INSTANCE;

  /** Shares an inversion well, and bounds the work that follows a forged signature. */
  private static final int CHUNK_SIZE = 1_024;

  /** A pass over all lanes costs about as much as the library takes for one signature. */
  private static final int MIN_CHUNK_SIZE = 2;

  private static final int REQUIRED_WIN_COUNT = 3;
  private static final int WARM_UP_LIST_COUNT = 60;
  private static final int WARM_UP_LIST_SIZE = 250;

  /** A table is built when its key first signs. It is empty for an invalid key. */
  private volatile Map<Ed25519PublicKey, Supplier<Optional<CombTable>>> tablesByKey = Map.of();

  private final Queue<CombVerifier> idleVerifiers = new ConcurrentLinkedQueue<>();
  private volatile boolean usesTables;

  /** Replaces the known keys. One thread calls it. */
  public void setKnownKeys(Collection<Ed25519PublicKey> keys) {
    Map<Ed25519PublicKey, Supplier<Optional<CombTable>>> tables = new HashMap<>();
    for (Ed25519PublicKey key : keys) {
      tables.put(key, tablesByKey.getOrDefault(key, Suppliers.memoize(() -> createTable(key))));
    }
    tablesByKey = tables;
  }

  private static Optional<CombTable> createTable(Ed25519PublicKey key) {
    return LIBRARY.isValidKey(key) ? Optional.of(CombTable.forKey(key.bytes)) : Optional.empty();
  }

  /**
   * Times both verifiers until the compiled arithmetic has won repeatedly, or until {@code
   * timeout}. It then builds the tables and uses them. Without vector instructions the arithmetic
   * never wins.
   */
  @CanIgnoreReturnValue
  public boolean enableTablesIfFaster(Duration timeout) throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    VectorModule.load();
    Ed25519PrivateKey signer = Ed25519PrivateKey.fromSeed(new byte[32]);
    byte[] message = new byte[96];
    Ed25519Check check = new Ed25519Check(signer.getPublicKey(), message, signer.sign(message));
    CombVerifier verifier = new CombVerifier();
    for (int trialCount = 0, winCount = 0; winCount < REQUIRED_WIN_COUNT; trialCount++) {
      if (System.nanoTime() - deadlineNs > 0) {
        return false;
      }
      long startNs = System.nanoTime();
      int signatureCount = verifier.runTrial();
      long middleNs = System.nanoTime();
      checkState(
          LIBRARY.verifyAllEd25519(Collections.nCopies(signatureCount, check)),
          "a valid signature was refused");
      // The trial leaves out about half of the work: the hashes, the lookups and the encoding.
      winCount = 2 * (middleNs - startNs) < System.nanoTime() - middleNs ? winCount + 1 : 0;
      // The compiler needs the core, and on a saturated node it can take minutes.
      Thread.sleep(winCount > 0 ? 1 : trialCount * trialCount / 8);
    }
    // Until its hashes and lookups are compiled too, the verifier is slower than the library.
    List<CombVerifier.Check> checks =
        Collections.nCopies(
            WARM_UP_LIST_SIZE, toCombCheck(createTable(check.key()).orElseThrow(), check));
    for (int count = 0; count < WARM_UP_LIST_COUNT; count++) {
      checkState(verifier.findInvalidIndexes(checks).isEmpty(), "a valid signature was refused");
      Thread.sleep(count);
    }
    for (Supplier<Optional<CombTable>> table : tablesByKey.values()) {
      var _ = table.get();
    }
    enableTables();
    return true;
  }

  void enableTables() {
    VectorModule.load();
    usesTables = true;
  }

  private static CombVerifier.Check toCombCheck(CombTable table, Ed25519Check check) {
    return new CombVerifier.Check(
        table, check.key().bytes, check.message(), check.signature().bytes);
  }

  @Override
  public boolean verifyEd25519(Ed25519PublicKey key, byte[] message, Ed25519Signature signature) {
    return LIBRARY.verifyEd25519(key, message, signature);
  }

  @Override
  public boolean verifyAllEd25519(List<Ed25519Check> checks) {
    if (!usesTables || checks.size() < MIN_CHUNK_SIZE) {
      return LIBRARY.verifyAllEd25519(checks);
    }
    for (List<Ed25519Check> chunk : Lists.partition(checks, CHUNK_SIZE)) {
      if (!LIBRARY.verifyAllEd25519(listUnaccepted(chunk))) {
        return false;
      }
    }
    return true;
  }

  /** Returns the checks that the tables reject, and those of keys without a table. */
  List<Ed25519Check> listUnaccepted(List<Ed25519Check> checks) {
    List<CombVerifier.Check> combChecks = new ArrayList<>(checks.size());
    List<Ed25519Check> added = new ArrayList<>(checks.size());
    List<Ed25519Check> unaccepted = new ArrayList<>();
    for (Ed25519Check check : checks) {
      Optional<CombTable> table = tablesByKey.getOrDefault(check.key(), Optional::empty).get();
      if (table.isPresent()) {
        combChecks.add(toCombCheck(table.get(), check));
        added.add(check);
      } else {
        unaccepted.add(check);
      }
    }
    if (combChecks.isEmpty()) {
      return unaccepted;
    }
    CombVerifier verifier = Objects.requireNonNullElseGet(idleVerifiers.poll(), CombVerifier::new);
    verifier.findInvalidIndexes(combChecks).stream().mapToObj(added::get).forEach(unaccepted::add);
    idleVerifiers.add(verifier);
    return unaccepted;
  }

  @Override
  public boolean isValidKey(Ed25519PublicKey key) {
    return LIBRARY.isValidKey(key);
  }

  @Override
  public boolean verifyBls(List<BlsPublicKey> keys, byte[] message, BlsSignature signature) {
    return LIBRARY.verifyBls(keys, message, signature);
  }

  @Override
  public boolean verifyAllBls(List<BlsCheck> checks) {
    return LIBRARY.verifyAllBls(checks);
  }

  @Override
  public boolean verifyPossession(BlsPublicKey key, BlsSignature proof) {
    return LIBRARY.verifyPossession(key, proof);
  }

  @Override
  public boolean verifyAllPossessions(List<Map.Entry<BlsPublicKey, BlsSignature>> proofs) {
    return LIBRARY.verifyAllPossessions(proofs);
  }

  @Override
  public Optional<BlsSignature> aggregate(List<BlsSignature> signatures) {
    return LIBRARY.aggregate(signatures);
  }
}
