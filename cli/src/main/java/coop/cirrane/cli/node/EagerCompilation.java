package coop.cirrane.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
  private static final String CLASS_LIST_PROPERTY = "cirrane.trainedClasses";

  private EagerCompilation() {}

  @SuppressWarnings("ThreadPriorityCheck") // The priority affects only speed.
  static void start() {
    String classList = System.getProperty(CLASS_LIST_PROPERTY, "");
    if (!classList.isEmpty()) {
      Thread.ofPlatform()
          .daemon()
          .name("class-init")
          .priority(Thread.MIN_PRIORITY)
          .start(() -> initializeClasses(Path.of(classList)));
    }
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
}
