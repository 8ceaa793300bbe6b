package coop.cirrane.node.runtime;

import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.crypto.KnownKeyScheme;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets up the comb tables with which a node or a mirror verifies Ed25519 signatures. */
public final class SignatureTables {
  private static final Logger LOG = LoggerFactory.getLogger(SignatureTables.class);

  /** A process that starts into a load can take minutes to compile the verifier. */
  private static final Duration TRIAL_TIMEOUT = Duration.ofMinutes(20);

  private SignatureTables() {}

  public static void setKnownKeys(KnownKeyScheme scheme, Snapshot snapshot) {
    scheme.setKnownKeys(
        Stream.concat(
                snapshot.members().stream().map(MemberInfo::key),
                snapshot.nodes().stream().map(NodeInfo::ed25519Key))
            .toList());
  }

  /**
   * Enables the tables in the background, if a trial after {@code startSignal} finds them faster.
   * It needs the launcher's JVM options.
   */
  @SuppressWarnings("ThreadPriorityCheck") // The priority affects only speed.
  public static void startTrial(KnownKeyScheme scheme, CountDownLatch startSignal) {
    Thread.ofPlatform()
        .daemon()
        .name("cirrane-tables")
        .priority(Thread.MIN_PRIORITY + 1)
        .start(
            () -> {
              try {
                startSignal.await();
                LOG.info(
                    "lists of Ed25519 signatures are verified with {}",
                    scheme.enableTablesIfFaster(TRIAL_TIMEOUT)
                        ? "comb tables"
                        : "the library, which is faster on this CPU");
              } catch (InterruptedException | IllegalStateException e) {
                LOG.warn(
                    "lists of Ed25519 signatures are verified with the library, more slowly", e);
              }
            });
  }
}
