package coop.cirrane.core.receipt;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.epoch.UnsupportedRulesException;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.json.JsonFormatException;
import coop.cirrane.crypto.Ed25519EdgeCases;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the committed test vectors. */
class ReceiptVerifierTest {
  private static final Path VECTORS = Path.of(System.getProperty("cirrane.root"), "test-vectors");

  private final Genesis genesis = readVector("genesis.json", Genesis.class);
  private final ReceiptVerifier verifier = createVerifier();

  record Case(String file, String kind, boolean valid, String description) {}

  static Stream<Case> listCases() {
    return Stream.of(readVector("cases.json", Case[].class));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void givesTheResultOfEachVector(Case vector) throws IOException {
    assertEquals(
        vector.valid(),
        isValid(verifier, vector.kind(), Files.readAllBytes(VECTORS.resolve(vector.file()))));
  }

  static Stream<Arguments> listCasesOfOtherLedgers() {
    return Stream.of("version-1/", "upgrade/")
        .flatMap(
            directory ->
                Stream.of(readVector(directory + "cases.json", Case[].class))
                    .map(vector -> Arguments.of(directory, vector)));
  }

  private static ReceiptVerifier createVerifierFor(String directory) {
    return new ReceiptVerifier(
        NativeSignatureScheme.INSTANCE, readVector(directory + "genesis.json", Genesis.class));
  }

  @ParameterizedTest
  @MethodSource("listCasesOfOtherLedgers")
  void givesTheResultOfEachVectorOfAnotherLedger(String directory, Case vector) throws IOException {
    byte[] proof = Files.readAllBytes(VECTORS.resolve(directory + vector.file()));
    assertEquals(vector.valid(), isValid(createVerifierFor(directory), vector.kind(), proof));
  }

  @Test
  void givesNoVerdictOnALaterRulesVersion() {
    EpochChain chain = readVector("upgrade/later-version.json", EpochChain.class);
    assertThrows(
        UnsupportedRulesException.class,
        () -> createVerifierFor("upgrade/").verifyHead(chain.head(), chain.transitions()));
  }

  @Test
  void givesTheResultOfEachEd25519Vector() {
    for (Ed25519EdgeCases.Case vector : readVector("ed25519.json", Ed25519EdgeCases.Case[].class)) {
      assertEquals(
          vector.valid(),
          NativeSignatureScheme.INSTANCE.verifyEd25519(
              Ed25519PublicKey.fromHex(vector.publicKey()),
              HexFormat.of().parseHex(vector.message()),
              Ed25519Signature.fromHex(vector.signature())),
          vector.description());
    }
  }

  @Test
  void cachesAcceptNoInvalidVector() throws IOException {
    for (boolean isValid : List.of(true, false)) {
      // A verifier that knows epoch 1 rightly accepts transitions that start there.
      for (Case vector :
          listCases()
              .filter(
                  vector ->
                      vector.valid() == isValid && !vector.file().contains("missing-transition"))
              .toList()) {
        assertEquals(
            isValid,
            isValid(verifier, vector.kind(), Files.readAllBytes(VECTORS.resolve(vector.file()))),
            vector.file());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "receipt-at-threshold",
        "receipt-shared-signature",
        "receipt-withdrawn",
        "receipt-later-head",
        "evidence-double-notarize",
        "evidence-conflicting-ballots"
      })
  void refusesAChangeToAnySingleField(String name) {
    String kind = name.substring(0, name.indexOf('-'));
    JsonNode document = readVector("valid/" + name + ".json", JsonNode.class);
    AtomicInteger mutationCount = new AtomicInteger();
    JsonMutations.forEachMutation(
        document,
        description -> {
          assertFalse(isValid(createVerifier(), kind, Json.toBytes(document)), description);
          mutationCount.incrementAndGet();
        });
    assertTrue(mutationCount.get() > 100);
    assertTrue(isValid(verifier, kind, Json.toBytes(document)));
  }

  @Test
  void cachesAcceptNoChangedField() {
    JsonNode document = readVector("valid/receipt-at-threshold.json", JsonNode.class);
    assertTrue(isValid(verifier, "receipt", Json.toBytes(document)));
    JsonMutations.forEachMutation(
        document,
        description ->
            assertFalse(isValid(verifier, "receipt", Json.toBytes(document)), description));
  }

  @Test
  void refusesEveryChangedByteOfABundle() {
    byte[] bundle =
        readVector("valid/receipt-at-threshold.json", LegacyReceipt.class).toBundle().encode();
    verifier.verify(ByteReader.decode(bundle, ReceiptBundle::read));
    for (int offset = 0; offset < bundle.length; offset++) {
      byte[] changed = bundle.clone();
      changed[offset] ^= (byte) (1 << offset % 8);
      RuntimeException failure =
          assertThrows(
              RuntimeException.class,
              () -> verifier.verify(ByteReader.decode(changed, ReceiptBundle::read)),
              "offset " + offset);
      assertTrue(
          failure instanceof VerificationException || failure instanceof DecodingException,
          failure.toString());
    }
  }

  @Test
  void concurrentThreadsCheckEachSharedSignatureOnce() throws Exception {
    AtomicInteger checkCount = new AtomicInteger();
    SignatureScheme countingScheme =
        (SignatureScheme)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SignatureScheme.class},
                (_, method, arguments) -> {
                  checkCount.incrementAndGet();
                  return method.invoke(NativeSignatureScheme.INSTANCE, arguments);
                });
    ReceiptVerifier shared = new ReceiptVerifier(countingScheme, genesis);
    LegacyReceipt receipt = readVector("valid/receipt-at-threshold.json", LegacyReceipt.class);
    int callCount = 32;
    try (ExecutorService threads = Executors.newFixedThreadPool(8)) {
      for (Future<VerifiedReceipt> result :
          threads.invokeAll(
              Collections.<Callable<VerifiedReceipt>>nCopies(
                  callCount, () -> shared.verify(receipt)))) {
        assertEquals(68, result.get().decision().yesWeight());
      }
    }
    // The head and each ballot record once, and the member's signature in each call.
    assertEquals(1 + receipt.ballots().size() + callCount, checkCount.get());
  }

  @Test
  void trustedEpochRefusesEarlierHeadsAndOtherChains() {
    LegacyReceipt laterHead = readVector("valid/receipt-later-head.json", LegacyReceipt.class);
    Epoch epochOne = verifier.verifyTransitions(laterHead.transitions().subList(0, 1));
    ReceiptVerifier trusting = new ReceiptVerifier(NativeSignatureScheme.INSTANCE, epochOne);
    assertEquals(0, trusting.verify(laterHead).entry().epoch());
    String message =
        assertThrows(
                IllegalArgumentException.class,
                () ->
                    trusting.verify(
                        readVector("valid/receipt-unanimous.json", LegacyReceipt.class)))
            .getMessage();
    assertTrue(message.contains("the head rests on the keys of epoch 0"), message);
    Snapshot other = SnapshotChange.applyAll(genesis.snapshot(), 1, List.of());
    assertThrows(
        VerificationException.class,
        () ->
            new ReceiptVerifier(NativeSignatureScheme.INSTANCE, new Epoch(genesis, other))
                .verify(laterHead));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void jsonFormsRoundTrip(long seed) {
    RandomValues values = new RandomValues(new Random(seed));
    for (Object value :
        List.of(
            genesis,
            values.nextSnapshot(),
            values.nextProposal(),
            values.nextWithdrawal(),
            values.nextHead(),
            values.nextEvidence(),
            readVector("valid/receipt-epoch-2.json", LegacyReceipt.class))) {
      assertArrayEquals(
          Json.toBytes(value), Json.toBytes(Json.parse(Json.toBytes(value), value.getClass())));
    }
  }

  private ReceiptVerifier createVerifier() {
    return new ReceiptVerifier(NativeSignatureScheme.INSTANCE, genesis);
  }

  private static boolean isValid(ReceiptVerifier verifier, String kind, byte[] json) {
    try {
      switch (kind) {
        case "receipt" -> verifier.verify(Json.parse(json, LegacyReceipt.class));
        case "evidence" -> {
          EvidenceProof proof = Json.parse(json, EvidenceProof.class);
          assertFalse(verifier.verifyEvidence(proof.evidence(), proof.transitions()).isEmpty());
        }
        default -> {
          EpochChain chain = Json.parse(json, EpochChain.class);
          verifier.verifyHead(chain.head(), chain.transitions());
        }
      }
      return true;
    } catch (VerificationException | JsonFormatException _) {
      return false;
    }
  }

  private static <T> T readVector(String file, Class<T> type) {
    try {
      return Json.readFile(VECTORS.resolve(file), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
