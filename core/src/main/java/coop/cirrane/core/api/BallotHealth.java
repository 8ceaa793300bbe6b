package coop.cirrane.core.api;

import static java.util.Objects.requireNonNullElse;

import coop.cirrane.core.codec.Digest;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Whether a node casts its member's ballots.
 *
 * @param policyInvalid the policy file is unreadable or invalid
 * @param ruleFailed a rule has failed on a proposal since the file was loaded
 * @param webhookDown every webhook request of the last 10 s or more has failed
 * @param oldestAwaitingMs the age of the oldest open proposal that awaits the node's ballot
 * @param policyHash the SHA-256 of the policy file, if a valid one is in force
 * @param unknownTypes what its rules name as types, and the ledger lacks
 */
public record BallotHealth(
    boolean policyInvalid,
    boolean ruleFailed,
    boolean webhookDown,
    int awaitingOperatorCount,
    int awaitingWebhookCount,
    long oldestAwaitingMs,
    @Nullable Digest policyHash,
    List<String> unknownTypes) {
  public BallotHealth {
    unknownTypes = requireNonNullElse(unknownTypes, List.of()); // Earlier releases omit it.
  }

  /** Returns why the node casts no automatic ballots, if it casts none. */
  public Optional<String> findFault() {
    if (policyInvalid) {
      return Optional.of("its policy file is invalid");
    }
    return webhookDown ? Optional.of("its webhook is failing") : Optional.empty();
  }

  /** Returns sentences for {@code status}, each followed by a space; empty if all is well. */
  public String explain() {
    StringBuilder text = new StringBuilder();
    findFault()
        .ifPresent(
            fault ->
                text.append("This node withholds ballots, because ").append(fault).append(". "));
    if (!unknownTypes.isEmpty()) {
      text.append(
              "The default of this node's policy casts no yes, because its rules name types that the ledger lacks: ")
          .append(String.join(", ", unknownTypes))
          .append(". Correct them, or list them in expected_types. ");
    }
    if (ruleFailed) {
      text.append("A rule of this node's policy has failed. ");
    }
    if (awaitingOperatorCount > 0) {
      text.append("Proposals that await this node's operator or board: ")
          .append(awaitingOperatorCount)
          .append(". ");
    }
    return text.isEmpty() ? "" : text + "See cirrane ballots list. ";
  }
}
