package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.KeyHistory;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.api.ValueResponse;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.reads.DecidedSetting;
import coop.cirrane.core.reads.KeySelection;
import coop.cirrane.core.reads.SettingOverrides;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.table.KeyValue;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The routes that report the values of keys. {@link ValueProofRoutes} proves them. */
final class ValueRoutes {
  private final LedgerArchive archive;
  private final LedgerGateway gateway;

  ValueRoutes(LedgerArchive archive, LedgerGateway gateway) {
    this.archive = archive;
    this.gateway = gateway;
  }

  void register(Router router) {
    router.addPublicRoute(
        "GET", "/v1/values", this::getValue, "type", "key", "at_ms", "known_epoch");
    router.addPublicRoute(
        "GET", "/v1/keys", this::listKeys, "type", "prefix", "contains", "from", "limit");
    router.addPublicRoute("GET", "/v1/history", this::getHistory, "type", "key", "before", "limit");
    router.addPublicRoute("POST", "/v1/schedules", this::getSchedules, "in_force_version");
  }

  private ApiResponse getValue(ApiRequest request) throws InterruptedException {
    String type = request.getText("type");
    String key = checkKey("key", request.getText("key"));
    long atMs = request.getInteger("at_ms", 0, Limits.MAX_JSON_INTEGER, Long.MAX_VALUE);
    long knownEpoch = request.getKnownEpoch();
    gateway.awaitBarrier();
    Epoch epoch = gateway.readState(LedgerState::epoch);
    epoch.getType(type);
    SettingOverrides settings =
        new SettingOverrides(new GovernedSettings(archive, epoch.number()), atMs);
    PresentTime present = gateway.readPresentTime();
    return gateway.runQuery(
        request,
        () ->
            request.createProofResponse(readValue(type, key, atMs, present, settings, knownEpoch)));
  }

  /** {@code atMs} is {@link Long#MAX_VALUE} for the present. */
  private ValueResponse readValue(
      String type,
      String key,
      long atMs,
      PresentTime present,
      SettingOverrides settings,
      long knownEpoch) {
    KeyValue latest =
        archive
            .findLatestValue(type, key)
            .orElseThrow(
                () ->
                    new ApiException(
                        ErrorCode.NOT_FOUND,
                        "no passed " + type + " proposal has set the key \"" + key + "\""));
    long timeMs = atMs == Long.MAX_VALUE ? present.getTimeMs(archive, type, key, latest) : atMs;
    KeyValue value =
        archive
            .findValueInForce(type, key, latest, atMs, timeMs)
            .orElseThrow(
                () ->
                    new ApiException(
                        ErrorCode.NOT_FOUND,
                        "no version of the %s key \"%s\" is in force at %s; its history lists %d"
                            .formatted(type, key, Instant.ofEpochMilli(timeMs), latest.version())));
    if (settings.isOverridden(
        new ValueKey(type, key),
        new DecidedSetting(value.value(), value.ledgerIndex(), value.changedMs()))) {
      throw new ApiException(
          ErrorCode.NOT_FOUND,
          "version %d of the %s key \"%s\" is not in force at %s, because a decision under another key has changed or removed that setting"
              .formatted(value.version(), type, key, Instant.ofEpochMilli(timeMs)));
    }
    return new ValueResponse(
        value.value(),
        value.version(),
        value.ledgerIndex(),
        archive.createReceipt(
            value.ledgerIndex(), archive.findLatestHead().orElseThrow(), knownEpoch));
  }

  private ApiResponse listKeys(ApiRequest request) throws InterruptedException {
    String prefix = checkKey("prefix", request.findText("prefix").orElse(""));
    String part = checkKey("contains", request.findText("contains").orElse(""));
    int pageSize = request.getPageSize();
    gateway.awaitBarrier();
    Optional<String> type = request.findText("type");
    type.ifPresent(gateway.readState(LedgerState::epoch)::getType);
    KeySelection selection =
        KeySelection.parse(type.orElse(null), prefix, request.findText("from").orElse(null));
    PresentTime present = gateway.readPresentTime();
    return gateway.runQuery(
        request,
        () -> {
          try (ScheduleReader reader = new ScheduleReader(archive, present)) {
            return ApiResponse.createJson(reader.readKeys(selection, part, pageSize));
          }
        });
  }

  private ApiResponse getHistory(ApiRequest request) throws InterruptedException {
    String type = request.getText("type");
    String key = checkKey("key", request.getText("key"));
    long endIndex = request.getIndex("before", Limits.MAX_JSON_INTEGER);
    int pageSize = request.getPageSize();
    gateway.awaitBarrier();
    Epoch epoch = gateway.readState(LedgerState::epoch);
    epoch.getType(type);
    SettingOverrides settings =
        new SettingOverrides(new GovernedSettings(archive, epoch.number()), Long.MAX_VALUE);
    PresentTime present = gateway.readPresentTime();
    return gateway.runQuery(
        request,
        () -> {
          long nowMs =
              archive
                  .findLatestValue(type, key)
                  .map(latest -> present.getTimeMs(archive, type, key, latest))
                  .orElse(present.ledgerTimeMs());
          KeyHistory page = archive.readHistory(type, key, endIndex, pageSize, nowMs);
          return ApiResponse.createJson(
              new KeyHistory(
                  page.versions().stream()
                      .map(
                          version ->
                              version.status() == KeyHistory.Status.IN_FORCE
                                      && settings.isOverridden(
                                          new ValueKey(type, key),
                                          new DecidedSetting(
                                              version.value(),
                                              version.ledgerIndex(),
                                              version.startMs()))
                                  ? version.withStatus(KeyHistory.Status.REPLACED)
                                  : version)
                      .toList(),
                  page.nextIndex()));
        });
  }

  private ApiResponse getSchedules(ApiRequest request) throws InterruptedException {
    List<ValueKey> keys = parseKeys(request);
    // Clients of earlier releases refuse an unknown field.
    boolean includesInForce = request.getBoolean("in_force_version");
    gateway.awaitBarrier();
    PresentTime present = gateway.readPresentTime();
    return gateway.runQuery(
        request,
        () -> {
          List<KeySchedule> schedules = new ArrayList<>();
          try (ScheduleReader reader = new ScheduleReader(archive, present)) {
            for (int index = 0; index < keys.size() && reader.hasCapacity(); index++) {
              KeySchedule schedule =
                  reader.readSchedule(keys.get(index).type(), keys.get(index).key());
              schedules.add(includesInForce ? schedule : schedule.withoutInForceVersion());
            }
          }
          return ApiResponse.createJson(new KeySchedule.Page(schedules));
        });
  }

  static List<ValueKey> parseKeys(ApiRequest request) {
    KeySchedule.Key[] keys = request.parseBody(KeySchedule.Key[].class);
    checkArgument(
        keys.length >= 1 && keys.length <= ApiLimits.MAX_ITEMS_PER_REQUEST,
        "the body must be an array of 1 to %s keys",
        ApiLimits.MAX_ITEMS_PER_REQUEST);
    checkArgument(
        Arrays.stream(keys).allMatch(key -> key != null && key.type() != null && key.key() != null),
        "each element must have type and key");
    return Arrays.stream(keys).map(key -> new ValueKey(key.type(), key.key())).toList();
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
