package coop.cirrane.core.receipt;

import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519Check;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.SignatureScheme;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;

/** Counts the signature checks of another scheme, and their time. */
final class CountingScheme implements SignatureScheme {
  final LongAdder ed25519Count = new LongAdder();
  final LongAdder blsCount = new LongAdder();
  final LongAdder timeNs = new LongAdder();

  /** The part of {@link #timeNs} on the thread that created this scheme. */
  final LongAdder ownerTimeNs = new LongAdder();

  private final Thread owner = Thread.currentThread();
  private final SignatureScheme scheme;

  CountingScheme(SignatureScheme scheme) {
    this.scheme = scheme;
  }

  @Override
  public boolean verifyEd25519(Ed25519PublicKey key, byte[] message, Ed25519Signature signature) {
    ed25519Count.increment();
    long startNs = System.nanoTime();
    boolean isValid = scheme.verifyEd25519(key, message, signature);
    addTime(startNs);
    return isValid;
  }

  @Override
  public boolean verifyAllEd25519(List<Ed25519Check> checks) {
    ed25519Count.add(checks.size());
    long startNs = System.nanoTime();
    boolean isValid = scheme.verifyAllEd25519(checks);
    addTime(startNs);
    return isValid;
  }

  @Override
  public boolean verifyBls(List<BlsPublicKey> keys, byte[] message, BlsSignature signature) {
    blsCount.increment();
    long startNs = System.nanoTime();
    boolean isValid = scheme.verifyBls(keys, message, signature);
    addTime(startNs);
    return isValid;
  }

  private void addTime(long startNs) {
    long intervalNs = System.nanoTime() - startNs;
    timeNs.add(intervalNs);
    ownerTimeNs.add(Thread.currentThread().equals(owner) ? intervalNs : 0);
  }

  @Override
  public boolean isValidKey(Ed25519PublicKey key) {
    return scheme.isValidKey(key);
  }

  @Override
  public boolean verifyPossession(BlsPublicKey key, BlsSignature proof) {
    return scheme.verifyPossession(key, proof);
  }

  @Override
  public Optional<BlsSignature> aggregate(List<BlsSignature> signatures) {
    return scheme.aggregate(signatures);
  }
}
