package coop.cirrane.cli.member;

import com.google.common.collect.Lists;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.proof.TrustOptions;
import coop.cirrane.cli.table.Row;
import coop.cirrane.cli.weights.DominanceOptions;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.node.config.MemberKey;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Signs and submits proposals. */
@Command(
    name = "propose",
    description = "Sign and submit a proposal or a file of them, and wait for the outcome.")
public final class ProposeCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;
  @Mixin private TrustOptions trust;
  @Mixin private ProposalOptions proposalOptions;
  @Mixin private SubmitOptions submitOptions;
  @Mixin private DominanceOptions dominance;

  @Option(
      names = "--dry-run",
      description = "Check the proposal and show its effect. Nothing is signed or submitted.")
  private boolean isDryRun;

  @Override
  public Integer call() throws IOException, InterruptedException {
    MemberKey memberKey = proposalOptions.readMemberKey();
    try (ClientSession session = trust.openSession(connection)) {
      if (!isDryRun) {
        session.getClient().connect(); // The handshake overlaps with the signing.
      }
      ProposalFactory factory =
          new ProposalFactory(memberKey, session.getGenesis(), List.of(), session);
      List<Row<Proposal>> rows = proposalOptions.createProposals(factory, output);
      GovernanceOrder.checkIndependence(rows, () -> session.getCurrentEpoch().snapshot());
      boolean isOneProposal = !proposalOptions.hasFile() || proposalOptions.isAtomic();
      if (isDryRun) {
        submitOptions.startOrderCheck(session, Lists.transform(rows, Row::value), output).run();
        DryRun dryRun = new DryRun(session, dominance, output);
        return isOneProposal ? dryRun.checkOne(rows.getFirst().value()) : dryRun.checkAll(rows);
      }
      RulesVersionCheck.findProblem(
              session, rows.stream().flatMap(row -> row.value().changes().stream()).toList())
          .ifPresent(problem -> output.printProgress("warning: " + problem));
      List<Row<SignedProposal>> signed = factory.signAll(rows);
      return !isOneProposal || (proposalOptions.hasFile() && submitOptions.hasReceiptDirectory())
          ? submitOptions.submitAll(session, signed, output)
          : submitOptions.submitOne(session, signed.getFirst().value(), output);
    }
  }
}
