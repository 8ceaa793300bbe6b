package coop.cirrane.core.proposal;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.crypto.Ed25519Check;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.SignatureScheme;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A proposal with its member's signature. */
public final class SignedProposal implements Encodable {
  private final Proposal proposal;

  /** Encoded, which makes it one object instead of three or more. */
  private final byte[] signatureEncoding;

  private final Digest id;

  public SignedProposal(Proposal proposal, MemberSignature signature) {
    this(proposal, signature.encode(), proposal.computeId());
  }

  private SignedProposal(Proposal proposal, byte[] signatureEncoding, Digest id) {
    this.proposal = proposal;
    this.signatureEncoding = signatureEncoding;
    this.id = id;
  }

  public static SignedProposal sign(Digest ledgerId, Proposal proposal, Ed25519Signer signer) {
    return signAll(ledgerId, List.of(proposal), signer).getFirst();
  }

  /** Covers all of {@code proposals} with one signature. */
  public static List<SignedProposal> signAll(
      Digest ledgerId, List<Proposal> proposals, Ed25519Signer signer) {
    MerkleTree tree = new MerkleTree(proposals.stream().map(Proposal::computeId).toList());
    Ed25519Signature signature =
        signer.sign(toSignedBytes(ledgerId, tree.size(), tree.computeRoot()));
    return IntStream.range(0, tree.size())
        .mapToObj(
            index ->
                new SignedProposal(
                    proposals.get(index),
                    new MemberSignature(index, tree.size(), tree.proveInclusion(index), signature)))
        .toList();
  }

  /**
   * Returns whether every proposal is signed by the key in its body. A signature that covers
   * several of them is checked once.
   */
  public static boolean verifyAll(
      SignatureScheme scheme, Digest ledgerId, List<SignedProposal> proposals) {
    record SignedSet(Ed25519PublicKey key, int size, Digest root, Ed25519Signature signature) {}
    Set<SignedSet> listedSets = new HashSet<>();
    List<Ed25519Check> checks = new ArrayList<>(proposals.size());
    for (SignedProposal signed : proposals) {
      MemberSignature signature = signed.signature();
      Optional<Digest> root =
          MerkleProofs.computeRoot(
              MerkleHashes.hashLeaf(signed.id),
              signature.setIndex(),
              signature.setSize(),
              signature.path());
      if (root.isEmpty()) {
        return false;
      }
      SignedSet set =
          new SignedSet(
              signed.proposal.memberKey(), signature.setSize(), root.get(), signature.signature());
      if (set.size() == 1 || listedSets.add(set)) {
        checks.add(
            new Ed25519Check(
                set.key(), toSignedBytes(ledgerId, set.size(), set.root()), set.signature()));
      }
    }
    return scheme.verifyAllEd25519(checks);
  }

  public boolean verify(SignatureScheme scheme, Digest ledgerId) {
    return verifyAll(scheme, ledgerId, List.of(this));
  }

  private static byte[] toSignedBytes(Digest ledgerId, int setSize, Digest setRoot) {
    return Domain.PROPOSAL_SET
        .startMessage(ledgerId, Integer.BYTES + Digest.LENGTH)
        .writeInt(setSize)
        .write(setRoot)
        .toBytes();
  }

  public static SignedProposal read(ByteReader reader) {
    Proposal proposal = Proposal.read(reader);
    return new SignedProposal(proposal, MemberSignature.readEncoding(reader), proposal.computeId());
  }

  /** Like {@link #read}, for bytes of which the caller has computed the ID before. */
  public static SignedProposal readWithKnownId(ByteReader reader, Digest id) {
    return new SignedProposal(Proposal.read(reader), MemberSignature.readEncoding(reader), id);
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(proposal).writeFixed(signatureEncoding);
  }

  public Proposal proposal() {
    return proposal;
  }

  public MemberSignature signature() {
    return MemberSignature.read(new ByteReader(signatureEncoding));
  }

  /** Returns the length of the member signature's path, without decoding it. */
  public int getSignaturePathLength() {
    return (signatureEncoding.length - Ed25519Signature.LENGTH) / Digest.LENGTH;
  }

  public int signatureByteCount() {
    return signatureEncoding.length;
  }

  /** Returns the length of the encoding. */
  public int byteCount() {
    return proposal.byteCount() + signatureEncoding.length;
  }

  /** Returns the CRC-32C of the member signature, which is what the ID does not cover. */
  public int computeSignatureChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(signatureEncoding);
    return (int) checksum.getValue();
  }

  public Digest id() {
    return id;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SignedProposal signed
        && id.equals(signed.id)
        && Arrays.equals(signatureEncoding, signed.signatureEncoding);
  }

  @Override
  public int hashCode() {
    return id.hashCode();
  }

  @Override
  public String toString() {
    return "SignedProposal[" + id + "]";
  }
}
