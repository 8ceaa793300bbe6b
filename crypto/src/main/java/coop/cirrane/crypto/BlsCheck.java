package coop.cirrane.crypto;

import java.util.List;

/** The parameters of one call of {@link SignatureScheme#verifyBls}. */
@SuppressWarnings("ArrayRecordComponent") // Short-lived, and never compared.
public record BlsCheck(List<BlsPublicKey> keys, byte[] message, BlsSignature signature) {}
