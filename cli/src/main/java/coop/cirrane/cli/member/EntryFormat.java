package coop.cirrane.cli.member;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.Output;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.archive.EntryFilter;
import java.time.Instant;

/** The fields that commands print for an entry or a proposal. */
final class EntryFormat {
  private EntryFormat() {}

  static ObjectNode describeEntry(ProvenEntry item) {
    Entry entry = item.entry();
    ObjectNode row =
        Output.createObject()
            .put("ledger_index", entry.index())
            .put("time", Instant.ofEpochMilli(entry.timestampMs()).toString())
            .put("epoch", entry.epoch())
            .put("kind", Json.toName(EntryFilter.Kind.of(entry)));
    switch (entry.content()) {
      case Entry.Decision decision -> {
        row.put("outcome", Json.toName(decision.outcome()))
            .put("version", decision.keyVersion() == 0 ? null : decision.keyVersion());
        addProposal(row, requireNonNull(item.proposal()));
      }
      case Entry.Offense offense ->
          row.put("node_id", offense.nodeId())
              .put("offense_kind", Json.toName(offense.kind()))
              .put("offense_epoch", offense.offenseEpoch());
      case Entry.EpochChange _ -> {}
    }
    return row;
  }

  /** The value comes last, because it can be long. */
  static void addProposal(ObjectNode row, SignedProposal signed) {
    Proposal proposal = signed.proposal();
    row.put("proposal_id", signed.id().toHex())
        .put("member_id", proposal.memberId())
        .put("type", proposal.type())
        .put("key", proposal.key())
        .put("value", proposal.value());
  }
}
