package coop.cirrane.core.json;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.MemberSignature;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.Ed25519Signature;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;

/** The JSON forms of what members sign. */
final class ProposalForms {
  private ProposalForms() {}

  static void writeProposal(FieldWriter out, Proposal proposal) {
    out.put("member_id", proposal.memberId()).put("member_key", proposal.memberKey());
    List<KeyChange> changes = proposal.changes();
    if (changes.size() == 1) {
      writeChange(out, changes.getFirst());
    } else {
      out.putObjects("changes", changes, ProposalForms::writeChange);
    }
    if (!proposal.rationale().isEmpty()) {
      out.put("rationale", proposal.rationale());
    }
    proposal.effectiveMs().ifPresent(timeMs -> out.put("effective_ms", timeMs));
    out.put("deadline_ms", proposal.deadlineMs())
        .put("nonce", HexFormat.of().toHexDigits(proposal.nonce()));
  }

  static Proposal readProposal(FieldReader in) {
    List<KeyChange> changes =
        in.has("changes")
            ? in.getObjects("changes", Limits.MAX_CHANGES_PER_PROPOSAL, ProposalForms::readChange)
            : List.of(readChange(in));
    checkArgument(
        !in.has("changes") || changes.size() > 1,
        "changes must have at least 2 elements; give one change as type, key and value");
    String rationale = in.has("rationale") ? in.getText("rationale") : "";
    checkArgument(!in.has("rationale") || !rationale.isEmpty(), "rationale must not be empty");
    return new Proposal(
        in.getText("member_id"),
        readKey(in, "member_key"),
        changes,
        rationale,
        in.has("effective_ms")
            ? OptionalLong.of(in.getInteger("effective_ms", 0, Limits.MAX_EFFECTIVE_TIME_MS))
            : OptionalLong.empty(),
        in.getLong("deadline_ms"),
        ByteBuffer.wrap(in.getBytes("nonce", Long.BYTES)).getLong());
  }

  private static void writeChange(FieldWriter out, KeyChange change) {
    out.put("type", change.type()).put("key", change.key()).put("value", change.value());
    if (change.expectedVersion() != Proposal.ANY_VERSION) {
      out.put("expected_version", change.expectedVersion());
    }
  }

  private static KeyChange readChange(FieldReader in) {
    return new KeyChange(
        in.getText("type"),
        in.getText("key"),
        in.getText("value"),
        in.has("expected_version")
            ? in.getInteger("expected_version", 0, Limits.MAX_JSON_INTEGER)
            : Proposal.ANY_VERSION);
  }

  static void writeSignedProposal(FieldWriter out, SignedProposal signed) {
    writeProposal(out, signed.proposal());
    MemberSignature signature = signed.signature();
    out.put("set_index", signature.setIndex())
        .put("set_size", signature.setSize())
        .putDigests("set_path", signature.path())
        .put("signature", signature.signature());
  }

  static SignedProposal readSignedProposal(FieldReader in) {
    return new SignedProposal(
        readProposal(in),
        new MemberSignature(
            in.getInt("set_index"),
            in.getInt("set_size"),
            in.getDigests("set_path"),
            readSignature(in)));
  }

  static void writeWithdrawal(FieldWriter out, Withdrawal withdrawal) {
    out.put("proposal_id", withdrawal.proposalId())
        .put("member_key", withdrawal.memberKey())
        .put("signature", withdrawal.signature());
  }

  static Withdrawal readWithdrawal(FieldReader in) {
    return new Withdrawal(
        in.getDigest("proposal_id"), readKey(in, "member_key"), readSignature(in));
  }

  static Ed25519PublicKey readKey(FieldReader in, String name) {
    return Ed25519PublicKey.fromBytes(in.getBytes(name, Ed25519PublicKey.LENGTH));
  }

  static Ed25519Signature readSignature(FieldReader in) {
    return Ed25519Signature.fromBytes(in.getBytes("signature", Ed25519Signature.LENGTH));
  }
}
