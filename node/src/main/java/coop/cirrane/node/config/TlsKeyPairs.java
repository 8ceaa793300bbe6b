package coop.cirrane.node.config;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.crypto.NativeSignatureScheme;
import io.netty.handler.ssl.SslContext;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;

/**
 * Checks that a private key belongs to a certificate, which TLS itself shows only as failed
 * handshakes.
 */
public final class TlsKeyPairs {
  private TlsKeyPairs() {}

  /** {@code key} belongs to the first certificate of {@code chain}. */
  public record Pair(PrivateKey key, List<X509Certificate> chain) {}

  /** Gives access to Netty's own parser, whose methods are protected. */
  private abstract static class PemReader extends SslContext {
    static Pair readPair(String keyPem, String certificatePem)
        throws IOException, GeneralSecurityException {
      return new Pair(
          toPrivateKey(
              new ByteArrayInputStream(keyPem.getBytes(StandardCharsets.ISO_8859_1)), null),
          List.of(
              toX509Certificates(
                  new ByteArrayInputStream(certificatePem.getBytes(StandardCharsets.ISO_8859_1)))));
    }
  }

  /** Parses the contents of two PEM files, whose paths serve only the error messages. */
  public static Pair parsePem(
      Path keyFile, String keyPem, Path certificateFile, String certificatePem) {
    try {
      Pair pair = PemReader.readPair(keyPem, certificatePem);
      checkArgument(
          isMatching(pair.key, pair.chain.getFirst()),
          "the key in %s does not match the first certificate in %s",
          keyFile,
          certificateFile);
      return pair;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "the key in %s or the certificate in %s is invalid".formatted(keyFile, certificateFile),
          e);
    }
  }

  /** Checks EC, RSA and EdDSA keys, and returns true for any other type. */
  static boolean isMatching(PrivateKey privateKey, Certificate certificate)
      throws GeneralSecurityException {
    PublicKey publicKey = certificate.getPublicKey();
    String algorithm =
        switch (publicKey.getAlgorithm()) {
          case "EC" -> "SHA256withECDSA";
          case "RSA" -> "SHA256withRSA";
          case "EdDSA" -> "EdDSA";
          default -> null;
        };
    if (algorithm == null) {
      return true;
    }
    // The JDK's ECDSA would run in the interpreter, and delay each start of a node.
    Signature signature =
        publicKey.getAlgorithm().equals("EC")
            ? Signature.getInstance(algorithm, NativeSignatureScheme.getProvider())
            : Signature.getInstance(algorithm);
    // Netty can return a key of Bouncy Castle, which the JDK's provider refuses.
    signature.initSign(
        KeyFactory.getInstance(publicKey.getAlgorithm())
            .generatePrivate(new PKCS8EncodedKeySpec(privateKey.getEncoded())));
    signature.update(publicKey.getEncoded());
    byte[] signatureBytes = signature.sign();
    signature.initVerify(publicKey);
    signature.update(publicKey.getEncoded());
    return signature.verify(signatureBytes);
  }
}
