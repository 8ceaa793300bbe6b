package coop.cirrane.node.transport;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.node.config.TlsKey;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Trusts a certificate by the hash of its key, which the handshake proves that the peer holds.
 * Names, issuers and validity periods are not used.
 */
public final class PinnedTrustManager extends X509ExtendedTrustManager {
  private final Predicate<Digest> isTrusted;

  public PinnedTrustManager(Predicate<Digest> isTrusted) {
    this.isTrusted = isTrusted;
  }

  private void checkKey(X509Certificate[] chain) throws CertificateException {
    Digest keyHash = TlsKey.hashPublicKey(chain[0]);
    if (!isTrusted.test(keyHash)) {
      throw new CertificateException("TLS key hash " + keyHash + " is not trusted");
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkKey(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkKey(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkKey(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkKey(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkKey(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkKey(chain);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }
}
