package coop.cirrane.core.block;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.Ed25519Signature;

/** A block with its leader's signature over the PROPOSE statement. */
public record SignedBlock(Block block, Ed25519Signature signature) implements Encodable {
  public static SignedBlock read(ByteReader reader) {
    return new SignedBlock(Block.read(reader), reader.readEd25519Signature());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(block).writeFixed(signature.toBytes());
  }

  public SignedClaim.OfVote toClaim() {
    return createClaim(block.header(), block.hash(), signature);
  }

  /** Returns the claim of the block with {@code header}, whose hash is {@code blockHash}. */
  public static SignedClaim.OfVote createClaim(
      BlockHeader header, Digest blockHash, Ed25519Signature signature) {
    return new SignedClaim.OfVote(
        new Statement(VoteKind.PROPOSE, header.view(), blockHash),
        new Attestation.Single(header.leaderIndex(), signature));
  }
}
