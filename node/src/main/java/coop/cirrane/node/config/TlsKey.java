package coop.cirrane.node.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.keys.SecretReader;
import coop.cirrane.crypto.Ed25519PublicKey;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;

/**
 * A P-256 key for mutual TLS, with the self-signed certificate that carries its public half. Its
 * file also holds the operator's statement on the old keys of a rotation, since it is the only key
 * file that stays with the node if the signer is separate.
 */
public final class TlsKey {
  private static final String KIND = "tls_key";
  private static final String TRUST_FIELD = "trusts_keys_before";

  private final byte[] encodedPrivateKey;
  private final byte[] encodedCertificate;
  private final PrivateKey privateKey;
  private final X509Certificate certificate;

  /** The hex of the signing key for which {@link #trustsKeysBefore} holds, or empty. */
  private final String trustedRotationKey;

  TlsKey(byte[] encodedPrivateKey, byte[] encodedCertificate) {
    this(encodedPrivateKey, encodedCertificate, "");
  }

  private TlsKey(byte[] encodedPrivateKey, byte[] encodedCertificate, String trustedRotationKey) {
    this.trustedRotationKey = trustedRotationKey;
    this.encodedPrivateKey = encodedPrivateKey;
    this.encodedCertificate = encodedCertificate;
    try {
      privateKey =
          KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(encodedPrivateKey));
      certificate =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(encodedCertificate));
      checkArgument(
          TlsKeyPairs.isMatching(privateKey, certificate),
          "private_key does not match certificate");
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("private_key or certificate is invalid", e);
    }
  }

  public static TlsKey generate() {
    return TlsKeyGenerator.generateKey();
  }

  public static TlsKey read(Path file) throws IOException {
    Base64.Decoder base64 = Base64.getDecoder();
    return SecretReader.readKeyFile(
        file,
        KIND,
        fields ->
            new TlsKey(
                base64.decode(fields.apply("private_key")),
                base64.decode(fields.apply("certificate")),
                fields.apply(TRUST_FIELD)));
  }

  public void write(Path file) throws IOException {
    Base64.Encoder base64 = Base64.getEncoder();
    ImmutableMap.Builder<String, String> fields =
        ImmutableMap.<String, String>builder()
            .put("private_key", base64.encodeToString(encodedPrivateKey))
            .put("certificate", base64.encodeToString(encodedCertificate));
    if (!trustedRotationKey.isEmpty()) {
      fields.put(TRUST_FIELD, trustedRotationKey);
    }
    KeyFiles.write(file, KIND, fields.buildOrThrow());
  }

  /** Returns this key with the statement of {@link #trustsKeysBefore} for {@code signingKey}. */
  public TlsKey withTrustedKeysBefore(Ed25519PublicKey signingKey) {
    return new TlsKey(encodedPrivateKey, encodedCertificate, signingKey.toHex());
  }

  /**
   * Returns whether the operator has stated that nobody else had the node's signing keys before
   * {@code signingKey}. A later change of the signing key alone thus ends the statement.
   */
  public boolean trustsKeysBefore(Ed25519PublicKey signingKey) {
    return trustedRotationKey.equals(signingKey.toHex());
  }

  /** Returns the SHA-256 hash of the DER SubjectPublicKeyInfo, as a snapshot holds it. */
  public static Digest hashPublicKey(Certificate certificate) {
    return Digest.hash(certificate.getPublicKey().getEncoded());
  }

  public Digest computeKeyHash() {
    return hashPublicKey(certificate);
  }

  public PrivateKey privateKey() {
    return privateKey;
  }

  public X509Certificate certificate() {
    return certificate;
  }
}
