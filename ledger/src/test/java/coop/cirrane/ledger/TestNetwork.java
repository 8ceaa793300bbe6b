package coop.cirrane.ledger;

import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Charter;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Quotas;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsPrivateKey;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.BlsSigner;
import coop.cirrane.crypto.Ed25519PrivateKey;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A genesis with all of its private keys, which follow from the node and member IDs. Node i is
 * {@code getNodeId(i)}, so IDs sort in index order; it belongs to member i modulo the member count.
 * The genesis has rules version 3, whose history {@link TestChain} builds; see {@link
 * #withRulesVersion}.
 */
public final class TestNetwork {
  /** A type with threshold 80 and no effect on the snapshot. */
  public static final String CHARTER_TYPE = "charter_amendment";

  public static final int MEMBER_COUNT = 8;

  private final SignatureScheme scheme;
  private final Map<String, BlsSigner> blsSigners = new HashMap<>();
  private final Map<String, Ed25519Signer> ed25519Signers = new HashMap<>();
  private final Map<Ed25519PublicKey, String> keyIds = new HashMap<>();
  private final Genesis genesis;
  private long nextNonce;

  /** {@code scheme} is {@link NativeSignatureScheme} or {@link ModelledSignatureScheme}. */
  public TestNetwork(
      SignatureScheme scheme, int commitQuorumPercent, int regionCount, int[] weights) {
    this(scheme, commitQuorumPercent, regionCount, MEMBER_COUNT, weights);
  }

  public TestNetwork(
      SignatureScheme scheme,
      int commitQuorumPercent,
      int regionCount,
      int memberCount,
      int[] weights) {
    this.scheme = scheme;
    List<MemberInfo> members =
        IntStream.range(0, memberCount)
            .mapToObj(TestNetwork::getMemberId)
            .map(memberId -> new MemberInfo(memberId, getEd25519Signer(memberId).getPublicKey()))
            .toList();
    List<NodeInfo> nodes =
        IntStream.range(0, weights.length)
            .mapToObj(
                index ->
                    createNode(
                        getNodeId(index),
                        getMemberId(index % memberCount),
                        weights[index],
                        "region-" + index % regionCount))
            .toList();
    List<ProposalType> types = new ArrayList<>(ProposalType.DEFAULTS);
    types.add(new ProposalType(CHARTER_TYPE, 80));
    Snapshot snapshot =
        new Snapshot(RulesVersion.THIRD, 0, members, nodes, Optional.of(Charter.DEFAULT));
    genesis = new Genesis("test", commitQuorumPercent, types, snapshot);
  }

  private TestNetwork(SignatureScheme scheme, Genesis genesis) {
    this.scheme = scheme;
    this.genesis = genesis;
  }

  /** Returns a network with the same keys whose genesis has rules version 1. */
  public TestNetwork withVersion1Genesis() {
    Snapshot snapshot = genesis.snapshot();
    return new TestNetwork(
        scheme,
        new Genesis(
            genesis.name(),
            genesis.commitQuorumPercent(),
            genesis.types().stream()
                .filter(type -> !type.name().equals(ProposalType.CHARTER_CHANGE))
                .toList(),
            Snapshot.createVersion1(0, snapshot.members(), snapshot.nodes())));
  }

  /** Returns a network with the same keys whose genesis has {@code rulesVersion}, 2 or later. */
  public TestNetwork withRulesVersion(int rulesVersion) {
    Snapshot base = genesis.snapshot();
    Snapshot snapshot = new Snapshot(rulesVersion, 0, base.members(), base.nodes(), base.charter());
    return new TestNetwork(
        scheme,
        new Genesis(genesis.name(), genesis.commitQuorumPercent(), genesis.types(), snapshot));
  }

  /** Returns a network with the same keys whose genesis has {@code quotas}. */
  public TestNetwork withQuotas(Quotas quotas) {
    Snapshot snapshot =
        SnapshotChange.applyAll(
            genesis.snapshot(), 0, List.of(new SnapshotChange.SetQuotas(quotas)));
    return new TestNetwork(
        scheme,
        new Genesis(genesis.name(), genesis.commitQuorumPercent(), genesis.types(), snapshot));
  }

  public static TestNetwork createModelled(int... weights) {
    return new TestNetwork(ModelledSignatureScheme.INSTANCE, 0, 1, weights);
  }

  public static TestNetwork createNative(int... weights) {
    return new TestNetwork(NativeSignatureScheme.INSTANCE, 0, 1, weights);
  }

  public static String getNodeId(int nodeIndex) {
    return String.format(Locale.ROOT, "node-%04d", nodeIndex);
  }

  public static String getMemberId(int memberIndex) {
    return "member-" + memberIndex;
  }

  public Genesis genesis() {
    return genesis;
  }

  public SignatureScheme scheme() {
    return scheme;
  }

  public synchronized BlsSigner getBlsSigner(String id) {
    return blsSigners.computeIfAbsent(
        id,
        _ ->
            isModelled()
                ? ModelledSignatureScheme.createBlsSigner(deriveSeed("bls/" + id))
                : BlsPrivateKey.fromSeed(deriveSeed("bls/" + id)));
  }

  /** Returns the signer of a node or a member. */
  public synchronized Ed25519Signer getEd25519Signer(String id) {
    return ed25519Signers.computeIfAbsent(
        id,
        _ ->
            isModelled()
                ? ModelledSignatureScheme.createEd25519Signer(deriveSeed(id))
                : Ed25519PrivateKey.fromSeed(deriveSeed(id)));
  }

  public synchronized NodeInfo createNode(
      String nodeId, String memberId, int weight, String region) {
    BlsSigner blsSigner = getBlsSigner(nodeId);
    keyIds.put(getEd25519Signer(nodeId).getPublicKey(), nodeId);
    return new NodeInfo(
        nodeId,
        memberId,
        weight,
        region,
        nodeId + ".invalid:1",
        blsSigner.getPublicKey(),
        blsSigner.provePossession(),
        getEd25519Signer(nodeId).getPublicKey(),
        getTlsKeyHash(nodeId));
  }

  /** Returns the ID from which {@link #createNode} derived the signing keys of {@code node}. */
  public synchronized String getKeyId(NodeInfo node) {
    return keyIds.getOrDefault(node.ed25519Key(), node.nodeId());
  }

  public Digest getTlsKeyHash(String nodeId) {
    return Digest.fromBytes(deriveSeed("tls/" + nodeId));
  }

  /** Returns a proposal of member 0 with a new nonce. */
  public SignedProposal createProposal(String type, String key, String value, long deadlineMs) {
    return createProposal(getMemberId(0), type, key, value, deadlineMs, Proposal.ANY_VERSION);
  }

  public SignedProposal createProposal(
      String memberId,
      String type,
      String key,
      String value,
      long deadlineMs,
      long expectedVersion) {
    Ed25519Signer signer = getEd25519Signer(memberId);
    return SignedProposal.sign(
        genesis.ledgerId(),
        new Proposal(
            memberId,
            signer.getPublicKey(),
            type,
            key,
            value,
            deadlineMs,
            expectedVersion,
            nextNonce++),
        signer);
  }

  /** Returns a proposal of member 0. Equal arguments give the same proposal. */
  public SignedProposal createProposal(
      List<KeyChange> changes, String rationale, OptionalLong effectiveMs, long deadlineMs) {
    Ed25519Signer signer = getEd25519Signer(getMemberId(0));
    return SignedProposal.sign(
        genesis.ledgerId(),
        new Proposal(
            getMemberId(0), signer.getPublicKey(), changes, rationale, effectiveMs, deadlineMs, 0),
        signer);
  }

  public Withdrawal createWithdrawal(SignedProposal signed) {
    return Withdrawal.sign(
        genesis.ledgerId(), signed.id(), getEd25519Signer(signed.proposal().memberId()));
  }

  /** Returns the value of the membership change that adds {@code node}. */
  public static String formatNodeAddition(NodeInfo node) {
    return String.format(
        Locale.ROOT,
        """
        {"action":"add_node","node":{"member_id":"%s","weight":%d,"region":"%s","address":"%s",\
        "bls_key":"%s","proof_of_possession":"%s","ed25519_key":"%s","tls_key_hash":"%s"}}""",
        node.memberId(),
        node.weight(),
        node.region(),
        node.address(),
        node.blsKey(),
        node.proofOfPossession(),
        node.ed25519Key(),
        node.tlsKeyHash());
  }

  /** Returns an Ed25519 signature for one signer, and a BLS aggregate for several. */
  public Attestation attest(Epoch epoch, byte[] message, int... nodeIndexes) {
    return nodeIndexes.length == 1
        ? new Attestation.Single(
            nodeIndexes[0],
            getEd25519Signer(epoch.snapshot().getNode(nodeIndexes[0]).nodeId()).sign(message))
        : attestAggregate(epoch, message, nodeIndexes);
  }

  public Attestation.Aggregate attestAggregate(Epoch epoch, byte[] message, int... nodeIndexes) {
    List<BlsSignature> signatures =
        Arrays.stream(nodeIndexes)
            .mapToObj(index -> getBlsSigner(epoch.snapshot().getNode(index).nodeId()).sign(message))
            .toList();
    return new Attestation.Aggregate(
        NodeSet.of(epoch.snapshot().nodeCount(), Arrays.stream(nodeIndexes)),
        scheme.aggregate(signatures).orElseThrow());
  }

  public BallotRecord signSheet(
      Epoch epoch, Digest openingHash, ChoiceVector choices, int... nodeIndexes) {
    return new BallotRecord(
        choices,
        attest(epoch, new Sheet(openingHash, choices).toSignedBytes(epoch.id()), nodeIndexes));
  }

  /** Signs one leaf per batch. See {@link #parseChoices}. */
  public BallotSet signSet(Epoch epoch, int nodeIndex, Map<Digest, String> choicesByBatch) {
    List<BallotLeaf> leaves =
        new TreeMap<>(choicesByBatch)
            .entrySet().stream()
                .map(
                    leaf ->
                        new BallotLeaf(
                            leaf.getKey(), SparseChoices.of(parseChoices(leaf.getValue()))))
                .toList();
    return new BallotSet(
        nodeIndex,
        leaves,
        getEd25519Signer(epoch.snapshot().getNode(nodeIndex).nodeId())
            .sign(BallotSet.toSignedBytes(epoch.id(), leaves)));
  }

  public LateBallots signLateBallots(
      Epoch epoch, int nodeIndex, int sequence, Digest proposalId, Choice choice) {
    List<LateBallots.Item> items = List.of(new LateBallots.Item(proposalId, choice));
    return new LateBallots(
        nodeIndex,
        sequence,
        items,
        getEd25519Signer(epoch.snapshot().getNode(nodeIndex).nodeId())
            .sign(LateBallots.toSignedBytes(epoch.id(), sequence, items)));
  }

  /** Returns a head that all nodes of {@code epoch} have signed. */
  public Head signHead(Epoch epoch, BlockHeader header) {
    Statement statement = new Statement(VoteKind.FINALIZE, header.view(), header.computeHash());
    Attestation.Aggregate aggregate =
        attestAggregate(
            epoch,
            statement.toSignedBytes(epoch.id()),
            IntStream.range(0, epoch.snapshot().nodeCount()).toArray());
    return new Head(header, aggregate.signers(), aggregate.signature());
  }

  /** Parses one character per position: y, n, a, or - for blank. */
  public static ChoiceVector parseChoices(String text) {
    return ChoiceVector.create(
        text.length(), index -> Choice.values()["-yna".indexOf(text.charAt(index))]);
  }

  private boolean isModelled() {
    return scheme == ModelledSignatureScheme.INSTANCE;
  }

  private static byte[] deriveSeed(String label) {
    return Digest.hash(label.getBytes(StandardCharsets.UTF_8)).toBytes();
  }
}
