package coop.cirrane.core.epoch;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The root of trust of a ledger. Its hash is the ledger ID. */
public final class Genesis implements Encodable {
  private final String name;
  private final int commitQuorumPercent;
  private final List<ProposalType> types;
  private final Map<String, ProposalType> typesByName = new HashMap<>();
  private final Snapshot snapshot;
  private final Digest ledgerId;

  /** A {@code commitQuorumPercent} of 0 selects the least quorum above two-thirds. */
  public Genesis(
      String name, int commitQuorumPercent, Collection<ProposalType> types, Snapshot snapshot) {
    Limits.checkIdentifier("name", name);
    checkArgument(
        commitQuorumPercent == 0 || (commitQuorumPercent >= 67 && commitQuorumPercent <= 100),
        "commit_quorum_percent must be absent or in 67..100, got %s",
        commitQuorumPercent);
    checkArgument(
        !types.isEmpty() && types.size() <= Limits.MAX_TYPE_COUNT,
        "type count must be in 1..%s, got %s",
        Limits.MAX_TYPE_COUNT,
        types.size());
    checkArgument(snapshot.epoch() == 0, "genesis epoch must be 0, got %s", snapshot.epoch());
    for (ProposalType type : types) {
      checkArgument(typesByName.put(type.name(), type) == null, "duplicate type %s", type.name());
    }
    this.name = name;
    this.commitQuorumPercent = commitQuorumPercent;
    this.types = ImmutableList.sortedCopyOf(Comparator.comparing(ProposalType::name), types);
    this.snapshot = snapshot;
    ledgerId = Domain.GENESIS.hash(this);
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeString(name).writeByte(commitQuorumPercent).writeList(types).write(snapshot.hash());
  }

  public String name() {
    return name;
  }

  public int commitQuorumPercent() {
    return commitQuorumPercent;
  }

  public List<ProposalType> types() {
    return types;
  }

  public Snapshot snapshot() {
    return snapshot;
  }

  public Digest ledgerId() {
    return ledgerId;
  }

  /** Throws {@link IllegalArgumentException}, which lists the types, if there is no such type. */
  @CanIgnoreReturnValue
  public ProposalType getType(String typeName) {
    return findType(typeName)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "type must be one of %s, got \"%s\""
                        .formatted(Lists.transform(types, ProposalType::name), typeName)));
  }

  public Optional<ProposalType> findType(String typeName) {
    return Optional.ofNullable(typesByName.get(typeName));
  }
}
