package coop.cirrane.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.primitives.Bytes;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import java.util.Optional;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** Ed25519 through AWS-LC, restricted to canonical public keys of prime order. */
final class Ed25519Provider {
  private static final String ALGORITHM = "Ed25519";
  private static final int MAX_CACHED_KEYS = 8192;

  // The RFC 8410 DER encodings of an Ed25519 key end with the 32 raw bytes.
  private static final byte[] X509_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");
  private static final byte[] PKCS8_PREFIX =
      HexFormat.of().parseHex("302e020100300506032b657004220420");

  static final Provider PROVIDER = loadProvider();

  /** Keyed by value, because each decoded proposal carries a new instance of its member's key. */
  private static final LoadingCache<Ed25519PublicKey, Optional<PublicKey>> IMPORTED_KEYS =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CACHED_KEYS)
          .build(CacheLoader.from(Ed25519Provider::importPublicKey));

  private Ed25519Provider() {}

  private static Provider loadProvider() {
    // Without its key factory, the provider imports a JDK key again on every operation.
    System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
    AmazonCorrettoCryptoProvider provider = AmazonCorrettoCryptoProvider.INSTANCE;
    if (provider.getLoadingError() != null) {
      throw new IllegalStateException(
          "cannot load the native Ed25519 library", provider.getLoadingError());
    }
    return provider;
  }

  static boolean verify(Ed25519PublicKey key, byte[] message, Ed25519Signature signature) {
    Optional<PublicKey> importedKey = IMPORTED_KEYS.getUnchecked(key);
    if (importedKey.isEmpty()) {
      return false;
    }
    try {
      Signature verifier = Signature.getInstance(ALGORITHM, PROVIDER);
      verifier.initVerify(importedKey.get());
      verifier.update(message);
      return verifier.verify(signature.bytes);
    } catch (SignatureException e) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot initialize Ed25519 verification", e);
    }
  }

  static Ed25519Signature sign(PrivateKey key, byte[] message) {
    try {
      Signature signer = Signature.getInstance(ALGORITHM, PROVIDER);
      signer.initSign(key);
      signer.update(message);
      return Ed25519Signature.fromBytes(signer.sign());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Ed25519 signing failed", e);
    }
  }

  static PrivateKey importPrivateKey(byte[] seed) {
    try {
      return KeyFactory.getInstance(ALGORITHM, PROVIDER)
          .generatePrivate(new PKCS8EncodedKeySpec(Bytes.concat(PKCS8_PREFIX, seed)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot import an Ed25519 private key", e);
    }
  }

  private static Optional<PublicKey> importPublicKey(Ed25519PublicKey key) {
    if (!Ed25519.validatePublicKeyFull(key.bytes, 0)) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          KeyFactory.getInstance(ALGORITHM, PROVIDER)
              .generatePublic(new X509EncodedKeySpec(Bytes.concat(X509_PREFIX, key.bytes))));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot import Ed25519 public key " + key, e);
    }
  }

  static boolean isValidKey(Ed25519PublicKey key) {
    return IMPORTED_KEYS.getUnchecked(key).isPresent();
  }
}
