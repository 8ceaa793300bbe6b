package coop.cirrane.node.values;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.client.MemberSigner;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.core.values.ValueAnswer;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueProof;
import coop.cirrane.core.values.ValueQuery;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/**
 * Fills the first node of a devnet with new keys, and reports its peak memory and its proved values
 * over HTTP. The arguments are the devnet's directory, the node's process ID, {@code numbered},
 * {@code random} or {@code clustered}, and the counts of added keys at which to measure.
 */
public final class ValueNodeBenchmark {
  private static final String TYPE = ProposalType.DISPATCH_RULE;
  private static final int KEYS_PER_PROPOSAL = 1_000;
  private static final int CONCURRENT_PROPOSAL_COUNT = 4;
  private static final int READ_COUNT = 2_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private ValueNodeBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    Genesis genesis = Json.readFile(directory.resolve("genesis.json"), Genesis.class);
    JsonNode node = Json.readFile(directory.resolve("nodes.json"), JsonNode.class).get(0);
    URI url = URI.create(node.get("api_url").asText());
    MemberSigner signer =
        MemberSigner.load(
            genesis, directory.resolve("members/" + node.get("member_id").asText() + ".key"));
    ValueWorkload workload =
        new ValueWorkload(
            ValueWorkload.Keys.valueOf(arguments[2].toUpperCase(Locale.ROOT)), System.nanoTime());
    List<KeyChange> samples = new ArrayList<>();
    Deque<CompletableFuture<VerifiedReceipt>> pending = new ArrayDeque<>();
    try (ClientContext context = new ClientContext(genesis);
        CirraneClient client = new CirraneClient(context, List.of(url))) {
      KeyChange quotas =
          new KeyChange(
              ProposalType.CHARTER_CHANGE,
              "quotas",
              "{\"budget_bytes\":68719476736,\"refill_bytes_per_day\":1099511627776}");
      checkPassed(client.propose(signer.signProposal(quotas, TIMEOUT), TIMEOUT));
      var _ = client.getHead(TIMEOUT).join();
      long keyCount = 0;
      for (String targetCount : Arrays.copyOfRange(arguments, 3, arguments.length)) {
        for (; keyCount < Long.parseLong(targetCount); keyCount += KEYS_PER_PROPOSAL) {
          List<KeyChange> changes = new ArrayList<>();
          while (changes.size() < KEYS_PER_PROPOSAL) {
            String key = StandardCharsets.UTF_8.decode(workload.drawWrite().key()).toString();
            changes.add(new KeyChange(TYPE, key, Long.toString(keyCount + changes.size())));
          }
          samples.add(changes.getFirst());
          pending.add(client.propose(signer.signProposal(changes, "", null, TIMEOUT), TIMEOUT));
          if (pending.size() == CONCURRENT_PROPOSAL_COUNT) {
            checkPassed(pending.remove());
          }
        }
        pending.forEach(ValueNodeBenchmark::checkPassed);
        System.out.printf(
            "%s %,d keys: %s; %s%n",
            Instant.now(),
            keyCount,
            measureReads(url, context.getVerifier(), samples),
            Files.readAllLines(Path.of("/proc", arguments[1], "status")).stream()
                .filter(line -> line.startsWith("VmHWM"))
                .findFirst()
                .orElseThrow());
      }
    }
  }

  private static void checkPassed(CompletableFuture<VerifiedReceipt> receipt) {
    checkState(receipt.join().outcome() == Outcome.PASSED, "a proposal did not pass");
  }

  /** Every second key is absent. The time excludes the barrier, and the size the value. */
  private static String measureReads(URI url, ReceiptVerifier verifier, List<KeyChange> samples)
      throws Exception {
    Random random = new Random(samples.size());
    long[] durationsNs = new long[READ_COUNT];
    int maxByteCount = 0;
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (int index = 0; index < READ_COUNT; index++) {
        KeyChange sample = samples.get(random.nextInt(samples.size()));
        ValueKey key = new ValueKey(TYPE, sample.key() + (index % 2 == 0 ? "" : "/absent"));
        URI target =
            url.resolve(
                "/v1/proofs/value?allow_stale=true&known_epoch="
                    + verifier.getLatestEpoch().number()
                    + "&type="
                    + TYPE
                    + "&key="
                    + key.key());
        long startNs = System.nanoTime();
        byte[] body =
            http.send(
                    HttpRequest.newBuilder(target).build(), HttpResponse.BodyHandlers.ofByteArray())
                .body();
        durationsNs[index] = System.nanoTime() - startNs;
        ValueAnswer answer =
            Json.parse(body, ValueProof.class)
                .verify(verifier, new ValueQuery.Value(key, OptionalLong.empty()));
        Optional<String> value =
            ((ValueAnswer.Value) answer).key().flatMap(ValueAnswer.KeyState::latestValue);
        checkState(
            value.equals(index % 2 == 0 ? Optional.of(sample.value()) : Optional.empty()),
            "the value of %s is wrong",
            key);
        maxByteCount = Math.max(maxByteCount, body.length - value.orElse("").length());
      }
    }
    Arrays.sort(durationsNs);
    return "median %.2f ms, p99 %.2f ms, at most %d B"
        .formatted(
            durationsNs[READ_COUNT / 2] / 1e6,
            durationsNs[READ_COUNT * 99 / 100] / 1e6,
            maxByteCount);
  }
}
