package coop.cirrane.cli.node;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM compile the methods of every role before the node first needs them. The JVM compiles
 * a method from the startup cache's profiles once all classes that it uses are initialized, so this
 * initializes the classes that the training run did. See journal/cold-start.md.
 */
final class EagerCompilation {
  private static final Logger LOG = LoggerFactory.getLogger(EagerCompilation.class);

  /** The launcher sets it to a file of class names, one per line, if there is a startup cache. */
  private static final String CLASS_LIST = System.getProperty("cirrane.trainedClasses", "");

  /** The launcher sets it to a directives file that makes a thread wait for its C1 compilation. */
  private static final String DIRECTIVES = System.getProperty("cirrane.compilerDirectives", "");

  /** A slow core has finished the C1 compilations this long after the last class. */
  private static final Duration C1_TIME = Duration.ofSeconds(15);

  private EagerCompilation() {}

  /**
   * Call it before the node initializes its classes. The JVM requests a method's C2 compilation
   * right after that by C1, and drops the request unless the first one has finished.
   */
  static void prepare() {
    if (!DIRECTIVES.isEmpty()) {
      addDirectives(DIRECTIVES);
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // The priority affects only speed.
  static void start() {
    Thread.ofPlatform()
        .daemon()
        .name("class-init")
        .priority(Thread.MIN_PRIORITY)
        .start(
            () -> {
              if (!CLASS_LIST.isEmpty()) {
                initializeClasses(Path.of(CLASS_LIST));
              }
              if (!DIRECTIVES.isEmpty()) {
                Uninterruptibles.sleepUninterruptibly(C1_TIME);
                removeDirectives();
              }
            });
  }

  /**
   * Keeps the order of {@code classList}. A cycle of static initializers is thus entered where the
   * node's own threads enter it, and a race with them cannot deadlock.
   */
  static void initializeClasses(Path classList) {
    try {
      for (String name : Files.readAllLines(classList)) {
        try {
          Class.forName(name);
        } catch (ClassNotFoundException | LinkageError e) {
          LOG.debug("class {} of the training run is not available", name, e);
        }
      }
    } catch (IOException e) {
      LOG.warn("cannot read {}, so code is compiled only when it runs", classList, e);
    }
  }

  static void addDirectives(String file) {
    runDiagnosticCommand("compilerDirectivesAdd", '"' + file + '"');
  }

  static void removeDirectives() {
    runDiagnosticCommand("compilerDirectivesRemove");
  }

  /** Runs a command of {@code jcmd} in this JVM, and returns its output. */
  @CanIgnoreReturnValue
  static String runDiagnosticCommand(String operation, String... arguments) {
    boolean hasArguments = arguments.length > 0;
    try {
      return String.valueOf(
          ManagementFactory.getPlatformMBeanServer()
              .invoke(
                  new ObjectName("com.sun.management:type=DiagnosticCommand"),
                  operation,
                  hasArguments ? new Object[] {arguments} : new Object[0],
                  hasArguments ? new String[] {String[].class.getName()} : new String[0]));
    } catch (JMException | JMRuntimeException e) {
      LOG.warn("the JVM's command {} failed, which affects only speed", operation, e);
      return "";
    }
  }
}
