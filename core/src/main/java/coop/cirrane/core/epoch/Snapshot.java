package coop.cirrane.core.epoch;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.crypto.BlsKeyTable;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.SignatureScheme;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rules version, charter, nodes, members, keys and weights of one epoch. Both lists are sorted
 * by ID, and a node's index is its position in the list. The constructor checks every rule that
 * needs no cryptography.
 */
public final class Snapshot implements Encodable {
  /** Marks the byte that holds a later version than 1, whose encoding starts with the epoch. */
  private static final int VERSION_FLAG = 0x80;

  /** Precedes a voter table other than the default one. A charter starts with a lower byte. */
  private static final int VOTER_TABLE_MARKER = 0x7f;

  private final int rulesVersion;
  private final Optional<Charter> charter;
  private final long epoch;
  private final List<MemberInfo> members;
  private final List<NodeInfo> nodes;
  private final Map<String, MemberInfo> membersById;
  private final Map<String, Integer> nodeIndexesById;
  private final VoterTable voterTable;

  /**
   * Each voter number in the high half and its node index in the low one, ascending. Every record
   * needs a lookup, and those in a map of boxed numbers miss the CPU's caches.
   */
  private final long[] sortedVoters;

  private final int[] weights;
  private final BlsKeyTable blsKeys;
  private final long totalWeight;

  /** A block with many governance changes creates a snapshot for each, and hashes none. */
  private final Supplier<Digest> hash = Suppliers.memoize(() -> Domain.SNAPSHOT.hash(this));

  /** Creates a snapshot of the latest rules version, with the default charter. */
  public Snapshot(long epoch, Collection<MemberInfo> members, Collection<NodeInfo> nodes) {
    this(RulesVersion.LATEST, epoch, members, nodes, Optional.of(Charter.DEFAULT));
  }

  /** Creates a snapshot in which each voter number is the node index. */
  public Snapshot(
      int rulesVersion,
      long epoch,
      Collection<MemberInfo> members,
      Collection<NodeInfo> nodes,
      Optional<Charter> charter) {
    this(rulesVersion, epoch, members, nodes, charter, VoterTable.createDefault(nodes.size()));
  }

  /** {@code voterTable} follows the order of the node IDs, whatever the order of {@code nodes}. */
  public Snapshot(
      int rulesVersion,
      long epoch,
      Collection<MemberInfo> members,
      Collection<NodeInfo> nodes,
      Optional<Charter> charter,
      VoterTable voterTable) {
    checkArgument(
        rulesVersion >= RulesVersion.FIRST && rulesVersion <= RulesVersion.MAX,
        "rules_version must be in %s..%s, got %s",
        RulesVersion.FIRST,
        RulesVersion.MAX,
        rulesVersion);
    checkArgument(
        charter.isEmpty() == (rulesVersion == RulesVersion.FIRST),
        "a snapshot has a charter exactly if its rules_version is above 1, got %s",
        rulesVersion);
    checkArgument(epoch >= 0, "epoch must be >= 0, got %s", epoch);
    checkArgument(
        nodes.size() >= Limits.MIN_NODE_COUNT && nodes.size() <= Limits.MAX_NODE_COUNT,
        "node count must be in %s..%s, got %s",
        Limits.MIN_NODE_COUNT,
        Limits.MAX_NODE_COUNT,
        nodes.size());
    checkArgument(
        members.size() <= Limits.MAX_MEMBER_COUNT,
        "member count must be <= %s, got %s",
        Limits.MAX_MEMBER_COUNT,
        members.size());
    checkArgument(
        voterTable.voterNumbers().size() == nodes.size(),
        "expected %s voter numbers, got %s",
        nodes.size(),
        voterTable.voterNumbers().size());
    checkArgument(
        rulesVersion >= RulesVersion.FOURTH || voterTable.isDefault(),
        "voter numbers need rules_version %s or later, got %s",
        RulesVersion.FOURTH,
        rulesVersion);
    this.voterTable = voterTable;
    this.rulesVersion = rulesVersion;
    this.charter = charter;
    this.epoch = epoch;
    this.members = ImmutableList.sortedCopyOf(Comparator.comparing(MemberInfo::memberId), members);
    this.nodes = ImmutableList.sortedCopyOf(Comparator.comparing(NodeInfo::nodeId), nodes);
    weights = this.nodes.stream().mapToInt(NodeInfo::weight).toArray();
    blsKeys = new BlsKeyTable(Lists.transform(this.nodes, NodeInfo::blsKey));
    totalWeight = Arrays.stream(weights).asLongStream().sum();
    membersById = new HashMap<>();
    nodeIndexesById = new HashMap<>();
    sortedVoters = new long[weights.length];
    Arrays.setAll(sortedVoters, index -> (long) getVoterNumber(index) << Integer.SIZE | index);
    Arrays.sort(sortedVoters);
    buildIndexes();
  }

  /**
   * Shares all that weights do not affect with {@code base}. Requires that {@code nodes} differ
   * from its nodes only in their weights, and have their order.
   */
  Snapshot(Snapshot base, long epoch, List<NodeInfo> nodes) {
    checkArgument(epoch >= 0, "epoch must be >= 0, got %s", epoch);
    this.epoch = epoch;
    this.nodes = ImmutableList.copyOf(nodes);
    rulesVersion = base.rulesVersion;
    charter = base.charter;
    members = base.members;
    voterTable = base.voterTable;
    membersById = base.membersById;
    nodeIndexesById = base.nodeIndexesById;
    sortedVoters = base.sortedVoters;
    blsKeys = base.blsKeys;
    weights = this.nodes.stream().mapToInt(NodeInfo::weight).toArray();
    totalWeight = Arrays.stream(weights).asLongStream().sum();
    this.nodes.forEach(this::checkWeight);
  }

  public static Snapshot createVersion1(
      long epoch, Collection<MemberInfo> members, Collection<NodeInfo> nodes) {
    return new Snapshot(RulesVersion.FIRST, epoch, members, nodes, Optional.empty());
  }

  private void buildIndexes() {
    Set<Object> keys = new HashSet<>();
    for (MemberInfo member : members) {
      String memberId = member.memberId();
      checkArgument(membersById.put(memberId, member) == null, "duplicate member_id %s", memberId);
      checkArgument(keys.add(member.key()), "member %s has a duplicate key", memberId);
    }
    for (NodeInfo node : nodes) {
      String nodeId = node.nodeId();
      checkArgument(
          nodeIndexesById.put(nodeId, nodeIndexesById.size()) == null,
          "duplicate node_id %s",
          nodeId);
      checkArgument(
          membersById.containsKey(node.memberId()),
          "node %s has unknown member_id %s",
          nodeId,
          node.memberId());
      checkArgument(
          keys.add(node.blsKey()) && keys.add(node.ed25519Key()) && keys.add(node.tlsKeyHash()),
          "node %s has a duplicate key",
          nodeId);
      checkWeight(node);
    }
  }

  private void checkWeight(NodeInfo node) {
    checkArgument(
        3L * node.weight() < totalWeight,
        "node %s must hold less than a third of the total weight %s, got %s",
        node.nodeId(),
        totalWeight,
        node.weight());
  }

  public static Snapshot read(ByteReader reader) {
    boolean hasCharter = reader.peekByte() >= VERSION_FLAG;
    int rulesVersion = hasCharter ? reader.readByte() - VERSION_FLAG : RulesVersion.FIRST;
    Optional<VoterTable> explicitTable = Optional.empty();
    if (hasCharter && reader.peekByte() == VOTER_TABLE_MARKER) {
      reader.skipFixed(1);
      explicitTable = Optional.of(VoterTable.read(reader));
      checkArgument(!explicitTable.get().isDefault(), "the default voter table must be omitted");
    }
    Optional<Charter> charter = hasCharter ? Optional.of(Charter.read(reader)) : Optional.empty();
    long epoch = reader.readLong();
    List<MemberInfo> members = reader.readList(Limits.MAX_MEMBER_COUNT, MemberInfo::read);
    List<NodeInfo> nodes = reader.readList(Limits.MAX_NODE_COUNT, NodeInfo::read);
    VoterTable voterTable = explicitTable.orElseGet(() -> VoterTable.createDefault(nodes.size()));
    Snapshot snapshot = new Snapshot(rulesVersion, epoch, members, nodes, charter, voterTable);
    checkArgument(
        members.equals(snapshot.members) && nodes.equals(snapshot.nodes),
        "members and nodes must be sorted by ID");
    return snapshot;
  }

  @Override
  public void write(ByteWriter writer) {
    if (charter.isPresent()) {
      writer.writeByte(VERSION_FLAG + rulesVersion);
      if (!voterTable.isDefault()) {
        writer.writeByte(VOTER_TABLE_MARKER).write(voterTable);
      }
      writer.write(charter.get());
    }
    writer.writeLong(epoch).writeList(members).writeList(nodes);
  }

  /**
   * Throws {@link IllegalArgumentException} for an unusable key. Costs one pairing check per node.
   */
  public void verifyKeys(SignatureScheme scheme) {
    members.forEach(member -> member.verifyKey(scheme));
    var proofs =
        nodes.stream().map(node -> Map.entry(node.blsKey(), node.proofOfPossession())).toList();
    if (!scheme.verifyAllPossessions(proofs)
        || !nodes.stream().allMatch(node -> scheme.isValidKey(node.ed25519Key()))) {
      // These checks cost twice as much, and name the node.
      nodes.forEach(node -> node.verifyKeys(scheme));
    }
  }

  public int rulesVersion() {
    return rulesVersion;
  }

  /** Empty for rules version 1, whose types are those of the genesis. */
  public Optional<Charter> charter() {
    return charter;
  }

  public long epoch() {
    return epoch;
  }

  public Digest hash() {
    return hash.get();
  }

  public List<MemberInfo> members() {
    return members;
  }

  public List<NodeInfo> nodes() {
    return nodes;
  }

  public int nodeCount() {
    return weights.length;
  }

  public long totalWeight() {
    return totalWeight;
  }

  public NodeInfo getNode(int nodeIndex) {
    return nodes.get(nodeIndex);
  }

  List<BlsPublicKey> selectBlsKeys(NodeSet signers) {
    return blsKeys.selectKeys(BitSet.valueOf(signers.toBitmap()));
  }

  public int getWeight(int nodeIndex) {
    return weights[nodeIndex];
  }

  public long sumWeight(NodeSet nodeSet) {
    return nodeSet.stream().mapToLong(this::getWeight).sum();
  }

  /** Returns the index of {@code nodeId}, or -1 if the node is not in this snapshot. */
  public int indexOf(String nodeId) {
    return nodeIndexesById.getOrDefault(nodeId, -1);
  }

  /** Before rules version 4 it is the default table, whose numbers hold in this epoch only. */
  public VoterTable voterTable() {
    return voterTable;
  }

  public int getVoterNumber(int nodeIndex) {
    return voterTable.voterNumbers().get(nodeIndex);
  }

  /** Returns the node index of {@code voterNumber}, or -1 if the voter is not in this snapshot. */
  public int indexOfVoter(int voterNumber) {
    int index = ~Arrays.binarySearch(sortedVoters, ((long) voterNumber << Integer.SIZE) - 1);
    return index < sortedVoters.length && sortedVoters[index] >> Integer.SIZE == voterNumber
        ? (int) sortedVoters[index]
        : -1;
  }

  public int nextVoterNumber() {
    return voterTable.nextVoterNumber();
  }

  public Optional<MemberInfo> findMember(String memberId) {
    return Optional.ofNullable(membersById.get(memberId));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Snapshot snapshot && hash().equals(snapshot.hash());
  }

  @Override
  public int hashCode() {
    return hash().hashCode();
  }
}
