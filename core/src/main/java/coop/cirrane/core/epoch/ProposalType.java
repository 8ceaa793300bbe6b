package coop.cirrane.core.epoch;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A kind of proposal and the share of the total weight that passes it. */
public record ProposalType(String name, int thresholdPercent) implements Encodable {
  public static final String DISPATCH_RULE = "dispatch_rule";
  public static final String TARIFF_PARAMETER = "tariff_parameter";
  public static final String NODE_BAN = "node_ban";
  public static final String WEIGHT_CHANGE = "weight_change";
  public static final String MEMBERSHIP_CHANGE = "membership_change";
  public static final String CHARTER_CHANGE = "charter_change";

  public static final ImmutableList<ProposalType> DEFAULTS =
      ImmutableList.of(
          new ProposalType(DISPATCH_RULE, 67),
          new ProposalType(TARIFF_PARAMETER, 75),
          new ProposalType(NODE_BAN, 75),
          new ProposalType(WEIGHT_CHANGE, 80),
          new ProposalType(MEMBERSHIP_CHANGE, 80));

  public ProposalType {
    Limits.checkIdentifier("type", name);
    checkArgument(
        thresholdPercent >= 67 && thresholdPercent <= 100,
        "threshold_percent of type %s must be above two-thirds (67..100), got %s",
        name,
        thresholdPercent);
  }

  /** Returns whether a change of type {@code typeName} edits the snapshot. */
  public static boolean isGovernance(String typeName, int rulesVersion) {
    return switch (typeName) {
      case WEIGHT_CHANGE, NODE_BAN, MEMBERSHIP_CHANGE -> true;
      case CHARTER_CHANGE -> rulesVersion > RulesVersion.FIRST;
      default -> false;
    };
  }

  /** Returns whether one of {@code typeNames} {@link #isGovernance edits the snapshot}. */
  public static boolean hasGovernance(List<String> typeNames, int rulesVersion) {
    for (int index = 0; index < typeNames.size(); index++) {
      if (isGovernance(typeNames.get(index), rulesVersion)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether its keys name settings of the snapshot, which other keys can override. */
  public static boolean isSetting(String typeName) {
    return typeName.equals(WEIGHT_CHANGE) || typeName.equals(CHARTER_CHANGE);
  }

  /** Throws {@link IllegalArgumentException} for a repeated name or a count out of range. */
  static List<ProposalType> sortByName(Collection<ProposalType> types, int maxCount) {
    checkArgument(
        !types.isEmpty() && types.size() <= maxCount,
        "type count must be in 1..%s, got %s",
        maxCount,
        types.size());
    Set<String> names = new HashSet<>();
    types.forEach(type -> checkArgument(names.add(type.name), "duplicate type %s", type.name));
    return ImmutableList.sortedCopyOf(Comparator.comparing(ProposalType::name), types);
  }

  public static ProposalType read(ByteReader reader) {
    return new ProposalType(reader.readString(Limits.MAX_IDENTIFIER_LENGTH), reader.readByte());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeString(name).writeByte(thresholdPercent);
  }
}
