package coop.cirrane.cli.member;

import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.Output;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.node.config.MemberKey;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Signs and submits proposals. */
@Command(name = "propose", description = "Sign and submit a proposal, and wait for its outcome.")
public final class ProposeCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;

  @Option(names = "--member-key", required = true)
  private Path memberKeyFile;

  @Option(names = "--type", required = true)
  private String type;

  @Option(names = "--key", required = true)
  private String key;

  @Option(names = "--value", required = true)
  private String value;

  @Option(names = "--deadline", defaultValue = "1h")
  private Duration deadline;

  @Option(names = "--expected-version", defaultValue = "-1")
  private long expectedVersion;

  @Option(names = "--receipt")
  private @Nullable Path receiptFile;

  @Option(names = "--no-wait")
  private boolean isNoWait;

  @Override
  public Integer call() throws IOException {
    Outcomes.checkWritable("--receipt", receiptFile);
    MemberKey memberKey = MemberKey.read(memberKeyFile);
    try (ClientSession session = new ClientSession(connection)) {
      Proposal proposal =
          new ProposalDraft(type, key, value, deadline, expectedVersion)
              .toProposal(session.getGenesis(), memberKey, System.currentTimeMillis());
      SignedProposal signed =
          SignedProposal.sign(session.getGenesis().ledgerId(), proposal, memberKey.toPrivateKey());
      if (isNoWait) {
        return Outcomes.printReceived(
            output, session.call((client, timeout) -> client.submit(signed, timeout)));
      }
      VerifiedReceipt receipt = session.call((client, timeout) -> client.propose(signed, timeout));
      Outcomes.saveReceipt(session, receipt, receiptFile);
      return Outcomes.printOutcome(output, receipt, Outcome.PASSED);
    }
  }
}
