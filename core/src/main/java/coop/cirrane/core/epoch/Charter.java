package coop.cirrane.core.epoch;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The settings of an epoch that decisions of type {@code charter_change} edit.
 *
 * @param types sorted by name; always holds {@code charter_change}, at the highest threshold
 */
public record Charter(List<ProposalType> types, Quotas quotas) implements Encodable {
  /** A version 1 ledger with the most types still gains {@code charter_change}. */
  public static final int MAX_TYPE_COUNT = Limits.MAX_TYPE_COUNT + 1;

  public static final Charter DEFAULT = create(ProposalType.DEFAULTS, Quotas.DEFAULT);

  public Charter {
    types = ProposalType.sortByName(types, MAX_TYPE_COUNT);
    checkArgument(
        types.contains(createCharterChangeType(types)),
        "types must hold %s at the highest threshold_percent",
        ProposalType.CHARTER_CHANGE);
  }

  /** Adds {@code charter_change} to {@code types}, or raises it to their highest threshold. */
  public static Charter create(Collection<ProposalType> types, Quotas quotas) {
    List<ProposalType> completed = new ArrayList<>(types);
    completed.removeIf(type -> type.name().equals(ProposalType.CHARTER_CHANGE));
    completed.add(createCharterChangeType(types));
    return new Charter(completed, quotas);
  }

  private static ProposalType createCharterChangeType(Collection<ProposalType> types) {
    checkArgument(!types.isEmpty(), "types must not be empty");
    return new ProposalType(
        ProposalType.CHARTER_CHANGE,
        types.stream().mapToInt(ProposalType::thresholdPercent).max().orElseThrow());
  }

  public static Charter read(ByteReader reader) {
    List<ProposalType> types = reader.readList(MAX_TYPE_COUNT, ProposalType::read);
    Charter charter = new Charter(types, Quotas.read(reader));
    checkArgument(types.equals(charter.types), "types must be sorted by name");
    return charter;
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeList(types).write(quotas);
  }
}
