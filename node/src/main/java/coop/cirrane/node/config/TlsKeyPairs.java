package coop.cirrane.node.config;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.spec.PKCS8EncodedKeySpec;

/**
 * Checks that a private key belongs to a certificate, which TLS itself shows only as failed
 * handshakes.
 */
public final class TlsKeyPairs {
  private TlsKeyPairs() {}

  /** Reads the files with Netty's own parser, whose methods are protected. */
  private abstract static class PemReader extends SslContext {
    static boolean isMatching(Path keyFile, Path certificateFile)
        throws IOException, GeneralSecurityException {
      return TlsKeyPairs.isMatching(
          toPrivateKey(keyFile.toFile(), null), toX509Certificates(certificateFile.toFile())[0]);
    }
  }

  public static void checkPemFiles(Path keyFile, Path certificateFile) throws IOException {
    try {
      checkArgument(
          PemReader.isMatching(keyFile, certificateFile),
          "the key in %s does not match the first certificate in %s",
          keyFile,
          certificateFile);
    } catch (GeneralSecurityException e) {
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
    Signature signature = Signature.getInstance(algorithm);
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
