package coop.cirrane.cli.ceremony;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.json.Json;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.node.config.ConfigFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A node's public fields, signed with its own Ed25519 key. */
record NodeDescriptor(int version, NodeInfo node, Ed25519Signature signature) {
  static final String FILE_NAME = "descriptor.json";

  NodeDescriptor {
    checkArgument(
        version == Json.FORMAT_VERSION, "version must be %s, got %s", Json.FORMAT_VERSION, version);
    checkArgument(node != null, "expected a node descriptor, as 'ceremony node' writes it");
    ConfigFiles.checkPresent("signature", signature);
  }

  static NodeDescriptor sign(NodeInfo node, Ed25519Signer key) {
    return new NodeDescriptor(Json.FORMAT_VERSION, node, key.sign(toSignedBytes(node)));
  }

  private static byte[] toSignedBytes(NodeInfo node) {
    return Domain.NODE_DESCRIPTOR.startHashInput().write(node).toBytes();
  }

  /** Reads and verifies a descriptor file, or the one in a node's directory. */
  static NodeDescriptor read(Path path) throws IOException {
    Path file = Files.isDirectory(path) ? path.resolve(FILE_NAME) : path;
    NodeDescriptor descriptor = Json.readFile(file, NodeDescriptor.class);
    descriptor.verify(file);
    return descriptor;
  }

  void verify(Path file) {
    checkArgument(
        NativeSignatureScheme.INSTANCE.verifyEd25519(
            node.ed25519Key(), toSignedBytes(node), signature),
        "%s: the signature of node %s is invalid",
        file,
        node.nodeId());
    node.verifyKeys(NativeSignatureScheme.INSTANCE);
  }
}
