package coop.cirrane.node.signer;

import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.crypto.BlsCheck;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519Check;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.SignatureScheme;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Remembers the latest successful BLS checks, so that a signer in the node's process verifies a
 * finalization without repeating the node's pairing. Thread-safe.
 */
public final class CachingSignatureScheme implements SignatureScheme {
  /** A block takes up to about 20 checks, and the signer follows the node within a few blocks. */
  static final int MAX_CHECK_COUNT = 256;

  private final SignatureScheme delegate;

  /** By the hash of the message and the signature, oldest first. */
  private final SequencedMap<Digest, List<BlsPublicKey>> keysByCheck = new LinkedHashMap<>();

  public CachingSignatureScheme(SignatureScheme delegate) {
    this.delegate = delegate;
  }

  private static Digest hashCheck(BlsCheck check) {
    return new ByteWriter()
        .writeBytes(check.message())
        .writeFixed(check.signature().toBytes())
        .toDigest();
  }

  private synchronized boolean isVerified(BlsCheck check) {
    return check.keys().equals(keysByCheck.get(hashCheck(check)));
  }

  private synchronized void addVerified(BlsCheck check) {
    keysByCheck.put(hashCheck(check), List.copyOf(check.keys()));
    if (keysByCheck.size() > MAX_CHECK_COUNT) {
      keysByCheck.pollFirstEntry();
    }
  }

  @Override
  public boolean verifyBls(List<BlsPublicKey> keys, byte[] message, BlsSignature signature) {
    BlsCheck check = new BlsCheck(keys, message, signature);
    if (isVerified(check)) {
      return true;
    }
    boolean isValid = delegate.verifyBls(keys, message, signature);
    if (isValid) {
      addVerified(check);
    }
    return isValid;
  }

  @Override
  public boolean verifyAllBls(List<BlsCheck> checks) {
    List<BlsCheck> newChecks = checks.stream().filter(check -> !isVerified(check)).toList();
    boolean isValid = delegate.verifyAllBls(newChecks);
    if (isValid) {
      newChecks.forEach(this::addVerified);
    }
    return isValid;
  }

  @Override
  public boolean verifyEd25519(Ed25519PublicKey key, byte[] message, Ed25519Signature signature) {
    return delegate.verifyEd25519(key, message, signature);
  }

  @Override
  public boolean verifyAllEd25519(List<Ed25519Check> checks) {
    return delegate.verifyAllEd25519(checks);
  }

  @Override
  public Ed25519Signer deriveEd25519Signer(byte[] seed) {
    return delegate.deriveEd25519Signer(seed);
  }

  @Override
  public boolean isValidKey(Ed25519PublicKey key) {
    return delegate.isValidKey(key);
  }

  @Override
  public boolean verifyPossession(BlsPublicKey key, BlsSignature proof) {
    return delegate.verifyPossession(key, proof);
  }

  @Override
  public boolean verifyAllPossessions(List<Map.Entry<BlsPublicKey, BlsSignature>> proofs) {
    return delegate.verifyAllPossessions(proofs);
  }

  @Override
  public Optional<BlsSignature> aggregate(List<BlsSignature> signatures) {
    return delegate.aggregate(signatures);
  }
}
