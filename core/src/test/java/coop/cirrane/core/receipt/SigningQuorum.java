package coop.cirrane.core.receipt;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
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
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.BlsSigner;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Holds the keys of all four nodes and of one member, and signs whatever a test asks for. The
 * signatures are valid, so only the verifier's other checks can refuse a false claim.
 */
final class SigningQuorum {
  static final SignatureScheme SCHEME = ModelledSignatureScheme.INSTANCE;
  static final Digest OTHER_HASH = new Digest(1, 2, 3, 4);
  static final String MEMBER_ID = "member";
  static final int NODE_WEIGHT = 25;

  private SigningQuorum() {}

  static Epoch createFirstEpoch(int rulesVersion) {
    List<MemberInfo> members = List.of(new MemberInfo(MEMBER_ID, getMemberKey().getPublicKey()));
    List<NodeInfo> nodes = IntStream.range(0, 4).mapToObj(SigningQuorum::createNode).toList();
    Snapshot snapshot =
        rulesVersion == RulesVersion.FIRST
            ? Snapshot.createVersion1(0, members, nodes)
            : new Snapshot(rulesVersion, 0, members, nodes, Optional.of(Charter.DEFAULT));
    return Epoch.createFirst(new Genesis("test", 0, ProposalType.DEFAULTS, snapshot));
  }

  static Epoch createNextEpoch(Epoch epoch, SnapshotChange... changes) {
    return new Epoch(
        epoch.genesis(),
        SnapshotChange.applyAll(epoch.snapshot(), epoch.number() + 1, List.of(changes)));
  }

  static EpochTransition signTransition(Epoch closed, Epoch next) {
    BlockHeader header =
        new BlockHeader(
            closed.number(),
            closed.snapshot().hash(),
            0,
            1,
            Views.BASE_VIEW,
            OTHER_HASH,
            0,
            0,
            OTHER_HASH,
            0,
            OTHER_HASH,
            0,
            OTHER_HASH,
            OTHER_HASH,
            next.snapshot().hash(),
            Digest.ZERO);
    return new EpochTransition(
        signHead(closed, header),
        SnapshotChange.computeDifference(closed.snapshot(), next.snapshot()));
  }

  /** Returns a header whose batch and whose ledger are both the leaves of {@code tree}. */
  static BlockHeader createHeader(long epochNumber, Digest snapshotHash, MerkleTree tree) {
    Digest root = tree.computeRoot();
    return new BlockHeader(
        epochNumber,
        snapshotHash,
        0,
        1,
        Views.BASE_VIEW,
        OTHER_HASH,
        0,
        0,
        OTHER_HASH,
        tree.size(),
        root,
        tree.size(),
        root,
        OTHER_HASH,
        Digest.ZERO,
        Digest.ZERO);
  }

  static BlockHeader createHeader(long epochNumber, Digest snapshotHash) {
    return createHeader(epochNumber, snapshotHash, new MerkleTree(List.of(OTHER_HASH)));
  }

  static Head signHead(Epoch epoch) {
    return signHead(epoch, createHeader(epoch.number(), epoch.snapshot().hash()));
  }

  static Head signHead(Epoch epoch, BlockHeader header) {
    return signHead(epoch, header, 0, 1, 2);
  }

  static Head signHead(Epoch epoch, BlockHeader header, int... signerIndexes) {
    Statement statement = new Statement(VoteKind.FINALIZE, header.view(), header.computeHash());
    Attestation.Aggregate aggregate =
        signAggregate(statement.toSignedBytes(epoch.id()), signerIndexes);
    return new Head(header, aggregate.signers(), aggregate.signature());
  }

  static Attestation.Aggregate signAggregate(byte[] message, int... signerIndexes) {
    List<BlsSignature> signatures =
        Arrays.stream(signerIndexes).mapToObj(index -> getBlsKey(index).sign(message)).toList();
    return new Attestation.Aggregate(
        NodeSet.of(4, Arrays.stream(signerIndexes)), SCHEME.aggregate(signatures).orElseThrow());
  }

  static BlsSigner getBlsKey(int nodeIndex) {
    return ModelledSignatureScheme.createBlsSigner(new byte[] {1, (byte) nodeIndex});
  }

  static Ed25519Signer getEd25519Key(int nodeIndex) {
    return ModelledSignatureScheme.createEd25519Signer(new byte[] {2, (byte) nodeIndex});
  }

  static Ed25519Signer getMemberKey() {
    return ModelledSignatureScheme.createEd25519Signer(new byte[] {3});
  }

  static NodeInfo createNode(int index) {
    return new NodeInfo(
        "node-" + index,
        MEMBER_ID,
        NODE_WEIGHT,
        "region",
        "node-" + index + ".invalid:1",
        getBlsKey(index).getPublicKey(),
        getBlsKey(index).provePossession(),
        getEd25519Key(index).getPublicKey(),
        new Digest(0, 0, 1, index));
  }
}
