package coop.cirrane.core.epoch;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** The root of trust of a ledger. Its hash is the ledger ID. */
public final class Genesis implements Encodable {
  private final String name;
  private final int commitQuorumPercent;
  private final List<ProposalType> types;
  private final Snapshot snapshot;
  private final Digest ledgerId;

  /**
   * A {@code commitQuorumPercent} of 0 selects the least quorum above two-thirds. If {@code
   * snapshot} has a charter, {@code types} and {@code charter_change} replace that charter's types.
   */
  public Genesis(
      String name, int commitQuorumPercent, Collection<ProposalType> types, Snapshot snapshot) {
    Limits.checkIdentifier("name", name);
    checkArgument(
        commitQuorumPercent == 0 || (commitQuorumPercent >= 67 && commitQuorumPercent <= 100),
        "commit_quorum_percent must be absent or in 67..100, got %s",
        commitQuorumPercent);
    checkArgument(snapshot.epoch() == 0, "genesis epoch must be 0, got %s", snapshot.epoch());
    checkArgument(
        snapshot.voterTable().isDefault(), "each voter_number of a genesis must be the node index");
    this.name = name;
    this.commitQuorumPercent = commitQuorumPercent;
    if (snapshot.charter().isEmpty()) {
      this.types = ProposalType.sortByName(types, Limits.MAX_TYPE_COUNT);
      this.snapshot = snapshot;
    } else {
      Charter charter = Charter.create(types, snapshot.charter().get().quotas());
      this.types = charter.types();
      this.snapshot =
          new Snapshot(
              snapshot.rulesVersion(),
              0,
              snapshot.members(),
              snapshot.nodes(),
              Optional.of(charter));
    }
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

  /** Returns the types of epoch 0. {@link Epoch#types} has those of a later epoch. */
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
    return Epoch.createFirst(this).getType(typeName);
  }

  public Optional<ProposalType> findType(String typeName) {
    return Epoch.createFirst(this).findType(typeName);
  }
}
