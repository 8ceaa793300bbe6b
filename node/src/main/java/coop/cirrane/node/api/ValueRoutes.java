package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import com.google.common.collect.Lists;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.api.ValueResponse;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.table.KeyValue;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The routes that return the values of keys. */
final class ValueRoutes {
  /** Separates the type, which holds no space, from the key in a cursor. */
  private static final String CURSOR_SEPARATOR = " ";

  private final LedgerArchive archive;
  private final ReplicaGateway gateway;

  ValueRoutes(LedgerArchive archive, ReplicaGateway gateway) {
    this.archive = archive;
    this.gateway = gateway;
  }

  void register(Router router) {
    router.addPublicRoute("GET", "/v1/values", this::getValue);
  }

  private ApiResponse getValue(ApiRequest request) throws InterruptedException {
    String type = request.getText("type");
    String key = checkKey("key", request.getText("key"));
    long atMs = request.getInteger("at_ms", 0, Limits.MAX_JSON_INTEGER, Long.MAX_VALUE);
    long knownEpoch = request.getKnownEpoch();
    gateway.awaitBarrier();
    gateway.readState(LedgerState::epoch).getType(type);
    return gateway.runQuery(
        request, () -> ApiResponse.createJson(readValue(type, key, atMs, knownEpoch)));
  }

  /** {@code atMs} is {@link Long#MAX_VALUE} for the present. */
  private ValueResponse readValue(String type, String key, long atMs, long knownEpoch) {
    KeyValue latest =
        archive
            .findLatestValue(type, key)
            .orElseThrow(
                () ->
                    new ApiException(
                        ErrorCode.NOT_FOUND,
                        "no passed " + type + " proposal has set the key \"" + key + "\""));
    long timeMs = atMs == Long.MAX_VALUE ? System.currentTimeMillis() : atMs;
    KeyValue value =
        archive
            .findValueInForce(type, key, latest, atMs, timeMs)
            .orElseThrow(
                () ->
                    new ApiException(
                        ErrorCode.NOT_FOUND,
                        "no version of the %s key \"%s\" is in force at %s; its history lists %d"
                            .formatted(type, key, Instant.ofEpochMilli(timeMs), latest.version())));
    return new ValueResponse(
        value.value(),
        value.version(),
        value.ledgerIndex(),
        archive.createReceipt(
            value.ledgerIndex(), archive.findLatestHead().orElseThrow(), knownEpoch));
  }

  ApiResponse listKeys(ApiRequest request) throws InterruptedException {
    String prefix = checkKey("prefix", request.findText("prefix").orElse(""));
    List<String> cursor =
        Splitter.on(CURSOR_SEPARATOR)
            .limit(2)
            .splitToList(request.findText("from").orElse(CURSOR_SEPARATOR));
    checkArgument(cursor.size() == 2, "from must be a next_cursor of this route");
    int pageSize = request.getPageSize();
    gateway.awaitBarrier();
    Epoch epoch = gateway.readState(LedgerState::epoch);
    List<ProposalType> types =
        request.findText("type").map(name -> List.of(epoch.getType(name))).orElse(epoch.types());
    return gateway.runQuery(
        request,
        () ->
            ApiResponse.createJson(
                readKeys(types, prefix, cursor.getFirst(), cursor.getLast(), pageSize)));
  }

  private KeyList readKeys(
      List<ProposalType> types, String prefix, String fromType, String fromKey, int pageSize) {
    List<KeyList.Item> items = new ArrayList<>();
    long nowMs = System.currentTimeMillis();
    long valueLength = 0;
    for (String type : Lists.transform(types, ProposalType::name)) {
      if (type.compareTo(fromType) < 0) {
        continue;
      }
      for (Map.Entry<String, KeyValue> row :
          archive
              .listLatestValues(
                  type, prefix, type.equals(fromType) ? fromKey : "", pageSize + 1 - items.size())
              .entrySet()) {
        if (items.size() == pageSize || valueLength >= ApiLimits.MAX_PAGE_VALUE_BYTES) {
          return new KeyList(items, type + CURSOR_SEPARATOR + row.getKey());
        }
        KeyValue latest = row.getValue();
        Optional<KeyValue> inForce =
            archive.findValueInForce(type, row.getKey(), latest, Long.MAX_VALUE, nowMs);
        boolean isLatestInForce = inForce.equals(Optional.of(latest));
        items.add(
            new KeyList.Item(
                type,
                row.getKey(),
                inForce.map(ValueRoutes::toVersion).orElse(null),
                isLatestInForce ? null : toVersion(latest)));
        valueLength +=
            inForce.map(value -> value.value().length()).orElse(0)
                + (isLatestInForce ? 0 : latest.value().length());
      }
    }
    return new KeyList(items, null);
  }

  private static KeyList.Version toVersion(KeyValue value) {
    return new KeyList.Version(
        value.value(),
        value.version(),
        value.ledgerIndex(),
        value.changedMs() == 0 ? null : value.changedMs(),
        value.effectiveMs().isPresent() ? value.effectiveMs().getAsLong() : null);
  }

  private static String checkKey(String parameterName, String key) {
    checkArgument(
        Utf8.encodedLength(key) <= Limits.MAX_KEY_BYTES,
        "%s must have at most %s bytes",
        parameterName,
        Limits.MAX_KEY_BYTES);
    return key;
  }
}
