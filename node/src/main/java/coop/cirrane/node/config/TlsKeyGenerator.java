package coop.cirrane.node.config;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Separate from {@link TlsKey}, so that a running node does not load the certificate builder. */
final class TlsKeyGenerator {
  /** RFC 5280's value for a certificate without an expiration date. */
  private static final Instant NO_EXPIRATION = Instant.parse("9999-12-31T23:59:59Z");

  private TlsKeyGenerator() {}

  static TlsKey generateKey() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair pair = generator.generateKeyPair();
      X500Name name = new X500Name("CN=cirrane");
      byte[] certificate =
          new JcaX509v3CertificateBuilder(
                  name,
                  BigInteger.ONE,
                  Date.from(Instant.EPOCH),
                  Date.from(NO_EXPIRATION),
                  name,
                  pair.getPublic())
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate()))
              .getEncoded();
      return new TlsKey(pair.getPrivate().getEncoded(), certificate);
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw new AssertionError("every JDK provides ECDSA on P-256", e);
    }
  }
}
