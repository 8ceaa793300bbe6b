package coop.cirrane.testbed.devnet;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.TemporaryDirectory;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.testbed.votes.VotePattern;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description =
        "Starts a small network, passes one proposal, rejects another, verifies both receipts offline, and stops.")
final class DemoCommand implements Callable<Integer> {
  private static final ImmutableList<Integer> WEIGHTS = ImmutableList.of(300, 250, 200, 150, 100);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Mixin private Output output;

  @Option(
      names = "--dir",
      paramLabel = "DIRECTORY",
      description = "Keep the network and the receipts here (default: a temporary directory).")
  private @Nullable Path keptDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    Devnet devnet =
        new Devnet(
            keptDirectory != null ? keptDirectory : Files.createTempDirectory("cirrane-demo-"));
    Path passedFile = devnet.getDirectory().resolve("passed.json");
    Path rejectedFile = devnet.getDirectory().resolve("rejected.json");
    try (PortReservation ports = PortReservation.reserveEphemeral(WEIGHTS.size())) {
      new NetworkCreator(devnet, null, ports::getPort, null, new NodeOverrides())
          .createNetwork(WeightTable.createFromWeights(WEIGHTS));
      decideProposals(devnet, passedFile, rejectedFile);
    }

    output.printProgress("Verifying both receipts offline, with only the genesis file");
    ReceiptVerifier verifier =
        new ReceiptVerifier(NativeSignatureScheme.INSTANCE, devnet.readGenesis());
    VerifiedReceipt first = verifier.verify(Json.readFile(passedFile, Receipt.class));
    VerifiedReceipt second = verifier.verify(Json.readFile(rejectedFile, Receipt.class));
    output.printResult(
        Output.createObject()
            .<ObjectNode>set("first", describeReceipt(first))
            .set("second", describeReceipt(second)));
    if (keptDirectory == null) {
      MoreFiles.deleteRecursively(devnet.getDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return first.outcome() == Outcome.PASSED && second.outcome() == Outcome.REJECTED
        ? ExitCode.SUCCESS
        : ExitCode.NEGATIVE_RESULT;
  }

  /** Starts the nodes, saves the receipts of two proposals, and stops the nodes. */
  private void decideProposals(Devnet devnet, Path passedFile, Path rejectedFile)
      throws IOException, InterruptedException, TimeoutException {
    List<DevnetNode> nodes = devnet.readNodes();
    Supervisor supervisor = new Supervisor(devnet, new StateDirectory(devnet.getDirectory()));
    Thread shutdownHook = new Thread(() -> abortDemo(devnet, supervisor, nodes));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try (NodeProber prober = new NodeProber(devnet.readGenesis())) {
      output.printProgress(
          "Starting " + nodes.size() + " node processes with the weights " + WEIGHTS);
      for (DevnetNode node : nodes) {
        supervisor.startNode(node, new NodeOverrides(), OptionalInt.empty());
      }
      prober.awaitNodes(nodes, true, TIMEOUT, supervisor);
      submitProposal(
          devnet,
          nodes.getFirst(),
          ProposalType.DISPATCH_RULE,
          "north/reserve",
          "{\"mw\":40}",
          passedFile);
      submitProposal(
          devnet,
          nodes.getLast(),
          ProposalType.TARIFF_PARAMETER,
          VotePattern.REJECT.getKeyPrefix() + "peak-price",
          "{\"price\":900}",
          rejectedFile);
    } finally {
      output.printProgress("Stopping the nodes");
      supervisor.signalNodes(NodeProcess.Signal.TERM, nodes);
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
  }

  private void submitProposal(
      Devnet devnet, DevnetNode node, String type, String key, String value, Path receiptFile)
      throws IOException {
    output.printProgress("%s proposes %s %s = %s".formatted(node.memberId(), type, key, value));
    Genesis genesis = devnet.readGenesis();
    MemberKey memberKey = MemberKey.read(devnet.getMemberKeyFile(node.memberId()));
    Proposal proposal =
        new Proposal(
            node.memberId(),
            memberKey.toMemberInfo().key(),
            type,
            key,
            value,
            System.currentTimeMillis() + TIMEOUT.toMillis(),
            Proposal.ANY_VERSION,
            0);
    try (ClientContext context = new ClientContext(genesis);
        CirraneClient client = new CirraneClient(context, List.of(node.apiUrl()))) {
      VerifiedReceipt receipt =
          client
              .propose(
                  SignedProposal.sign(genesis.ledgerId(), proposal, memberKey.toPrivateKey()),
                  TIMEOUT)
              .join();
      Json.writeFile(receiptFile, receipt.toReceipt());
    }
  }

  private static ObjectNode describeReceipt(VerifiedReceipt receipt) {
    Proposal proposal = receipt.proposal().proposal();
    ObjectNode summary = Json.MAPPER.valueToTree(receipt.toSummary());
    return Output.createObject()
        .put("valid", true)
        .put("type", proposal.type())
        .put("key", proposal.key())
        .setAll(summary.remove(List.of("reason", "key_version", "abstain_weight")));
  }

  private void abortDemo(Devnet devnet, Supervisor supervisor, List<DevnetNode> nodes) {
    try {
      supervisor.signalNodes(NodeProcess.Signal.KILL, nodes);
      if (keptDirectory == null) {
        TemporaryDirectory.deleteAtomically(devnet.getDirectory());
      }
    } catch (IOException | InterruptedException e) {
      output.printProgress("cirrane: stopping the nodes failed: " + e);
    }
  }
}
