package coop.cirrane.consensus.protocol;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.crypto.Ed25519Signature;
import java.util.List;

/** A signed block without the inputs that its leader has sent ahead in {@link BlockPart}s. */
public interface BlockOutline extends Encodable {
  BlockHeader header();

  Ed25519Signature signature();

  List<PartId> partIds();

  default SignedClaim.OfVote toClaim() {
    return SignedBlock.createClaim(header(), header().computeHash(), signature());
  }
}
