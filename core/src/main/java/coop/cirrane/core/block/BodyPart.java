package coop.cirrane.core.block;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.crypto.Ed25519Signature;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * One or more inputs of one kind. From rules version 4 on a body is a list of parts, which are
 * executed in order. A part's signatures can be verified without the ledger's state.
 */
public sealed interface BodyPart extends Encodable {
  List<? extends Encodable> inputs();

  /** Returns the length of the encoding. */
  default int byteCount() {
    return encode().length;
  }

  static BodyPart read(ByteReader reader) {
    return switch (reader.readTag(6)) {
      case Proposals.TAG ->
          new Proposals(reader.readList(Limits.MAX_BATCH_SIZE, SignedProposal::read));
      case Records.TAG -> Records.read(reader);
      case 2 ->
          new Withdrawals(
              reader.readList(Limits.MAX_WITHDRAWALS_PER_BLOCK, NumberedWithdrawal::read));
      case 3 -> new EvidenceList(reader.readList(Limits.MAX_EVIDENCE_PER_BLOCK, Evidence::read));
      case 4 -> new Fences(reader.readList(Limits.MAX_NODE_COUNT, Fence::read));
      default -> new Upgrade(UpgradeConsent.read(reader));
    };
  }

  private static <T> List<T> copyInputs(List<T> inputs) {
    checkArgument(!inputs.isEmpty(), "a part must hold an input");
    return List.copyOf(inputs);
  }

  /** Proposals, which get the next proposal numbers. */
  record Proposals(List<SignedProposal> inputs) implements BodyPart {
    static final int TAG = 0;

    public Proposals {
      inputs = copyInputs(inputs);
    }

    @Override
    public int byteCount() {
      int byteCount = 1 + ByteWriter.getCountLength(inputs.size());
      for (SignedProposal proposal : inputs) {
        byteCount += proposal.byteCount();
      }
      return byteCount;
    }

    @Override
    public void write(ByteWriter writer) {
      writer.ensureCapacity(byteCount());
      writer.writeByte(TAG).writeList(inputs);
    }
  }

  /** Ballots. The encoding lists their distinct anchors once, in ascending order. */
  record Records(List<RangeRecord> inputs) implements BodyPart {
    static final int TAG = 1;

    public Records {
      inputs = copyInputs(inputs);
    }

    private static Records read(ByteReader reader) {
      List<Anchor> anchors = reader.readList(Limits.MAX_BALLOT_RECORDS_PER_BLOCK, Anchor::read);
      checkArgument(!anchors.isEmpty(), "a part of records must list an anchor");
      Records part =
          new Records(
              reader.readList(
                  Limits.MAX_BALLOT_RECORDS_PER_BLOCK,
                  _ ->
                      new RangeRecord(
                          anchors.get(reader.readCount(anchors.size() - 1)),
                          RangeChoices.read(reader),
                          VoterAttestation.read(reader))));
      checkArgument(
          anchors.equals(part.listAnchors()), "anchors must be ascending, and each must be used");
      return part;
    }

    private List<Anchor> listAnchors() {
      SortedSet<Anchor> anchors = new TreeSet<>();
      inputs.forEach(record -> anchors.add(record.anchor()));
      return List.copyOf(anchors);
    }

    @Override
    public int byteCount() {
      return countBytes(listAnchors());
    }

    private int countBytes(List<Anchor> anchors) {
      int byteCount =
          1
              + ByteWriter.getCountLength(anchors.size())
              + anchors.size() * (Long.BYTES + Digest.LENGTH)
              + ByteWriter.getCountLength(inputs.size());
      for (RangeRecord record : inputs) {
        byteCount +=
            ByteWriter.getCountLength(Collections.binarySearch(anchors, record.anchor()))
                + record.choices().byteCount()
                + (record.attestation() instanceof VoterAttestation.Single single
                    ? 1 + ByteWriter.getCountLength(single.voterNumber()) + Ed25519Signature.LENGTH
                    : record.attestation().encode().length);
      }
      return byteCount;
    }

    @Override
    public void write(ByteWriter writer) {
      List<Anchor> anchors = listAnchors();
      writer.ensureCapacity(countBytes(anchors));
      writer.writeByte(TAG).writeList(anchors).writeCount(inputs.size());
      for (RangeRecord record : inputs) {
        writer
            .writeCount(Collections.binarySearch(anchors, record.anchor()))
            .write(record.choices())
            .write(record.attestation());
      }
    }
  }

  /** Withdrawals. */
  record Withdrawals(List<NumberedWithdrawal> inputs) implements BodyPart {
    public Withdrawals {
      inputs = copyInputs(inputs);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(2).writeList(inputs);
    }
  }

  /** Pairs of conflicting signatures. */
  record EvidenceList(List<Evidence> inputs) implements BodyPart {
    public EvidenceList {
      inputs = copyInputs(inputs);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(3).writeList(inputs);
    }
  }

  /** Fences, which take effect after their block. */
  record Fences(List<Fence> inputs) implements BodyPart {
    public Fences {
      inputs = copyInputs(inputs);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(4).writeList(inputs);
    }
  }

  /** The whole body of the boundary block that ends the rules versions 1 to 3. */
  record Upgrade(UpgradeConsent consent) implements BodyPart {
    @Override
    public List<UpgradeConsent> inputs() {
      return List.of(consent);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(5).write(consent);
    }
  }
}
