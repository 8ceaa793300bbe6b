package coop.cirrane.node.policy;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.OpenPosition;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** Reads the choices that final blocks hold for one node, as its row in a tally shows them. */
final class RecordedChoices {
  private final Epoch epoch;
  private final long height;
  private final Map<Digest, Optional<OpenPosition>> positionsById = new HashMap<>();
  private final Map<Long, BlockHeader> openingHeadersByHeight = new HashMap<>();

  /** Requires the replica thread and the finalized {@code state}. It reads no block. */
  RecordedChoices(LedgerState state, List<Digest> proposalIds) {
    epoch = state.epoch();
    height = state.height();
    for (Digest proposalId : proposalIds) {
      Optional<OpenPosition> position = state.findOpenPosition(proposalId);
      positionsById.put(proposalId, position);
      if (position.isPresent()) {
        openingHeadersByHeight.computeIfAbsent(
            position.get().openingHeight(),
            openingHeight ->
                state.listOpenBatches(openingHeight, false, 1).getFirst().openingHeader());
      }
    }
  }

  /** A position is empty if its proposal is not open. */
  Map<Digest, Optional<OpenPosition>> getPositions() {
    return positionsById;
  }

  /** Omits the proposals for which {@code archive} shows no ballot of {@code nodeId}. */
  Map<Digest, Choice> readChoices(LedgerArchive archive, String nodeId) {
    Map<Digest, Choice> choicesById = new HashMap<>();
    positionsById.forEach(
        (proposalId, position) -> {
          Choice choice;
          try {
            choice =
                position.isPresent()
                    ? readOpenChoice(archive, nodeId, position.get())
                    : readDecidedChoice(archive, nodeId, proposalId);
          } catch (HistoryUnavailableException _) {
            return; // This confirms no vote, and must not fail the votes on other proposals.
          }
          if (choice != Choice.BLANK) {
            choicesById.put(proposalId, choice);
          }
        });
    return choicesById;
  }

  private Choice readOpenChoice(LedgerArchive archive, String nodeId, OpenPosition open) {
    int nodeIndex = epoch.snapshot().indexOf(nodeId);
    BlockHeader opening = requireNonNull(openingHeadersByHeight.get(open.openingHeight()));
    return archive.readBallots(opening, epoch.number(), open.position(), height).stream()
        .filter(ballot -> nodeIndex >= 0 && ballot.attestation().hasSigner(nodeIndex))
        .map(ballot -> ballot.getChoice(open.position()))
        .findFirst()
        .orElse(Choice.BLANK);
  }

  private static Choice readDecidedChoice(LedgerArchive archive, String nodeId, Digest proposalId) {
    OptionalLong ledgerIndex = archive.findDecisionIndex(proposalId);
    if (ledgerIndex.isEmpty()) {
      return Choice.BLANK;
    }
    Entry entry = archive.readEntries(ledgerIndex.getAsLong(), 1).getFirst();
    int nodeIndex = archive.findEpoch(entry.epoch()).orElseThrow().snapshot().indexOf(nodeId);
    return nodeIndex < 0 ? Choice.BLANK : archive.readRecordedChoices(entry.index()).get(nodeIndex);
  }
}
