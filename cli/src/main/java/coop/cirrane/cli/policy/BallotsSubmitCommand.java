package coop.cirrane.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.proof.ProofFiles;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.board.InstructionResults;
import coop.cirrane.core.board.InstructionResults.Status;
import coop.cirrane.core.board.VoteInstruction;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import coop.cirrane.crypto.NativeSignatureScheme;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "submit",
    description =
        "Send officers' instructions to one node of their member, and wait until the ledger holds that choice of all its nodes.",
    footer =
        "%nExits with 0 only then, with 1 if too few officers agree, and with 3 if a node's ballot is still missing at the timeout. It is safe to repeat.")
final class BallotsSubmitCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "The files of `ballots sign`.")
  private List<Path> files;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<VoteInstruction> instructions = readInstructions(connection.readGenesis());
    Map<Digest, List<VoteInstruction>> instructionsById =
        instructions.stream()
            .collect(
                Collectors.groupingBy(
                    VoteInstruction::proposalId, LinkedHashMap::new, Collectors.toList()));
    instructionsById.values().forEach(BallotsSubmitCommand::checkAgreement);
    ObjectNode report = Output.createObject().put("member_id", instructions.getFirst().memberId());
    int exitCode = ExitCode.SUCCESS;
    try (ClientSession session = new ClientSession(connection)) {
      Map<Digest, InstructionResults.Item> itemsById = new HashMap<>();
      List<List<VoteInstruction>> parts = partitionByProposal(instructionsById.values());
      // A request is atomic, but its ballots are irrevocable when a later one is refused.
      for (List<VoteInstruction> part : parts.subList(1, parts.size())) {
        var _ = session.call((client, timeout) -> client.checkInstructions(part, timeout));
      }
      for (List<VoteInstruction> part : parts) {
        try {
          session
              .call((client, timeout) -> client.submitInstructions(part, timeout))
              .results()
              .forEach(item -> itemsById.put(item.proposalId(), item));
        } catch (ApiException e) {
          if (itemsById.isEmpty()) {
            throw e;
          }
          output.printProgress(
              "cirrane: the instructions on the first %d of %d proposals are stored, and then: %s"
                  .formatted(itemsById.size(), instructionsById.size(), e.getMessage()));
          exitCode = ExitCode.UNAVAILABLE;
          break;
        }
      }
      for (List<VoteInstruction> signed : instructionsById.values()) {
        InstructionResults.Item item = itemsById.get(signed.getFirst().proposalId());
        if (item == null) {
          report
              .withArrayProperty("unconfirmed_proposal_ids")
              .add(signed.getFirst().proposalId().toHex());
        } else {
          ObjectNode row = report.withArrayProperty("results").addObject();
          exitCode = Math.max(exitCode, awaitBallots(session, signed.getFirst(), item, row));
        }
      }
    }
    output.printResult(
        report
            .put("proved", false)
            .put("unproved", "each status and message, and which signed ballots the chain holds"));
    return exitCode;
  }

  /** Returns the requests. The instructions on one proposal share one, and so one result. */
  private static List<List<VoteInstruction>> partitionByProposal(
      Collection<List<VoteInstruction>> groups) {
    List<List<VoteInstruction>> parts = new ArrayList<>();
    for (List<VoteInstruction> group : groups) {
      if (parts.isEmpty()
          || parts.getLast().size() + group.size() > BallotsSignCommand.MAX_INSTRUCTION_COUNT) {
        parts.add(new ArrayList<>());
      }
      parts.getLast().addAll(group);
    }
    return parts;
  }

  private List<VoteInstruction> readInstructions(Genesis genesis) throws IOException {
    List<VoteInstruction> instructions = new ArrayList<>();
    for (Path file : files) {
      instructions.addAll(ProofFiles.read(file, VoteInstruction.Document.class).instructions());
    }
    String memberId = instructions.getFirst().memberId();
    instructions.forEach(
        each -> each.verify(NativeSignatureScheme.INSTANCE, genesis.ledgerId(), memberId));
    return instructions;
  }

  private static void checkAgreement(List<VoteInstruction> instructions) {
    VoteInstruction first = instructions.getFirst();
    Set<String> officerIds = new HashSet<>();
    for (VoteInstruction each : instructions) {
      checkArgument(
          each.choice() == first.choice(),
          "the choices on proposal %s differ: %s signed %s, and %s signed %s; nothing was submitted",
          first.proposalId(),
          first.officerId(),
          Json.toName(first.choice()),
          each.officerId(),
          Json.toName(each.choice()));
      checkArgument(
          officerIds.add(each.officerId()),
          "the files repeat the instruction of officer %s on proposal %s, which counts once; nothing was submitted",
          each.officerId(),
          first.proposalId());
    }
  }

  /** Fills {@code row}, and returns the exit code for one proposal. */
  private int awaitBallots(
      ClientSession session,
      VoteInstruction instruction,
      InstructionResults.Item item,
      ObjectNode row)
      throws InterruptedException {
    row.put("proposal_id", item.proposalId().toHex())
        .put("choice", Json.toName(instruction.choice()))
        .put("status", Json.toName(item.status()));
    String prefix = "cirrane: proposal " + item.proposalId() + ": ";
    if (item.choice() != instruction.choice() || item.status() == Status.NOT_CAST) {
      row.put("message", item.message());
      output.printProgress(prefix + item.message());
      return ExitCode.NEGATIVE_RESULT;
    }
    MemberBallots ballots = fetchBallots(session, instruction);
    while (!ballots.missingNodeIds().isEmpty()
        && session.getRemainingTime().compareTo(POLL_INTERVAL) > 0) {
      Thread.sleep(POLL_INTERVAL);
      ballots = fetchBallots(session, instruction);
    }
    row.put("message", item.message()).setAll(Json.MAPPER.<ObjectNode>valueToTree(ballots));
    if (!ballots.differingNodeIds().isEmpty()) {
      output.printProgress(
          prefix + "the ledger holds another choice of " + ballots.differingNodeIds());
      return ExitCode.NEGATIVE_RESULT;
    }
    if (!ballots.missingNodeIds().isEmpty()) {
      output.printProgress(
          prefix
              + "the ledger holds no ballot of "
              + ballots.missingNodeIds()
              + " yet; a node that is down casts it when it returns before the deadline, if its policy lists these officers");
      return ExitCode.UNAVAILABLE;
    }
    if (ballots.recordedNodeCount() == 0) {
      output.printProgress(prefix + "its tally has no node of member " + instruction.memberId());
      return ExitCode.NEGATIVE_RESULT;
    }
    return ExitCode.SUCCESS;
  }

  /** The member's ballots in a verified tally, compared with the instructed choice. */
  record MemberBallots(
      int recordedNodeCount, List<String> missingNodeIds, List<String> differingNodeIds) {}

  /** Has a timeout of its own, so that a missing ballot is reported as such. */
  private static MemberBallots fetchBallots(ClientSession session, VoteInstruction instruction) {
    Tally tally =
        ClientSession.await(
            session.getClient().getTally(instruction.proposalId(), session.getTimeout()));
    int recordedCount = 0;
    List<String> missingIds = new ArrayList<>();
    List<String> differingIds = new ArrayList<>();
    for (Tally.Vote vote : tally.votes()) {
      if (vote.memberId().equals(instruction.memberId())) {
        if (vote.findRecordedChoice() == instruction.choice()) {
          recordedCount++;
        } else {
          (vote.findRecordedChoice() == Choice.BLANK ? missingIds : differingIds)
              .add(vote.nodeId());
        }
      }
    }
    return new MemberBallots(recordedCount, missingIds, differingIds);
  }
}
