package coop.cirrane.core.epoch;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.SignatureScheme;

/** A member in a snapshot, with the key that signs its proposals. */
public record MemberInfo(String memberId, Ed25519PublicKey key) implements Encodable {
  public MemberInfo {
    Limits.checkIdentifier("member_id", memberId);
  }

  public static MemberInfo read(ByteReader reader) {
    return new MemberInfo(
        reader.readString(Limits.MAX_IDENTIFIER_LENGTH), reader.readEd25519PublicKey());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeString(memberId).writeFixed(key.toBytes());
  }

  /** Throws {@link IllegalArgumentException} unless the key is usable. */
  public void verifyKey(SignatureScheme scheme) {
    checkArgument(scheme.isValidKey(key), "Ed25519 key of member %s is invalid", memberId);
  }
}
