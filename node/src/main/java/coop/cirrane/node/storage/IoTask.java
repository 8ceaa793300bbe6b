package coop.cirrane.node.storage;

import java.io.IOException;

/** An action on the disk. */
@FunctionalInterface
interface IoTask {
  void run() throws IOException;
}
