package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.Output;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.client.HeightReader;
import coop.cirrane.client.PendingReads;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.OpenProposalList;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lists entries or open proposals. */
@Command(
    name = "list",
    description = "List decisions by member, type, key and outcome, or the open proposals.")
public final class ListCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;
  @Mixin private FilterOptions filterOptions;
  @Mixin private PageOptions pageOptions;

  @Option(names = "--open", description = "List the proposals that have no outcome yet.")
  private boolean isOpen;

  @Option(
      names = "--awaiting",
      paramLabel = "MEMBER_ID",
      description =
          "With --open, only the proposals that lack a ballot of one of this member's nodes.")
  private @Nullable String awaitedMemberId;

  @Override
  public Integer call() throws IOException {
    checkArgument(awaitedMemberId == null || isOpen, "--awaiting requires --open");
    try (ClientSession session = new ClientSession(connection)) {
      EntryQuery query = filterOptions.toQuery(session);
      if (!isOpen) {
        return pageOptions.printEntries(session, query, output);
      }
      checkArgument(
          query.outcome() == null && !pageOptions.needsEntries(),
          "--open excludes --outcome, --since, --until and --newest-first");
      if (awaitedMemberId != null) {
        return printAwaiting(session, query, awaitedMemberId);
      }
      HeightReader reader = session.getClient().createReader();
      return pageOptions.printRows(
          "proposals",
          output,
          (cursor, remainingCount) -> {
            int pageSize = Math.min(remainingCount, ApiLimits.MAX_PAGE_SIZE);
            OpenProposalList list =
                session.call(
                    (_, timeout) ->
                        reader.listOpenProposals(query.withRange(cursor, pageSize), timeout));
            return new PageOptions.Page(
                Lists.transform(
                    list.proposals(),
                    item -> EntryFormat.listOpenRows(item.proposal(), query::matchesChange)),
                list.nextCursor(),
                list.provenance());
          });
    }
  }

  private int printAwaiting(ClientSession session, EntryQuery query, String memberId) {
    checkArgument(
        query.memberId() == null && query.key() == null,
        "--awaiting excludes --member and --key; use --key-prefix");
    PendingReads reads = session.getClient().createPendingReads();
    return pageOptions.printRows(
        "proposals",
        output,
        (number, remainingCount) -> {
          PendingReads.ReportedList answer =
              session.call(
                  (_, timeout) ->
                      reads.listAwaiting(
                          memberId,
                          query.type(),
                          query.keyPrefix(),
                          number,
                          remainingCount,
                          timeout));
          return new PageOptions.Page(
              Lists.transform(
                  answer.list().proposals(),
                  item -> EntryFormat.listOpenRows(item.proposal(), query::matchesChange)),
              answer.list().nextFrom(),
              answer.provenance());
        });
  }
}
