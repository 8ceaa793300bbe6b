package coop.cirrane.core.epoch;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import java.util.Objects;

/**
 * The software that a node says it runs. No rule depends on it.
 *
 * @param latestRulesVersion the node implements this version and all earlier ones
 */
public record Release(String softwareVersion, int latestRulesVersion) implements Encodable {
  public static final Release CURRENT =
      new Release(
          Objects.requireNonNullElse(
              Release.class.getPackage().getImplementationVersion(), "unpackaged"),
          RulesVersion.LATEST);

  public Release {
    Limits.checkIdentifier("software_version", softwareVersion);
    checkArgument(
        latestRulesVersion >= RulesVersion.SECOND && latestRulesVersion <= RulesVersion.MAX,
        "latest_rules_version must be in %s..%s, got %s",
        RulesVersion.SECOND,
        RulesVersion.MAX,
        latestRulesVersion);
  }

  public static Release read(ByteReader reader) {
    return new Release(reader.readString(Limits.MAX_IDENTIFIER_LENGTH), reader.readByte());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeString(softwareVersion).writeByte(latestRulesVersion);
  }
}
