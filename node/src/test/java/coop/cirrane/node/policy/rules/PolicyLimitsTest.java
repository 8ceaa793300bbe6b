package coop.cirrane.node.policy.rules;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PolicyLimitsTest {
  @TempDir private Path directory;

  private RuleSet loadPolicy(String text) throws IOException {
    return PolicyFile.load(Files.writeString(directory.resolve("policy.yaml"), text));
  }

  private void assertRefused(String text, String expectedCause) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> loadPolicy(text)).getMessage();
    assertTrue(message.contains(expectedCause), message);
  }

  @Test
  void limitsFileSize() {
    String text = ("version: 1\n" + "# padding\n".repeat(1 << 17)).substring(0, 1 << 20);
    assertDoesNotThrow(() -> loadPolicy(text));
    assertRefused(text + "\n", "at most 1048576 bytes");
  }

  @Test
  void limitsRuleCount() {
    String rule = "- {when: 'key in offenders', vote: no}\n";
    String text = "version: 1\nrules:\n" + rule.repeat(256);
    assertDoesNotThrow(() -> loadPolicy(text));
    assertRefused(text + rule, "at most 256 rules");
  }
}
