package coop.cirrane.node.board;

import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.board.InstructionResults;
import coop.cirrane.core.board.InstructionResults.Status;
import coop.cirrane.core.board.VoteInstruction;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.policy.ManualVoting.Result;
import coop.cirrane.node.policy.VoteGateway;
import coop.cirrane.node.policy.rules.Board;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Which instructions a node accepts, and what those on one proposal amount to. */
final class InstructionRules {
  private InstructionRules() {}

  static void checkOfficer(Board board, VoteInstruction instruction) {
    if (!board.hasSignerOf(instruction)) {
      throw instruction.createError(
          ErrorCode.FORBIDDEN,
          board.keysByOfficer().containsKey(instruction.officerId())
              ? "this node's policy lists another key for that officer"
              : "this node's policy does not list that officer");
    }
  }

  /** Returns the proposal's deadline, or throws {@link ApiException} if it takes no ballot. */
  static long requireDeadlineMs(VoteInstruction instruction, VoteGateway.ProposalState state) {
    if (state.isUnavailable()) {
      throw instruction.createError(
          ErrorCode.UNAVAILABLE, "this node lacks the history that may hold the proposal");
    }
    if (!state.isKnown()) {
      throw instruction.createError(ErrorCode.NOT_OPEN, "the ledger has not opened that proposal");
    }
    return state
        .deadlineMs()
        .orElseThrow(
            () ->
                instruction.createError(
                    ErrorCode.DEADLINE_PASSED, "the proposal's deadline has passed"));
  }

  /** Refuses a new instruction that could make the member's nodes cast different choices. */
  static void checkConsistency(Board board, List<VoteInstruction> stored, VoteInstruction added) {
    for (VoteInstruction earlier : stored) {
      if (earlier.hasSignerOf(added)) {
        throw added.createError(
            ErrorCode.DUPLICATE,
            "that officer has already signed "
                + Json.toName(earlier.choice())
                + ", which cannot be changed");
      }
    }
    for (Choice choice : board.listQuorumChoices(stored)) {
      if (choice != added.choice()) {
        throw added.createError(
            ErrorCode.DUPLICATE,
            "the board has already decided on "
                + Json.toName(choice)
                + " ("
                + formatSigners(board, stored)
                + ")");
      }
    }
    if (stored.size() == InstructionStore.MAX_INSTRUCTIONS_PER_PROPOSAL) {
      throw added.createError(
          ErrorCode.TOO_LARGE,
          "the node holds " + stored.size() + " instructions on it, which is the limit");
    }
  }

  /** Returns the choice to cast. There is none if two have enough signatures. */
  static Optional<Choice> findDecision(Board board, List<VoteInstruction> stored) {
    List<Choice> choices = board.listQuorumChoices(stored);
    return choices.size() == 1 ? Optional.of(choices.getFirst()) : Optional.empty();
  }

  private static String formatSigners(Board board, List<VoteInstruction> stored) {
    return stored.stream()
        .filter(board::hasSignerOf)
        .map(
            instruction -> instruction.officerId() + " signed " + Json.toName(instruction.choice()))
        .collect(Collectors.joining(", "));
  }

  /**
   * Returns a clause on each of {@code submitted} that a stored one with another reason replaces.
   */
  private static String describeKeptReasons(
      List<VoteInstruction> stored, List<VoteInstruction> submitted) {
    return stored.stream()
        .filter(
            first ->
                submitted.stream()
                    .anyMatch(
                        added -> added.repeats(first) && !added.reason().equals(first.reason())))
        .map(
            first ->
                "; the first reason of "
                    + first.officerId()
                    + " stands, and the new one is discarded")
        .collect(Collectors.joining());
  }

  /** {@code cast} is null unless the node has just tried to cast the decision. */
  static InstructionResults.Item describeProposal(
      Board board,
      Digest proposalId,
      List<VoteInstruction> stored,
      List<VoteInstruction> submitted,
      VoteGateway.@Nullable CastResult cast) {
    Choice choice = findDecision(board, stored).orElse(null);
    Status status;
    String explanation;
    if (choice == null) {
      boolean isUnanimous =
          stored.stream().filter(board::hasSignerOf).map(VoteInstruction::choice).distinct().count()
              <= 1;
      status = isUnanimous ? Status.AWAITING_OFFICERS : Status.CONFLICTING;
      explanation =
          "%snothing is cast unless %d officers agree on one choice"
              .formatted(isUnanimous ? "" : "the choices differ, and ", board.requiredCount());
    } else if (cast == null || cast.result() == Result.UNAVAILABLE) {
      status = Status.PENDING;
      explanation = "this node cannot vote at present, and will retry";
    } else if (cast.result() == Result.ACCEPTED
        || cast.result() == Result.LATE
        || cast.recordedChoice() == choice) {
      status = Status.CAST;
      explanation =
          "this node casts "
              + Json.toName(choice)
              + ", and so does each other node of the member that has not voted, once it is reached";
    } else {
      status = Status.NOT_CAST;
      explanation =
          cast.recordedChoice() != Choice.BLANK
              ? "this node has already voted " + Json.toName(cast.recordedChoice())
              : "this node cannot cast the vote, whose result is " + Json.toName(cast.result());
    }
    return new InstructionResults.Item(
        proposalId,
        status,
        choice,
        formatSigners(board, stored) + "; " + explanation + describeKeptReasons(stored, submitted));
  }
}
