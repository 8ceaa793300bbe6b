package coop.cirrane.node.api;

import com.google.common.collect.Lists;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.Ed25519PrivateKey;
import coop.cirrane.node.CirraneNode;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.config.NodeInitializer;
import coop.cirrane.node.config.PolicyConfig;
import coop.cirrane.node.config.SecretFiles;
import coop.cirrane.node.config.SigningKeys;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Five nodes in this process, with weights 30, 25, 20, 15 and 10, and one member each. A key that
 * starts with "no" is rejected, and one that starts with "open" gets a ballot of node-1 only.
 */
public final class ApiCluster implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofSeconds(90);

  private static final int[] WEIGHTS = {30, 25, 20, 15, 10};
  private static final String POLICY =
      """
      version: 2
      rules:
        - {when: 'key.startsWith("no") && proposal_type == "dispatch_rule"', vote: 'no'}
        - {when: 'key.startsWith("open")', vote: OPEN_VOTE}
      default: 'yes'
      """;

  private final Path directory;
  private final Resources resources = new Resources();
  private final List<MemberKey> memberKeys = new ArrayList<>();
  private final List<NodeConfig> configs = new ArrayList<>();
  private final Map<Integer, CirraneNode> nodesByIndex = new HashMap<>();
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final AtomicLong nextNonce = new AtomicLong();
  private final AtomicLongArray clockOffsetsMs = new AtomicLongArray(WEIGHTS.length);
  private final Genesis genesis;

  public ApiCluster(Path directory) throws IOException {
    this.directory = directory;
    List<NodeInfo> nodes = new ArrayList<>();
    for (int index = 0; index < WEIGHTS.length; index++) {
      String nodeId = "node-" + index;
      MemberKey memberKey = MemberKey.generate("member-" + index);
      memberKey.write(getMemberKeyFile(index));
      memberKeys.add(memberKey);
      Path configDirectory = directory.resolve(nodeId);
      Path dataDirectory = directory.resolve("data-" + index);
      String peerAddress = TestSupport.reserveAddress(resources);
      nodes.add(
          NodeInitializer.initialize(
              configDirectory,
              dataDirectory,
              new NodeInitializer.Request(
                  nodeId, memberKey.memberId(), WEIGHTS[index], "region", peerAddress)));
      Path policyFile =
          Files.writeString(
              configDirectory.resolve("policy.yaml"),
              POLICY.replace("OPEN_VOTE", index == 1 ? "yes" : "manual"));
      Path configFile = configDirectory.resolve(NodeConfig.FILE_NAME);
      NodeConfig.createDefault(
              nodeId,
              getGenesisFile(),
              dataDirectory,
              peerAddress,
              TestSupport.reserveAddress(resources))
          .withPolicy(new PolicyConfig(policyFile))
          .write(configFile);
      configs.add(NodeConfig.read(configFile));
    }
    genesis =
        new Genesis(
            "test",
            0,
            ProposalType.DEFAULTS,
            new Snapshot(0, Lists.transform(memberKeys, MemberKey::toMemberInfo), nodes));
    Json.writeFile(getGenesisFile(), genesis);
    startNodes(IntStream.range(0, WEIGHTS.length).toArray());
  }

  public void launchNodes(int... indexes) throws IOException {
    for (int index : indexes) {
      nodesByIndex.put(
          index,
          CirraneNode.start(
              configs.get(index), () -> Instant.now().plusMillis(clockOffsetsMs.get(index))));
    }
  }

  /** Returns when all of them are ready. */
  public void startNodes(int... indexes) throws IOException {
    launchNodes(indexes);
    for (int index : indexes) {
      TestSupport.waitUntil(
          "node " + index + " is ready", () -> get(index, "/v1/ready").statusCode() == 200);
    }
  }

  public void setClockOffset(int index, Duration offset) {
    clockOffsetsMs.set(index, offset.toMillis());
  }

  public void stopNode(int index) {
    nodesByIndex.remove(index).close();
  }

  public CirraneNode getNode(int index) {
    return nodesByIndex.get(index);
  }

  public Genesis getGenesis() {
    return genesis;
  }

  public Path getGenesisFile() {
    return directory.resolve("genesis.json");
  }

  public Path getMemberKeyFile(int index) {
    return directory.resolve("member-" + index + ".key");
  }

  public MemberKey getMemberKey(int index) {
    return memberKeys.get(index);
  }

  public URI getUrl(int index) {
    return URI.create("http://" + configs.get(index).api().listenAddress());
  }

  public String readOperatorToken(int index) throws IOException {
    return SecretFiles.read(configs.get(index).api().operatorTokenFile()).strip();
  }

  /** Returns a client with a new verifier, which is closed with the cluster. */
  public CirraneClient createClient(URI... urls) {
    return resources.add(
        new CirraneClient(resources.add(new ClientContext(genesis)), List.of(urls)));
  }

  /** Returns a dispatch rule of member 0. */
  public SignedProposal createProposal(String key, String value) {
    return createProposal(getMemberKey(0), ProposalType.DISPATCH_RULE, key, value, 600_000);
  }

  public SignedProposal createProposal(
      MemberKey member, String type, String key, String value, long deadlineIntervalMs) {
    Proposal proposal =
        new Proposal(
            member.memberId(),
            member.toPrivateKey().getPublicKey(),
            type,
            key,
            value,
            System.currentTimeMillis() + deadlineIntervalMs,
            Proposal.ANY_VERSION,
            nextNonce.incrementAndGet());
    return SignedProposal.sign(genesis.ledgerId(), proposal, member.toPrivateKey());
  }

  /**
   * Returns the receipt of a proposal whose deadline has passed since its decision. A stall can
   * keep a short-lived proposal from opening, so each further attempt has twice the lifetime.
   */
  public VerifiedReceipt decideAndAwaitDeadline(int memberIndex, String key) {
    CirraneClient client = createClient(getUrl(0));
    for (long lifetimeMs = 5_000; ; lifetimeMs *= 2) {
      SignedProposal proposal =
          createProposal(
              getMemberKey(memberIndex), ProposalType.DISPATCH_RULE, key, "1", lifetimeMs);
      try {
        VerifiedReceipt receipt = client.propose(proposal, TIMEOUT).join();
        TestSupport.waitUntil(
            "the deadline has passed",
            () -> System.currentTimeMillis() > proposal.proposal().deadlineMs());
        return receipt;
      } catch (CompletionException e) {
        if (2 * lifetimeMs > TIMEOUT.toMillis()
            || !(e.getCause() instanceof ApiException cause)
            || cause.getError().code() != ErrorCode.DEADLINE_PASSED) {
          throw e;
        }
      }
    }
  }

  /** Returns two conflicting proposals for a far view, signed with the keys of node-4. */
  public Evidence createEvidence() throws IOException {
    Ed25519PrivateKey key = SigningKeys.read(configs.get(4).signingKeyFile()).toEd25519Key();
    List<SignedClaim> claims = new ArrayList<>();
    for (int blockNumber = 1; blockNumber <= 2; blockNumber++) {
      Statement statement =
          new Statement(VoteKind.PROPOSE, 1L << 40, new Digest(blockNumber, 0, 0, 0));
      claims.add(
          new SignedClaim.OfVote(
              statement,
              new Attestation.Single(
                  4, key.sign(statement.toSignedBytes(Epoch.createFirst(genesis).id())))));
    }
    return Evidence.create(0, claims.getFirst(), claims.getLast());
  }

  /** Signs one choice of node-4 past its signer, for epoch 0. */
  public EpochRecord signRecord(Anchor anchor, long number, Choice choice) throws IOException {
    return new EpochRecord(
        0,
        RangeRecord.sign(
            genesis.ledgerId(),
            anchor,
            RangeChoices.of(Map.of(number, choice)),
            4,
            SigningKeys.read(configs.get(4).signingKeyFile()).toEd25519Key()));
  }

  public HttpRequest.Builder startRequest(int index, String target) {
    return HttpRequest.newBuilder(getUrl(index).resolve(target)).timeout(TIMEOUT);
  }

  public HttpResponse<String> get(int index, String target) {
    return send(startRequest(index, target));
  }

  /** A {@code body} that is not a string is sent as JSON. */
  public HttpResponse<String> post(int index, String target, Object body) {
    return send(
        startRequest(index, target)
            .POST(
                body instanceof String text
                    ? HttpRequest.BodyPublishers.ofString(text)
                    : HttpRequest.BodyPublishers.ofByteArray(Json.toBytes(body))));
  }

  public HttpResponse<String> send(HttpRequest.Builder request) {
    return send(request, HttpResponse.BodyHandlers.ofString());
  }

  public <T> HttpResponse<T> send(
      HttpRequest.Builder request, HttpResponse.BodyHandler<T> handler) {
    return httpClient.sendAsync(request.build(), handler).join();
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
    nodesByIndex.values().forEach(CirraneNode::close);
    resources.close();
  }
}
