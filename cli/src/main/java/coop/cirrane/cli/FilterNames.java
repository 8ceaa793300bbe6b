package coop.cirrane.cli;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.EntryQuery;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.SnapshotChange;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Refuses a filter with a name that the ledger has never had, since it would match nothing. */
public final class FilterNames {
  private FilterNames() {}

  /** Contacts a node only for a name that the genesis lacks. */
  public static void checkNames(
      EntryQuery query, Genesis genesis, CirraneClient client, Duration timeout) {
    Supplier<Epoch> getEpoch = () -> ClientSession.await(client.getCurrentEpoch(timeout));
    if (query.type() != null && genesis.findType(query.type()).isEmpty()) {
      getEpoch.get().getType(query.type());
    }
    String memberId = query.memberId();
    if (memberId != null && genesis.snapshot().findMember(memberId).isEmpty()) {
      Epoch epoch = getEpoch.get();
      checkMember(
          memberId,
          epoch.snapshot().findMember(memberId).isPresent()
              || hasAdmission(
                  ClientSession.await(client.getTransitions(epoch.number(), timeout)), memberId));
    }
  }

  private static boolean hasAdmission(List<EpochTransition> transitions, String memberId) {
    return transitions.stream()
        .flatMap(transition -> transition.changes().stream())
        .anyMatch(
            change ->
                change instanceof SnapshotChange.PutMember put
                    && put.member().memberId().equals(memberId));
  }

  public static void checkMember(String memberId, boolean isKnown) {
    checkArgument(
        isKnown,
        "--member \"%s\" is no present or former member; `weights current` lists the present ones",
        memberId);
  }
}
