package coop.cirrane.cli.ceremony;

import static coop.cirrane.cli.ceremony.CeremonyFixture.runCommand;
import static coop.cirrane.node.TestSupport.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.ledger.voter.Voter;
import coop.cirrane.node.CirraneNode;
import coop.cirrane.node.NodeHost;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.config.PolicyConfig;
import coop.cirrane.node.config.SignerConfig;
import coop.cirrane.node.config.SigningKeys;
import coop.cirrane.node.runtime.ForkReport;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.node.signer.SignerServer;
import coop.cirrane.node.storage.LedgerStorage;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The procedures of docs/operators/operations.md on four real nodes, one with a separate signer.
 * The weights are equal, so a membership change passes only if every node votes.
 */
class OperatorWorkflowTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int SIGNER_NODE_INDEX = 3;

  @TempDir Path directory;
  private final Resources resources = new Resources();
  private final Map<Integer, CirraneNode> nodes = new HashMap<>();
  private CeremonyFixture fixture;
  private Genesis genesis;
  private SignerServer signer;
  private CirraneClient client;
  private long nonce;

  @BeforeEach
  void startNetwork() throws IOException {
    fixture = new CeremonyFixture(directory, resources);
    List<Path> descriptors =
        List.of(
            fixture.createMember(0, 10),
            fixture.createMember(1, 10),
            fixture.createMember(2, 10),
            fixture.createMember(
                SIGNER_NODE_INDEX, 10, "--signer", TestSupport.reserveAddress(resources)));
    runCommand(0, "ceremony", "assemble", "--output", fixture.genesisFile, descriptors);
    genesis = Json.readFile(fixture.genesisFile, Genesis.class);
    startSigner();
    for (int index = 0; index < 4; index++) {
      startNode(index);
    }
    client =
        resources.add(
            new CirraneClient(
                resources.add(new ClientContext(genesis)),
                List.of(URI.create("http://" + readConfig(0).api().listenAddress()))));
    nodes.keySet().forEach(this::waitUntilReady);
  }

  @AfterEach
  void stopNetwork() {
    resources.close();
  }

  private void startSigner() throws IOException {
    signer =
        resources.add(
            new SignerServer(
                SignerConfig.read(
                    fixture.getNodeDirectory(SIGNER_NODE_INDEX).resolve("signer/signer.json"))));
  }

  private NodeConfig readConfig(int index) throws IOException {
    Path policyFile = fixture.getNodeDirectory(index).resolve("approve.yaml");
    if (Files.notExists(policyFile)) {
      Files.writeString(policyFile, "version: 2\ndefault: yes\n");
    }
    return NodeConfig.read(fixture.getNodeDirectory(index).resolve(NodeConfig.FILE_NAME))
        .withPolicy(new PolicyConfig(policyFile));
  }

  private void startNode(int index) throws IOException {
    nodes.put(index, resources.add(CirraneNode.start(readConfig(index))));
  }

  private void waitForStatus(int index, Predicate<ReplicaStatus> condition) {
    waitUntil(
        "node " + index + " has the expected status",
        () -> {
          CompletableFuture<ReplicaStatus> status = new CompletableFuture<>();
          nodes.get(index).runOnReplica(replica -> status.complete(replica.getStatus()));
          return condition.test(status.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join());
        });
  }

  private void waitUntilReady(int index) {
    waitForStatus(index, status -> status.phase() == ReplicaStatus.Phase.READY);
  }

  private VerifiedReceipt passProposal(String type, String key, String value) throws IOException {
    MemberKey memberKey = MemberKey.read(fixture.getMemberKeyFile(0));
    Proposal proposal =
        new Proposal(
            "m0",
            memberKey.toMemberInfo().key(),
            type,
            key,
            value,
            System.currentTimeMillis() + TIMEOUT.toMillis(),
            Proposal.ANY_VERSION,
            nonce++);
    VerifiedReceipt receipt =
        client
            .propose(
                SignedProposal.sign(genesis.ledgerId(), proposal, memberKey.toPrivateKey()),
                TIMEOUT)
            .join();
    assertEquals(Outcome.PASSED, receipt.outcome(), receipt.decision().toString());
    return receipt;
  }

  /** Passes what a membership command prints, and waits for the epoch in which it takes effect. */
  private void changeMembership(Object... arguments) throws IOException {
    JsonNode change = runCommand(0, "membership", List.of(arguments));
    long epoch =
        passProposal(
                change.get("type").asText(),
                change.get("key").asText(),
                change.get("value").toString())
            .entry()
            .epoch();
    waitForStatus(0, status -> status.epoch() > epoch);
  }

  private void rotateKeys(int index) throws IOException {
    installNewKeys(index);
    startNode(index);
    waitUntilReady(index);
  }

  /** Leaves the node stopped. */
  private void installNewKeys(int index) throws IOException {
    Path newKeys = directory.resolve("new-keys-" + index);
    changeMembership("rotate-keys", "n" + index, "--old-keys", "trusted", "--output-dir", newKeys);
    waitForStatus(index, status -> status.phase() == ReplicaStatus.Phase.OBSERVING);
    nodes.get(index).close();
    for (String name : List.of(NodeConfig.SIGNING_KEY_FILE_NAME, NodeConfig.TLS_KEY_FILE_NAME)) {
      Files.move(
          newKeys.resolve(name),
          fixture.getNodeDirectory(index).resolve(name),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private Choice getRecordedChoice(int nodeIndex, long number) {
    CompletableFuture<Choice> choice = new CompletableFuture<>();
    nodes
        .get(0)
        .runOnReplica(
            _ -> {
              PageView page =
                  ((EngineState) nodes.get(0).getLedger().getFinalizedState())
                      .findPage(number)
                      .orElseThrow();
              choice.complete(
                  page.getRecordedChoice(nodeIndex, (int) (number - page.layout().firstNumber())));
            });
    return choice.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
  }

  @Test
  void aRotationOfTrustedKeysRestoresTheBallotsOfALostDisk() throws IOException {
    installNewKeys(1);
    waitForStatus(0, status -> status.epoch() == 1);
    assertEquals(Choice.BLANK, getRecordedChoice(1, 0), "the ballot on the rotation itself");
    LedgerStorage.deleteDirectory(readConfig(1).dataDirectory());
    Files.writeString(
        fixture.getNodeDirectory(1).resolve("approve.yaml"), "version: 2\ndefault: no\n");
    startNode(1);
    waitUntil("node 1 votes again", () -> getRecordedChoice(1, 0) != Choice.BLANK);
    assertEquals(Choice.YES, getRecordedChoice(1, 0));
  }

  @Test
  void fetchesTheChainFromANodeWhoseNewKeyItDoesNotKnowYet() throws IOException {
    rotateKeys(1);
    nodes.get(0).close();
    nodes.get(2).close();
    nodes.get(SIGNER_NODE_INDEX).close();
    LedgerStorage.deleteDirectory(readConfig(2).dataDirectory());
    startNode(2);

    waitForStatus(2, status -> status.epoch() == 1);
    waitUntil(
        "the nodes connect with their current keys",
        () -> nodes.get(2).getTransport().getConnectedPeerCount() == 1);
  }

  @Test
  void rotatesKeysChangesAddressAndAddsMemberWithNode() throws IOException {
    rotateKeys(1);

    String newAddress = TestSupport.reserveAddress(resources);
    changeMembership("change-address", "n2", newAddress);
    nodes.get(2).close();
    Path configFile = fixture.getNodeDirectory(2).resolve(NodeConfig.FILE_NAME);
    Files.writeString(
        configFile,
        Files.readString(configFile).replace(readConfig(2).peerListenAddress(), newAddress));
    startNode(2);
    waitUntilReady(2);

    changeMembership("add-member", fixture.createMember(4, 12, "--bootstrap", newAddress));
    changeMembership("add-node", fixture.getNodeDirectory(4));
    startNode(4);
    waitUntilReady(4);
    // The four earlier nodes hold 40 of 52, so this 80% change needs the new node's ballot.
    changeMembership("remove-node", "n1");
    waitForStatus(1, status -> status.phase() == ReplicaStatus.Phase.OBSERVING);
    assertEquals(
        42, passProposal(ProposalType.TARIFF_PARAMETER, "price", "1").snapshot().totalWeight());
  }

  private Voter getSignerVoter() {
    CompletableFuture<Voter> voter = new CompletableFuture<>();
    CirraneNode node = nodes.get(0);
    node.runOnReplica(
        _ ->
            voter.complete(
                ((EngineState) node.getLedger().getFinalizedState())
                    .voters()
                    .getVoter(SIGNER_NODE_INDEX)));
    return voter.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
  }

  /** Each weight change needs the ballot of the node with the separate signer. */
  @Test
  void eachStartOfTheSignerLeadsToANewFence() throws IOException {
    passProposal(ProposalType.WEIGHT_CHANGE, "n1", "11");
    for (String weight : List.of("10", "11")) {
      long fenceHeight = getSignerVoter().fenceHeight();
      signer.close();
      startSigner();
      passProposal(ProposalType.WEIGHT_CHANGE, "n1", weight);
      assertTrue(getSignerVoter().fenceHeight() > fenceHeight);
    }
    assertFalse(nodes.get(SIGNER_NODE_INDEX).getTermination().isDone());
  }

  @Test
  void survivesRollingRestartLostDiskAndLostSigner() throws IOException {
    passProposal(ProposalType.DISPATCH_RULE, "first", "1");
    signer.close();
    passProposal(ProposalType.DISPATCH_RULE, "without-signer", "1");
    startSigner();
    // A weight change needs the ballot of the node whose signer has restarted.
    passProposal(ProposalType.WEIGHT_CHANGE, "n1", "11");
    for (int index = 3; index >= 0; index--) {
      nodes.get(index).close();
      if (index == 1) {
        MoreFiles.deleteRecursively(
            readConfig(index).dataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
      }
      startNode(index);
      waitUntilReady(index);
      passProposal(ProposalType.WEIGHT_CHANGE, "n0", String.valueOf(10 + index % 2));
    }
    String metrics = nodes.get(0).getMeterRegistry().scrape();
    String alerts =
        Files.readString(Path.of(System.getProperty("cirrane.root"), "packaging", "alerts.yml"));
    Pattern.compile("\\b(cirrane|disk|jvm)_\\w+")
        .matcher(alerts)
        .results()
        .forEach(
            name ->
                assertTrue(metrics.matches("(?s).*\n" + name.group() + "[ {].*"), name.group()));
  }

  /** Signs with three of the four keys, which is far beyond the fault bound. */
  private Certificate createFinalization(long blockNumber) throws IOException {
    Statement statement = new Statement(VoteKind.FINALIZE, 1_000, new Digest(blockNumber, 0, 0, 1));
    List<BlsSignature> signatures = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      signatures.add(
          SigningKeys.read(readConfig(index).signingKeyFile())
              .toBlsKey()
              .sign(statement.toSignedBytes(Epoch.createFirst(genesis).id())));
    }
    return new Certificate(
        statement,
        NodeSet.of(4, IntStream.range(0, 3)),
        NativeSignatureScheme.INSTANCE.aggregate(signatures).orElseThrow());
  }

  @Test
  void keepsConflictingFinalizationsAndRefusesToRestart() throws IOException {
    Message conflict =
        new Message.Certificates(0, List.of(createFinalization(1), createFinalization(2)));
    waitUntil(
        "the node stops",
        () -> {
          nodes.get(0).getTransport().send(List.of("n1"), NodeHost.CONSENSUS_CHANNEL, conflict);
          return nodes.get(1).getTermination().isCompletedExceptionally();
        });
    nodes.get(1).close();
    ForkReport report =
        Json.readFile(readConfig(1).dataDirectory().resolve("fork.json"), ForkReport.class);
    assertEquals(List.of("n0", "n1", "n2"), report.second().signerIds());
    assertNotEquals(report.first().blockHash(), report.second().blockHash());
    assertNotNull(report.evidence());
    assertTrue(
        assertThrows(IllegalArgumentException.class, () -> startNode(1))
            .getMessage()
            .contains("conflicting finalizations"));
  }

  @Test
  void stopsOnUncaughtExceptionAndRefusesAnotherLedger() throws IOException {
    CirraneNode node = nodes.get(1);
    assertTrue(assertThrows(IOException.class, () -> startNode(1)).getMessage().contains("in use"));
    node.runOnReplica(
        _ -> {
          throw new IllegalStateException("planted failure");
        });
    waitUntil("the node stops", node.getTermination()::isCompletedExceptionally);
    node.close();
    Json.writeFile(
        fixture.genesisFile, new Genesis("other", 0, genesis.types(), genesis.snapshot()));
    assertTrue(
        assertThrows(IllegalArgumentException.class, () -> startNode(1))
            .getMessage()
            .contains(genesis.ledgerId().toHex()));
  }
}
