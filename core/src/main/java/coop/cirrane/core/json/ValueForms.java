package coop.cirrane.core.json;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.receipt.ReceiptBundle;
import coop.cirrane.core.values.KeyLeaf;
import coop.cirrane.core.values.RangePath;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValuePeriod;
import coop.cirrane.core.values.ValueProof;
import coop.cirrane.core.values.ValueQuery;
import coop.cirrane.core.values.ValueVersion;
import coop.cirrane.core.values.ValueWitness;
import coop.cirrane.core.values.VersionEntry;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/** The JSON forms of docs/reference/value-proofs.md. */
final class ValueForms {
  private enum QueryKind {
    VALUE,
    KEYS,
    HISTORY
  }

  private ValueForms() {}

  static void writeProof(FieldWriter out, ValueProof proof) {
    RangePath path = proof.witness().path();
    out.putVersion()
        .putObject("query", proof.query(), ValueForms::writeQuery)
        .put("shape", path.shape())
        .putDigests("before", path.before())
        .putObjects("leaves", proof.witness().leaves(), ValueForms::writeLeaf)
        .putDigests("after", path.after())
        .putObjects("history", proof.witness().history(), ValueForms::writeVersionEntry)
        .putObject("head", proof.head(), VoteForms::writeHead)
        .putObjects("transitions", proof.transitions(), EpochForms::writeTransition);
  }

  static ValueProof readProof(FieldReader in) {
    in.checkVersion();
    return new ValueProof(
        in.getObject("query", ValueForms::readQuery),
        new ValueWitness(
            new RangePath(in.getText("shape"), in.getDigests("before"), in.getDigests("after")),
            in.getObjects("leaves", ValueWitness.MAX_LEAF_COUNT, ValueForms::readLeaf),
            in.getObjects("history", ValueQuery.MAX_LIMIT, ValueForms::readVersionEntry)),
        in.getObject("head", VoteForms::readHead),
        in.getObjects(
            "transitions", ReceiptBundle.MAX_TRANSITION_COUNT, EpochForms::readTransition));
  }

  static void writeSavedRead(FieldWriter out, SavedReadDocument saved) {
    out.putVersion()
        .putObject("request", saved.request(), ValueForms::writeRequest)
        .putObjects("proofs", saved.proofs(), ValueForms::writeProof)
        .putObjects("transitions", saved.transitions(), EpochForms::writeTransition);
  }

  static SavedReadDocument readSavedRead(FieldReader in) {
    in.checkVersion();
    return new SavedReadDocument(
        in.getObject("request", ValueForms::readRequest),
        in.getObjects("proofs", Integer.MAX_VALUE, ValueForms::readProof),
        in.getObjects(
            "transitions", ReceiptBundle.MAX_TRANSITION_COUNT, EpochForms::readTransition));
  }

  private static void writeRequest(FieldWriter out, SavedReadDocument.Request request) {
    out.put("kind", request.kind());
    Optional.ofNullable(request.type()).ifPresent(type -> out.put("type", type));
    out.put("key", request.key());
    request.atMs().ifPresent(timeMs -> out.put("at_ms", timeMs));
    request.minTimeMs().ifPresent(timeMs -> out.put("min_time_ms", timeMs));
  }

  private static SavedReadDocument.Request readRequest(FieldReader in) {
    ValueKey key = new ValueKey(in.has("type") ? in.getText("type") : "any", in.getText("key"));
    return new SavedReadDocument.Request(
        in.getEnum("kind", SavedReadDocument.Kind.values()),
        in.has("type") ? key.type() : null,
        key.key(),
        findNumber(in, "at_ms"),
        findNumber(in, "min_time_ms"));
  }

  private static void writeQuery(FieldWriter out, ValueQuery query) {
    switch (query) {
      case ValueQuery.Value value -> {
        writeKey(out.put("kind", QueryKind.VALUE), value.key());
        value.timeMs().ifPresent(timeMs -> out.put("time_ms", timeMs));
      }
      case ValueQuery.Keys keys -> {
        out.put("kind", QueryKind.KEYS).put("limit", keys.limit());
        keys.prefix().ifPresent(key -> out.putObject("prefix", key, ValueForms::writeKey));
        keys.from().ifPresent(key -> out.putObject("from", key, ValueForms::writeKey));
        keys.timeMs().ifPresent(timeMs -> out.put("time_ms", timeMs));
        if (keys.hasSchedules()) {
          out.put("schedules", true);
        }
      }
      case ValueQuery.History history -> {
        writeKey(out.put("kind", QueryKind.HISTORY).put("limit", history.limit()), history.key());
        history.beforeVersion().ifPresent(version -> out.put("before_version", version));
      }
    }
  }

  private static ValueQuery readQuery(FieldReader in) {
    return switch (in.getEnum("kind", QueryKind.values())) {
      case VALUE -> new ValueQuery.Value(readKey(in), findNumber(in, "time_ms"));
      case KEYS ->
          new ValueQuery.Keys(
              findObject(in, "prefix", ValueForms::readKey),
              findObject(in, "from", ValueForms::readKey),
              in.getInt("limit"),
              findNumber(in, "time_ms"),
              in.has("schedules") && in.getBoolean("schedules"));
      case HISTORY ->
          new ValueQuery.History(readKey(in), findNumber(in, "before_version"), in.getInt("limit"));
    };
  }

  private static void writeKey(FieldWriter out, ValueKey key) {
    out.put("type", key.type()).put("key", key.key());
  }

  private static ValueKey readKey(FieldReader in) {
    return new ValueKey(in.getText("type"), in.getText("key"));
  }

  private static void writeVersion(FieldWriter out, ValueVersion version) {
    out.put("version", version.version())
        .put("ledger_index", version.ledgerIndex())
        .put("changed_ms", version.changedMs());
    version.effectiveMs().ifPresent(effectiveMs -> out.put("effective_ms", effectiveMs));
    out.put("value_hash", version.valueHash());
  }

  private static ValueVersion readVersion(FieldReader in) {
    return new ValueVersion(
        in.getLong("version"),
        in.getLong("ledger_index"),
        in.getLong("changed_ms"),
        findNumber(in, "effective_ms"),
        in.getDigest("value_hash"));
  }

  private static void writeLeaf(FieldWriter out, KeyLeaf leaf) {
    writeKey(out, leaf.key());
    writeVersion(out, leaf.latest());
    out.put("has_unknown_versions", leaf.hasUnknownVersions())
        .put("earlier_count", leaf.earlierCount());
    if (leaf.earlierCount() > 0) {
      out.put("earlier_root", leaf.earlierRoot());
    }
    leaf.value().ifPresent(value -> out.put("value", value));
    leaf.earlier()
        .ifPresent(earlier -> out.putObject("earlier", earlier, ValueForms::writeEarlier));
    if (!leaf.scheduled().isEmpty()) {
      out.putObjects("scheduled", leaf.scheduled(), ValueForms::writeEarlier);
    }
  }

  private static KeyLeaf readLeaf(FieldReader in) {
    int earlierCount = in.getInt("earlier_count");
    return new KeyLeaf(
        readKey(in),
        readVersion(in),
        in.getBoolean("has_unknown_versions"),
        earlierCount,
        earlierCount > 0 ? in.getDigest("earlier_root") : Digest.ZERO,
        findValue(in),
        findObject(in, "earlier", ValueForms::readEarlier),
        in.has("scheduled")
            ? in.getObjects("scheduled", KeyLeaf.MAX_SCHEDULED_COUNT, ValueForms::readEarlier)
            : List.of());
  }

  private static void writeEarlier(FieldWriter out, KeyLeaf.Earlier earlier) {
    writeVersion(out.put("index", earlier.index()), earlier.period().version());
    out.put("end_ms", earlier.period().endMs()).putDigests("path", earlier.path());
    earlier.value().ifPresent(value -> out.put("value", value));
  }

  private static KeyLeaf.Earlier readEarlier(FieldReader in) {
    return new KeyLeaf.Earlier(
        in.getInt("index"),
        new ValuePeriod(readVersion(in), in.getLong("end_ms")),
        in.getDigests("path"),
        findValue(in));
  }

  private static void writeVersionEntry(FieldWriter out, VersionEntry item) {
    out.putObject("entry", item.entry(), ReceiptForms::writeEntry)
        .putObject("proposal", item.proposal(), ProposalForms::writeProposal)
        .putDigests("inclusion_path", item.inclusionPath());
  }

  private static VersionEntry readVersionEntry(FieldReader in) {
    return new VersionEntry(
        in.getObject("entry", ReceiptForms::readEntry),
        in.getObject("proposal", ProposalForms::readProposal),
        in.getDigests("inclusion_path"));
  }

  private static Optional<String> findValue(FieldReader in) {
    return in.has("value") ? Optional.of(in.getText("value")) : Optional.empty();
  }

  private static OptionalLong findNumber(FieldReader in, String name) {
    return in.has(name)
        ? OptionalLong.of(in.getInteger(name, 0, Limits.MAX_JSON_INTEGER))
        : OptionalLong.empty();
  }

  private static <T> Optional<T> findObject(
      FieldReader in, String name, Function<FieldReader, T> read) {
    return in.has(name) ? Optional.of(in.getObject(name, read)) : Optional.empty();
  }
}
