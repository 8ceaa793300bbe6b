package coop.cirrane.consensus.ordering;

import com.google.common.collect.Streams;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Decides who gets a vote, and to whom a node sends a certificate that it has formed. */
final class VoteRoutes {
  private static final int FIRST_BACKUP_COUNT = 4;
  private static final int SUBSTITUTE_COUNT = 2;
  private static final int MAX_BACKUP_COUNT = 16;
  private static final int FIRST_SWEEP_ATTEMPT = 3;

  /** Later attempts reach all nodes in turns of this many, so a stall floods no large cluster. */
  private static final int SWEEP_NODE_COUNT = 64;

  private final EpochContext context;
  private final Schedule schedule;
  private final boolean isHeavyNode;
  private final boolean isDirectNode;

  VoteRoutes(EpochContext context) {
    this.context = context;
    schedule = context.schedule;
    isHeavyNode = schedule.streamHeavyNodes().anyMatch(this::isSelf);
    isDirectNode = schedule.streamDirectNodes().anyMatch(this::isSelf);
  }

  /** Each attempt reaches more nodes, because any collector may withhold. */
  IntStream streamVoteRecipients(Statement statement, int attempt) {
    long window = statement.window();
    boolean isNullify = statement.kind() == VoteKind.NULLIFY;
    if (isNullify && context.isLeader(window)) {
      return schedule.streamNodesByWeight();
    }
    IntStream.Builder recipients = IntStream.builder();
    // A zone's second collector reaches a quorum with the heavy nodes alone, in far fewer messages.
    int[] collectors =
        (isHeavyNode || isNullify || attempt > 0
                ? schedule.streamCollectors(statement)
                : schedule.streamCollectors(statement, 1))
            .toArray();
    Arrays.stream(collectors).forEach(recipients);
    if (!Arrays.stream(collectors).allMatch(context::isConnected)) {
      schedule.streamCollectors(statement).forEach(recipients);
      streamSubstitutes(statement).forEach(recipients);
    }
    if (isDirectNode) {
      schedule.streamDirectNodes().forEach(recipients);
    }
    if (isNullify || attempt > 0) {
      recipients.add(schedule.getLeader(window));
    }
    if (attempt > 0) {
      schedule
          .streamBackupCollectors(statement, attempt == 1 ? FIRST_BACKUP_COUNT : MAX_BACKUP_COUNT)
          .forEach(recipients);
    }
    if (attempt >= FIRST_SWEEP_ATTEMPT) {
      int turn =
          (attempt - FIRST_SWEEP_ATTEMPT) % Math.ceilDiv(context.getNodeCount(), SWEEP_NODE_COUNT);
      schedule
          .streamNodesByWeight()
          .skip((long) turn * SWEEP_NODE_COUNT)
          .limit(SWEEP_NODE_COUNT)
          .forEach(recipients);
    }
    return recipients.build();
  }

  /**
   * A regular collector serves the leaders first, since the next block waits for the certificate,
   * and then its zone's other collector, which need not send it again.
   */
  IntStream streamCertificateRecipients(Statement statement) {
    int[] collectors = schedule.streamCollectors(statement).toArray();
    if (Arrays.stream(collectors).noneMatch(this::isSelf)) {
      // A direct node forms every certificate, and most backup collectors are direct nodes.
      return schedule
              .streamBackupCollectors(statement, isDirectNode ? SUBSTITUTE_COUNT : MAX_BACKUP_COUNT)
              .anyMatch(this::isSelf)
          ? context.streamPeers()
          : IntStream.empty();
    }
    if (!Arrays.stream(collectors).allMatch(context::isConnected)
        && streamSubstitutes(statement).anyMatch(this::isSelf)) {
      return context.streamPeers();
    }
    Schedule.Zone zone = schedule.getZone(context.selfIndex);
    long window = statement.window();
    return Streams.concat(
            IntStream.of(schedule.getLeader(window), schedule.getLeader(window + 1)),
            Arrays.stream(collectors).filter(index -> schedule.getZone(index).equals(zone)),
            Arrays.stream(zone.nodesByWeight()),
            // No vote waits for a finalization.
            statement.kind() == VoteKind.FINALIZE
                ? IntStream.empty()
                : schedule.streamQuorumNodes())
        .filter(nodeIndex -> !isSelf(nodeIndex));
  }

  /**
   * Returns the backup collectors that serve at once, because a zone has connected nodes and no
   * connected collector.
   */
  private IntStream streamSubstitutes(Statement statement) {
    List<Schedule.Zone> servedZones =
        schedule
            .streamCollectors(statement)
            .filter(context::isConnected)
            .mapToObj(schedule::getZone)
            .toList();
    boolean hasUnservedNode =
        schedule.getZones().stream()
            .filter(zone -> !servedZones.contains(zone))
            .flatMapToInt(zone -> Arrays.stream(zone.nodesByWeight()))
            .anyMatch(context::isConnected);
    return schedule
        .streamBackupCollectors(statement, MAX_BACKUP_COUNT)
        .filter(context::isConnected)
        .distinct()
        .limit(hasUnservedNode ? SUBSTITUTE_COUNT : 0);
  }

  private boolean isSelf(int nodeIndex) {
    return nodeIndex == context.selfIndex;
  }
}
