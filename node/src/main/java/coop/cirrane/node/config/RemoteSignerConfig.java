package coop.cirrane.node.config;

import coop.cirrane.core.codec.Digest;

/** The address and the pinned TLS key of the signer process that holds a node's signing keys. */
public record RemoteSignerConfig(String address, Digest tlsKeyHash) {
  public RemoteSignerConfig {
    ConfigFiles.checkPresent("address", address);
    ConfigFiles.checkPresent("tls_key_hash", tlsKeyHash);
    Addresses.check("address", address);
  }
}
