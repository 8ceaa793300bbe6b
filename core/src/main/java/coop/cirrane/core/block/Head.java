package coop.cirrane.core.block;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.SignatureScheme;
import java.util.List;
import java.util.Optional;

/** A header with the finalization that names it. */
public record Head(BlockHeader header, NodeSet signers, BlsSignature signature)
    implements Encodable {
  public Head {
    checkArgument(signature.isCompressed(), "a head's signature must be compressed");
  }

  public static Head create(BlockHeader header, Certificate finalization) {
    Head head = new Head(header, finalization.signers(), finalization.signature());
    checkArgument(
        head.toCertificate().equals(finalization),
        "%s does not finalize the header",
        finalization.statement());
    return head;
  }

  public static Head read(ByteReader reader) {
    return new Head(
        BlockHeader.read(reader), NodeSet.read(reader), reader.readCompressedBlsSignature());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(header).write(signers).writeFixed(signature.toBytes());
  }

  public Certificate toCertificate() {
    return new Certificate(
        new Statement(VoteKind.FINALIZE, header.view(), header.computeHash()), signers, signature);
  }

  /**
   * Returns whether {@code headers}, which must not be empty, are a chain of this head's epoch that
   * ends at its block.
   */
  public boolean isLinkedTo(List<BlockHeader> headers) {
    return computeLastHash(headers).equals(Optional.of(header.computeChainHash()));
  }

  /** Returns the hash of the last of {@code headers}, if they are a chain of this head's epoch. */
  Optional<Digest> computeLastHash(List<BlockHeader> headers) {
    Digest parentHash = headers.getFirst().parentHash();
    for (BlockHeader linked : headers) {
      if (!linked.parentHash().equals(parentHash)
          || linked.epoch() != header.epoch()
          || linked.isTail()) {
        return Optional.empty();
      }
      parentHash = linked.computeHash();
    }
    return Optional.of(parentHash);
  }

  /**
   * Returns whether this head's header is {@code block}, or that of a tail block which repeats its
   * results. Only retired keys or a faulty quorum can sign a tail block that does not.
   */
  public boolean matchesBlock(BlockHeader block) {
    return header.equals(block)
        || (block.closesEpoch()
            && header.boundaryHash().equals(block.computeHash())
            && header.epoch() == block.epoch()
            && header.view() > block.view()
            && header.height() == block.height()
            && header.timestampMs() == block.timestampMs()
            && header.ledgerSize() == block.ledgerSize()
            && header.ledgerRoot().equals(block.ledgerRoot())
            && header.stateHash().equals(block.stateHash())
            && header.nextSnapshotHash().equals(block.nextSnapshotHash())
            && header.extension().equals(block.extension()));
  }

  public boolean verify(SignatureScheme scheme, Epoch epoch) {
    return header.epoch() == epoch.number()
        && header.snapshotHash().equals(epoch.snapshot().hash())
        && header.hasFormOf(epoch.rulesVersion())
        && toCertificate().verify(scheme, epoch);
  }
}
