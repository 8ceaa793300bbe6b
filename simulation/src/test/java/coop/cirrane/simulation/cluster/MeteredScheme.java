package coop.cirrane.simulation.cluster;

import coop.cirrane.crypto.BlsCheck;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.SignatureScheme;
import java.util.List;
import java.util.Optional;

/** Charges a processor for the signature operations of {@code scheme}. */
record MeteredScheme(SignatureScheme scheme, CostModel costs, Processor processor)
    implements SignatureScheme {
  @Override
  public boolean verifyEd25519(Ed25519PublicKey key, byte[] message, Ed25519Signature signature) {
    processor.charge(costs.ed25519VerifyNs());
    processor.countSignatureChecks(1);
    return scheme.verifyEd25519(key, message, signature);
  }

  @Override
  public Ed25519Signer deriveEd25519Signer(byte[] seed) {
    return scheme.deriveEd25519Signer(seed);
  }

  @Override
  public boolean isValidKey(Ed25519PublicKey key) {
    return scheme.isValidKey(key);
  }

  @Override
  public boolean verifyBls(List<BlsPublicKey> keys, byte[] message, BlsSignature signature) {
    processor.charge(costs.blsVerifyNs() + keys.size() * costs.blsKeyAdditionNs());
    processor.countSignatureChecks(1);
    return scheme.verifyBls(keys, message, signature);
  }

  @Override
  public boolean verifyAllBls(List<BlsCheck> checks) {
    for (int index = 0; index < checks.size(); index++) {
      processor.charge(
          (index == 0 ? costs.blsVerifyNs() : costs.blsFurtherMessageNs())
              + checks.get(index).keys().size() * costs.blsKeyAdditionNs());
    }
    processor.countSignatureChecks(checks.size());
    return scheme.verifyAllBls(checks);
  }

  @Override
  public boolean verifyPossession(BlsPublicKey key, BlsSignature proof) {
    processor.charge(costs.blsVerifyNs());
    processor.countSignatureChecks(1);
    return scheme.verifyPossession(key, proof);
  }

  @Override
  public Optional<BlsSignature> aggregate(List<BlsSignature> signatures) {
    processor.charge(signatures.size() * costs.blsSignatureAdditionNs());
    return scheme.aggregate(signatures);
  }
}
