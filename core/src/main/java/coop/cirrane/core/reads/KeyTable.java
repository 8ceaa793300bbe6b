package coop.cirrane.core.reads;

import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.api.KeySchedule;
import java.util.List;

/** Keys under one header, with one schedule for each. */
public record KeyTable(KeyList list, List<KeySchedule> schedules) {}
