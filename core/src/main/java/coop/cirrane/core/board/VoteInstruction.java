package coop.cirrane.core.board;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.json.Json;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.SignatureScheme;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * An officer's signed request that the nodes of a member cast a choice on one proposal. Only that
 * member's nodes read it; the ledger holds their ballots.
 */
public record VoteInstruction(
    Digest ledgerId,
    String memberId,
    Digest proposalId,
    Choice choice,
    String officerId,
    Ed25519PublicKey officerKey,
    String reason,
    Ed25519Signature signature)
    implements Encodable {
  public static final int MAX_REASON_BYTES = 1_024;

  public VoteInstruction {
    checkArgument(
        Stream.of(ledgerId, memberId, proposalId, choice, officerId, officerKey, reason, signature)
            .allMatch(Objects::nonNull),
        "an instruction needs ledger_id, member_id, proposal_id, choice, officer_id, officer_key, reason and signature");
    Limits.checkIdentifier("member_id", memberId);
    Limits.checkIdentifier("officer_id", officerId);
    checkArgument(choice != Choice.BLANK, "choice must be yes, no or abstain");
    checkArgument(
        !reason.isBlank() && Utf8.encodedLength(reason) <= MAX_REASON_BYTES,
        "reason must be text of 1 to %s bytes, got %s bytes",
        MAX_REASON_BYTES,
        Utf8.encodedLength(reason.strip()));
  }

  /** The content of an instruction file, and of a request that submits some. */
  public record Document(int version, List<VoteInstruction> instructions) {
    public Document {
      checkArgument(
          version == Json.FORMAT_VERSION,
          "version must be %s, got %s",
          Json.FORMAT_VERSION,
          version);
      checkArgument(
          instructions != null
              && !instructions.isEmpty()
              && instructions.size() <= ApiLimits.MAX_ITEMS_PER_REQUEST
              && instructions.stream().allMatch(Objects::nonNull),
          "instructions must be an array of 1 to %s objects",
          ApiLimits.MAX_ITEMS_PER_REQUEST);
    }
  }

  public static VoteInstruction sign(
      Digest ledgerId,
      String memberId,
      Digest proposalId,
      Choice choice,
      String reason,
      String officerId,
      Ed25519Signer signer) {
    Function<Ed25519Signature, VoteInstruction> create =
        signature ->
            new VoteInstruction(
                ledgerId,
                memberId,
                proposalId,
                choice,
                officerId,
                signer.getPublicKey(),
                reason,
                signature);
    var unsigned = create.apply(Ed25519Signature.fromBytes(new byte[Ed25519Signature.LENGTH]));
    return create.apply(signer.sign(unsigned.toSignedBytes()));
  }

  public static VoteInstruction read(ByteReader reader) {
    return new VoteInstruction(
        Digest.read(reader),
        reader.readString(Limits.MAX_IDENTIFIER_LENGTH),
        Digest.read(reader),
        reader.readEnum(Choice.values()),
        reader.readString(Limits.MAX_IDENTIFIER_LENGTH),
        reader.readEd25519PublicKey(),
        reader.readString(MAX_REASON_BYTES),
        reader.readEd25519Signature());
  }

  @Override
  public void write(ByteWriter writer) {
    writeContent(writer.write(ledgerId)).writeFixed(signature.toBytes());
  }

  private ByteWriter writeContent(ByteWriter writer) {
    return writer
        .writeString(memberId)
        .write(proposalId)
        .writeEnum(choice)
        .writeString(officerId)
        .writeFixed(officerKey.toBytes())
        .writeString(reason);
  }

  private byte[] toSignedBytes() {
    return writeContent(Domain.VOTE_INSTRUCTION.startMessage(ledgerId)).toBytes();
  }

  /** Throws {@link ApiException} unless it is authentic, and for this ledger and member. */
  public void verify(SignatureScheme scheme, Digest expectedLedgerId, String expectedMemberId) {
    if (!ledgerId.equals(expectedLedgerId)) {
      throw createError(
          ErrorCode.BAD_REQUEST, "it is for ledger " + ledgerId + ", not " + expectedLedgerId);
    }
    if (!memberId.equals(expectedMemberId)) {
      throw createError(
          ErrorCode.BAD_REQUEST,
          "it is for the nodes of member " + memberId + ", not of " + expectedMemberId);
    }
    if (!scheme.verifyEd25519(officerKey, toSignedBytes(), signature)) {
      throw createError(ErrorCode.INVALID_SIGNATURE, "its signature does not match its content");
    }
  }

  public ApiException createError(ErrorCode code, String cause) {
    return new ApiException(
        code,
        "the instruction of officer %s on proposal %s is refused: %s"
            .formatted(officerId, proposalId, cause));
  }

  public boolean hasSignerOf(VoteInstruction other) {
    return officerId.equals(other.officerId) && officerKey.equals(other.officerKey);
  }

  /** Returns whether both are one officer's choice on one proposal, whatever their reasons. */
  public boolean repeats(VoteInstruction other) {
    return hasSignerOf(other) && proposalId.equals(other.proposalId) && choice == other.choice;
  }
}
