package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Decides who gets a vote, and to whom a node sends a certificate that it has formed. */
final class VoteRoutes {
  private static final int FIRST_BACKUP_COUNT = 4;
  private static final int MAX_BACKUP_COUNT = 16;
  private static final int BROADCAST_ATTEMPT = 3;

  private final EpochContext context;
  private final Schedule schedule;

  VoteRoutes(EpochContext context) {
    this.context = context;
    schedule = context.schedule;
  }

  /** Each attempt reaches more nodes, because any collector may withhold. */
  IntStream streamVoteRecipients(Statement statement, int attempt) {
    long window = statement.window();
    boolean isNullify = statement.kind() == VoteKind.NULLIFY;
    if (attempt >= BROADCAST_ATTEMPT || (isNullify && context.isLeader(window))) {
      return schedule.streamNodesByWeight();
    }
    IntStream.Builder recipients = IntStream.builder();
    schedule.streamCollectors(statement).forEach(recipients);
    if (isNullify || attempt > 0) {
      recipients.add(schedule.getLeader(window));
    }
    if (attempt > 0) {
      schedule
          .streamBackupCollectors(statement, attempt == 1 ? FIRST_BACKUP_COUNT : MAX_BACKUP_COUNT)
          .forEach(recipients);
    }
    return recipients.build();
  }

  /**
   * A regular collector sends a certificate even if it has received one meanwhile, since that may
   * have come from a collector that sent it to nobody else.
   */
  IntStream streamCertificateRecipients(Statement statement, boolean isNew) {
    if (schedule.streamCollectors(statement).anyMatch(this::isSelf)) {
      return IntStream.concat(
          streamZonePeers(statement.window()),
          schedule.streamQuorumNodes().filter(nodeIndex -> !isSelf(nodeIndex)));
    }
    boolean isBackup =
        isNew
            && schedule.streamBackupCollectors(statement, MAX_BACKUP_COUNT).anyMatch(this::isSelf);
    return isBackup ? context.streamPeers() : IntStream.empty();
  }

  /** The leaders come first and get it from every zone, since the next block waits for it. */
  private IntStream streamZonePeers(long window) {
    Schedule.Zone zone = schedule.getZone(context.selfIndex);
    return IntStream.concat(
            IntStream.of(schedule.getLeader(window), schedule.getLeader(window + 1)),
            Arrays.stream(zone.nodesByWeight()))
        .filter(nodeIndex -> !isSelf(nodeIndex));
  }

  private boolean isSelf(int nodeIndex) {
    return nodeIndex == context.selfIndex;
  }
}
