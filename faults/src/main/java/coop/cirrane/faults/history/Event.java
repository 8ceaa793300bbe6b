package coop.cirrane.faults.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.proposal.Proposal;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One line of a history. Times are nanoseconds since the start, on the recorder's monotonic clock.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  int FORMAT_VERSION = 1;

  /** The first line. */
  record Start(int formatVersion, long wallTimeMs, Genesis genesis) implements Event {}

  /** A head that some reply held. It is recorded once, and replies refer to it by {@code id}. */
  record SeenHead(Digest id, Head head) implements Event {}

  /** A proposal that was handed to a client, which retries it until it has an outcome. */
  record Submission(long startNs, Digest proposalId, String type, String key) implements Event {}

  /** A client sent a proposal to a node, for the first time or again. */
  record Delivery(long timeNs, Digest proposalId, String nodeId) implements Event {}

  /** A request with its answer. {@code nodeId} is empty if the client chose the nodes. */
  record Reply(long startNs, long endNs, String nodeId, Answer answer) implements Event {}

  /** Both claims of an offense were sent. */
  record DoubleSign(long timeNs, String nodeId, long epoch, OffenseKind kind) implements Event {
    /** A record names no epoch, so boundaries can come between its sending and its entry. */
    public static boolean isProvenBy(long epoch, OffenseKind kind, Entry.Offense offense) {
      return offense.kind() == kind
          && (offense.offenseEpoch() == epoch
              || (kind == OffenseKind.CONFLICTING_BALLOTS && offense.offenseEpoch() > epoch));
    }
  }

  /** From this time on, the node runs a Byzantine process. */
  record Byzantine(long timeNs, String nodeId, String attack) implements Event {}

  /** An injected fault or its repair, for a person who reads the history. */
  record Note(long timeNs, String text) implements Event {}

  /** An interval throughout which a node was stopped or paused. */
  record Outage(long startNs, long endNs, String nodeId) implements Event {}

  /** An interval throughout which a partition held a node's traffic, in one or both directions. */
  record Isolation(long startNs, long endNs, String nodeId) implements Event {}

  /**
   * The node's disk was wiped or rolled back, so it may choose again on the proposals open then.
   *
   * @param timeNs a time at which the node was stopped for the loss, or null if that is unknown
   */
  record LostJournal(String nodeId, @Nullable Long timeNs) implements Event {}

  /** Whether a node served a head and the requested entries after the faults had ended. */
  record FinalRead(String nodeId, boolean isComplete) implements Event {}

  /** An entry of the ledger as it was read last, after all other requests. */
  record FinalEntry(Entry entry, @Nullable Proposal proposal, @Nullable Evidence evidence)
      implements Event {
    public static FinalEntry create(ProvenEntry item) {
      return new FinalEntry(
          item.entry(),
          item.proposal() == null ? null : item.proposal().proposal(),
          item.evidence());
    }

    /** Hashes entries together with the proposals and the evidence that were served with them. */
    public static Digest hashAll(List<FinalEntry> items) {
      ByteWriter writer = new ByteWriter();
      for (FinalEntry item : items) {
        writer
            .write(item.entry)
            .writeOptional(Optional.ofNullable(item.proposal))
            .writeOptional(Optional.ofNullable(item.evidence));
      }
      return writer.toDigest();
    }
  }

  /**
   * A ballot in the chain that differs from its node's first one on that proposal.
   *
   * @param epoch that of the later ballot's block
   */
  record ChangedChoice(
      String nodeId, Digest proposalId, long proposalNumber, long epoch, Choice first, Choice later)
      implements Event {}

  /**
   * The ballots that blocks recorded by a proposal's deadline, and that no key change has voided.
   *
   * @param epoch that of the opening block
   * @param choices one character per voter number; a voter beyond its end has no ballot
   */
  record RecordedBallots(Digest proposalId, long epoch, long openedMs, String choices)
      implements Event {
    public static char toSymbol(Choice choice) {
      return switch (choice) {
        case BLANK -> '-';
        case YES -> 'y';
        case NO -> 'n';
        case ABSTAIN -> 'a';
      };
    }

    public char getSymbol(int voterNumber) {
      return voterNumber < choices.length() ? choices.charAt(voterNumber) : '-';
    }
  }

  /**
   * The nodes that got a ballot recorded within 2 s of an opening in this second.
   *
   * @param second block time, since the Unix epoch
   */
  record PromptVoters(long second, List<String> nodeIds) implements Event {}

  /** A node's answer that its operator need not repeat a vote. */
  record ManualVote(long startNs, String nodeId, Digest proposalId, String result)
      implements Event {}

  /** How many ballots of the chain repeated an earlier one of their node. */
  record ComparedBallots(long count) implements Event {}

  /** The last line. */
  record End(List<EpochTransition> transitions) implements Event {}
}
