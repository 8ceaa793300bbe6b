package coop.cirrane.core.proposal;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ValueScheduleTest {
  @Test
  void agreesWithTheTestVectors() throws IOException {
    Path file = Path.of(System.getProperty("cirrane.root"), "test-vectors", "schedules.json");
    for (JsonNode testCase : Json.readFile(file, JsonNode.class)) {
      ValueSchedule<Integer> schedule = new ValueSchedule<>();
      int index = 0;
      for (JsonNode version : testCase.get("versions")) {
        JsonNode effectiveMs = version.get("effective_ms");
        assertEquals(
            version.get("cancels").valueStream().map(JsonNode::intValue).toList(),
            schedule.addVersion(
                index++,
                effectiveMs.isNull()
                    ? OptionalLong.empty()
                    : OptionalLong.of(effectiveMs.longValue()),
                version.get("passed_ms").longValue()),
            testCase.get("description").asText());
      }
    }
  }
}
