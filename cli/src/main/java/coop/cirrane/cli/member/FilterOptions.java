package coop.cirrane.cli.member;

import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.FilterNames;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.core.entry.Outcome;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin that selects decisions. */
public final class FilterOptions {
  @Option(
      names = "--member",
      paramLabel = "MEMBER_ID",
      description = "Only this member's proposals.")
  private @Nullable String memberId;

  @Option(names = "--type", paramLabel = "TYPE", description = "Only proposals of this type.")
  private @Nullable String type;

  @Option(names = "--key", paramLabel = "KEY", description = "Only proposals for this key.")
  private @Nullable String key;

  @Option(
      names = "--key-prefix",
      paramLabel = "PREFIX",
      description = "Only proposals for a key that starts with this.")
  private String keyPrefix = "";

  @Option(
      names = "--outcome",
      paramLabel = "OUTCOME",
      description = "Only passed, rejected, expired, withdrawn or superseded proposals.")
  private @Nullable Outcome outcome;

  public EntryQuery toQuery(ClientSession session) {
    EntryQuery query =
        new EntryQuery(0, 1, false, memberId, type, key, outcome).withKeyPrefix(keyPrefix);
    FilterNames.checkNames(query, session.getGenesis(), session.getClient(), session.getTimeout());
    return query;
  }
}
