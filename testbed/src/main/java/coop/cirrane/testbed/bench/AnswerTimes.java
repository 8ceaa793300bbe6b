package coop.cirrane.testbed.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.testbed.votes.AnswerLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The answer logs of a run's webhook servers, indexed by proposal. Immutable. */
public final class AnswerTimes {
  /** The name ending that tells an answer log from a recording. */
  public static final String FILE_SUFFIX = ".answers.gz";

  public static final AnswerTimes NONE = new AnswerTimes(List.of());

  private record ServerRow(List<String> nodeIds, AnswerLog.Row row) {}

  private final List<AnswerLog> logs;
  private final ListMultimap<Long, ServerRow> rows = ArrayListMultimap.create();

  public AnswerTimes(List<AnswerLog> logs) {
    this.logs = logs;
    Set<String> nodeIds = new HashSet<>();
    for (AnswerLog log : logs) {
      log.nodeIds()
          .forEach(id -> checkArgument(nodeIds.add(id), "two answer logs cover node %s", id));
      log.rows()
          .forEach(row -> rows.put(row.proposalIdPrefix(), new ServerRow(log.nodeIds(), row)));
    }
  }

  public static boolean isLogFile(Path file) {
    return file.toString().endsWith(FILE_SUFFIX);
  }

  public static AnswerTimes read(List<Path> files) throws IOException {
    List<AnswerLog> logs = new ArrayList<>();
    for (Path file : files) {
      logs.add(CompressedJson.read(file, AnswerLog.class, "bench-webhook --record"));
    }
    return new AnswerTimes(logs);
  }

  public static void write(Path file, AnswerLog log) throws IOException {
    CompressedJson.write(file, log);
  }

  /** Returns whether the logs are of this ledger and cover all of its nodes. */
  boolean covers(Digest ledgerId, WeightTable genesisWeights) {
    return logs.stream().allMatch(log -> log.ledgerId().equals(ledgerId))
        && logs.stream().mapToInt(log -> log.nodeIds().size()).sum()
            >= genesisWeights.rows().size();
  }

  List<BallotModel.Answer> listAnswers(long proposalIdPrefix) {
    List<BallotModel.Answer> answers = new ArrayList<>();
    for (ServerRow server : rows.get(proposalIdPrefix)) {
      int[] offsetsMs = server.row().offsetsMs();
      for (int index = 0; index < offsetsMs.length; index++) {
        if (offsetsMs[index] != AnswerLog.NO_ANSWER) {
          answers.add(
              new BallotModel.Answer(
                  server.nodeIds().get(index), server.row().firstMs() + offsetsMs[index]));
        }
      }
    }
    return answers;
  }
}
