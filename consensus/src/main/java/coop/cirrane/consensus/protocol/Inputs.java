package coop.cirrane.consensus.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import java.util.List;

/**
 * Inputs that are in no block yet.
 *
 * @param records those of an escalation; others travel as {@link Message.Records}
 */
public record Inputs(
    List<SignedProposal> proposals,
    List<Withdrawal> withdrawals,
    List<Evidence> evidence,
    List<Fence> fences,
    List<RangeRecord> records)
    implements Encodable {

  /** Asks for a block, which may be empty, so that the newest head is recent. */
  public static final Inputs NONE = ofProposals(List.of());

  public Inputs {
    proposals = List.copyOf(proposals);
    withdrawals = List.copyOf(withdrawals);
    evidence = List.copyOf(evidence);
    fences = List.copyOf(fences);
    records = List.copyOf(records);
    checkArgument(
        records.stream().allMatch(each -> each.attestation() instanceof VoterAttestation.Single),
        "records must have one signer, got an aggregate");
  }

  public static Inputs ofProposals(List<SignedProposal> proposals) {
    return new Inputs(proposals, List.of(), List.of(), List.of(), List.of());
  }

  public static Inputs ofOtherInputs(
      List<Withdrawal> withdrawals, List<Evidence> evidence, List<Fence> fences) {
    return new Inputs(List.of(), withdrawals, evidence, fences, List.of());
  }

  public static Inputs ofFence(Fence fence) {
    return ofOtherInputs(List.of(), List.of(), List.of(fence));
  }

  public static Inputs ofRecord(RangeRecord record) {
    return new Inputs(List.of(), List.of(), List.of(), List.of(), List.of(record));
  }

  public int countInputs() {
    return proposals.size() + withdrawals.size() + evidence.size() + fences.size() + records.size();
  }

  static Inputs read(ByteReader reader) {
    return new Inputs(
        reader.readList(Limits.MAX_BATCH_SIZE, SignedProposal::read),
        reader.readList(Limits.MAX_WITHDRAWALS_PER_BLOCK, Withdrawal::read),
        reader.readList(Limits.MAX_EVIDENCE_PER_BLOCK, Evidence::read),
        reader.readList(1, Fence::read),
        reader.readList(1, RangeRecord::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.ensureCapacity(proposals.stream().mapToInt(SignedProposal::byteCount).sum());
    writer
        .writeList(proposals)
        .writeList(withdrawals)
        .writeList(evidence)
        .writeList(fences)
        .writeList(records);
  }
}
