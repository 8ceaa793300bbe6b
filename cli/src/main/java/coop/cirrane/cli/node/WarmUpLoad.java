package coop.cirrane.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;

/** A service that runs a node's code in this process, on a scratch ledger with scratch keys. */
public interface WarmUpLoad {
  /** Writes only under {@code scratchDirectory}, and leaves nothing running when it returns. */
  void run(Path scratchDirectory) throws IOException, InterruptedException, ExecutionException;
}
