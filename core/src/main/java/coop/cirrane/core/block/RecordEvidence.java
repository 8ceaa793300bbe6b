package coop.cirrane.core.block;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.Ancestry;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.Inclusion;
import coop.cirrane.core.merkle.MerkleNodeSource;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.crypto.SignatureScheme;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;

/** Creates and verifies the parts of {@link Evidence.OfRecords}, without the ledger's state. */
public final class RecordEvidence {
  private RecordEvidence() {}

  /** Requires that {@code headerLog} holds the chain up to {@code later}, with {@code earlier}. */
  public static Ancestry proveAncestry(
      BlockHeader earlier, BlockHeader later, MerkleNodeSource headerLog) {
    HeaderExtension extension = earlier.extension().orElseThrow();
    return new Ancestry(
        ByteBuffer.wrap(later.encode()),
        extension.firstProposalNumber(),
        headerLog.proveInclusion(
            extension.headerCount(), later.extension().orElseThrow().headerCount()));
  }

  /**
   * Returns empty if the part with {@code record} is too large, as it can be in rules version 4.
   * Requires that {@code block} holds the record, and is {@code anchor} or an ancestor of it.
   */
  public static Optional<Inclusion> proveInclusion(
      Block block, RangeRecord record, BlockHeader anchor, MerkleNodeSource headerLog) {
    List<Digest> partHashes = new ArrayList<>();
    byte[] selected = null;
    for (BodyPart part : block.getParts()) {
      byte[] bytes = part.encode();
      partHashes.add(Digest.hash(bytes));
      if (bytes.length <= Inclusion.MAX_PART_BYTES && part.inputs().contains(record)) {
        selected = bytes;
      }
    }
    BlockHeader header = block.header();
    return Optional.ofNullable(selected)
        .map(
            bytes ->
                new Inclusion(
                    ByteBuffer.wrap(header.encode()),
                    partHashes,
                    ByteBuffer.wrap(bytes),
                    header.equals(anchor)
                        ? Optional.empty()
                        : Optional.of(proveAncestry(header, anchor, headerLog))));
  }

  /** The epoch must be the block's, since an aggregate's bitmap has that epoch's node indexes. */
  private static boolean verifyInclusion(Inclusion inclusion, EpochRecord signed, Anchor anchor) {
    try {
      BlockHeader header = ByteReader.decode(inclusion.header().array(), BlockHeader::read);
      return header.epoch() == signed.epoch()
          && areLinked(
              new Anchor(header.height(), header.computeHash()), anchor, inclusion.ancestry())
          && header.bodyHash().equals(PartsBody.computeHash(inclusion.partHashes()))
          && inclusion.partHashes().contains(Digest.hash(inclusion.part().array()))
          && ByteReader.decode(inclusion.part().array(), BodyPart::read)
              .inputs()
              .contains(signed.record());
    } catch (DecodingException e) {
      return false;
    }
  }

  /**
   * Evidence of records must name a voter of the snapshot in the current epoch. Returns any other
   * evidence unchanged.
   *
   * @param named the snapshot of the epoch that {@code evidence} names
   */
  public static Evidence moveToEpoch(Evidence evidence, Snapshot named, Snapshot current) {
    if (evidence instanceof Evidence.OfRecords pair && named.epoch() < current.epoch()) {
      int nodeIndex = current.indexOfVoter(named.getVoterNumber(pair.offenderIndex()));
      return nodeIndex < 0 ? pair : pair.withEpoch(current.epoch(), nodeIndex);
    }
    return evidence;
  }

  /**
   * Returns whether the offender signed both records, one chain has both anchors, and any inclusion
   * holds.
   */
  public static boolean verify(
      SignatureScheme scheme,
      Evidence.OfRecords evidence,
      LongFunction<Optional<Epoch>> findEpoch) {
    Epoch epoch = findEpoch.apply(evidence.epoch()).orElse(null);
    if (epoch == null || evidence.offenderIndex() >= epoch.snapshot().nodeCount()) {
      return false;
    }
    int voterNumber = epoch.snapshot().getVoterNumber(evidence.offenderIndex());
    return areLinked(
            evidence.first().record().anchor(),
            evidence.second().record().anchor(),
            evidence.ancestry())
        && evidence
            .inclusion()
            .map(
                proof ->
                    verifyInclusion(proof, evidence.first(), evidence.second().record().anchor()))
            .orElse(true)
        && isSignedBy(scheme, evidence.first(), voterNumber, findEpoch)
        && isSignedBy(scheme, evidence.second(), voterNumber, findEpoch);
  }

  /** Returns whether {@code signed} is valid in its epoch, and that voter is among its signers. */
  public static boolean isSignedBy(
      SignatureScheme scheme,
      EpochRecord signed,
      int voterNumber,
      LongFunction<Optional<Epoch>> findEpoch) {
    Epoch epoch = findEpoch.apply(signed.epoch()).orElse(null);
    if (epoch == null || epoch.rulesVersion() < RulesVersion.FOURTH) {
      return false;
    }
    int[] signerIndexes = signed.record().attestation().listNodeIndexes(epoch.snapshot());
    return Arrays.binarySearch(signerIndexes, epoch.snapshot().indexOfVoter(voterNumber)) >= 0
        && signed.record().verify(scheme, epoch);
  }

  /**
   * Returns whether the anchors are equal and there is no ancestry, or the ancestry shows that
   * {@code earlier} is an ancestor of {@code later}, at the heights that they name.
   */
  public static boolean areLinked(Anchor earlier, Anchor later, Optional<Ancestry> ancestry) {
    if (ancestry.isEmpty()) {
      return earlier.equals(later);
    }
    BlockHeader header;
    try {
      header = decodeLaterHeader(ancestry.get());
    } catch (DecodingException e) {
      return false;
    }
    HeaderExtension extension = header.extension().orElse(null);
    return extension != null
        && later.height() == header.height()
        && later.hash().equals(header.computeHash())
        && MerkleProofs.verifyInclusion(
            new HeaderLogLeaf(ancestry.get().firstProposalNumber(), earlier.hash()).computeHash(),
            extension.headerCount() - (later.height() - earlier.height()),
            extension.headerCount(),
            ancestry.get().path(),
            extension.headerRoot());
  }

  /** Throws {@link DecodingException}, but never for the ancestry of verified evidence. */
  public static BlockHeader decodeLaterHeader(Ancestry ancestry) {
    return ByteReader.decode(ancestry.laterHeader().array(), BlockHeader::read);
  }
}
