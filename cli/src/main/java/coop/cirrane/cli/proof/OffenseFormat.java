package coop.cirrane.cli.proof;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.Output;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.json.Json;
import java.util.List;

/** States the offenses and conflicts among proved entries. verifier-js prints the same fields. */
final class OffenseFormat {
  private OffenseFormat() {}

  /** The field {@code conflicts} is absent if there is none. A conflict names no offender. */
  static ObjectNode describeEntries(List<Entry> entries) {
    ObjectNode result = Output.createObject().put("entry_count", entries.size());
    ArrayNode offenders = result.putArray("offenders");
    ArrayNode offenses = result.putArray("offenses");
    for (Entry entry : entries) {
      if (entry.content() instanceof Entry.Offense offense) {
        offenses
            .addObject()
            .put("ledger_index", entry.index())
            .put("node_id", offense.nodeId())
            .put("offense_kind", Json.toName(offense.kind()))
            .put("offense_epoch", offense.offenseEpoch())
            .put("evidence_hash", offense.evidenceHash().toHex());
      } else if (entry.content() instanceof Entry.Conflict conflict) {
        result
            .withArrayProperty("conflicts")
            .addObject()
            .put("ledger_index", entry.index())
            .put("node_id", conflict.nodeId())
            .put("conflict_kind", Json.toName(conflict.kind()))
            .put("conflict_epoch", conflict.conflictEpoch())
            .put("cause", Json.toName(conflict.cause()))
            .put("cause_height", conflict.causeHeight())
            .put("evidence_hash", conflict.evidenceHash().toHex());
      }
    }
    offenses.findValues("node_id").stream().distinct().forEach(offenders::add);
    return result;
  }
}
