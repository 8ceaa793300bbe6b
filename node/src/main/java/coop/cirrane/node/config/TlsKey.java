package coop.cirrane.node.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.keys.SecretReader;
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

/** A P-256 key for mutual TLS, with the self-signed certificate that carries its public half. */
public final class TlsKey {
  private static final String KIND = "tls_key";

  private final byte[] encodedPrivateKey;
  private final byte[] encodedCertificate;
  private final PrivateKey privateKey;
  private final X509Certificate certificate;

  TlsKey(byte[] encodedPrivateKey, byte[] encodedCertificate) {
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
                base64.decode(fields.apply("certificate"))));
  }

  public void write(Path file) throws IOException {
    Base64.Encoder base64 = Base64.getEncoder();
    KeyFiles.write(
        file,
        KIND,
        ImmutableMap.of(
            "private_key",
            base64.encodeToString(encodedPrivateKey),
            "certificate",
            base64.encodeToString(encodedCertificate)));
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
