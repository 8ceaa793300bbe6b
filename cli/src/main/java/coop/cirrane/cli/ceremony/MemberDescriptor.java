package coop.cirrane.cli.ceremony;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.json.Json;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.node.config.ConfigFiles;
import coop.cirrane.node.config.MemberKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** A member's public key and its nodes for the ledger called {@code name}, signed by the member. */
record MemberDescriptor(
    int version,
    String name,
    MemberInfo member,
    List<NodeDescriptor> nodes,
    Ed25519Signature signature) {
  MemberDescriptor {
    checkArgument(
        version == Json.FORMAT_VERSION, "version must be %s, got %s", Json.FORMAT_VERSION, version);
    checkArgument(member != null, "expected a member descriptor, as 'ceremony describe' writes it");
    ConfigFiles.checkPresent("name", name);
    ConfigFiles.checkPresent("nodes", nodes);
    ConfigFiles.checkPresent("signature", signature);
    Limits.checkIdentifier("name", name);
    nodes = List.copyOf(nodes);
    for (NodeDescriptor descriptor : nodes) {
      checkArgument(
          descriptor.node().memberId().equals(member.memberId()),
          "node %s must have member_id %s, got %s",
          descriptor.node().nodeId(),
          member.memberId(),
          descriptor.node().memberId());
    }
  }

  static MemberDescriptor sign(String name, MemberKey key, List<NodeDescriptor> nodes) {
    MemberInfo member = key.toMemberInfo();
    return new MemberDescriptor(
        Json.FORMAT_VERSION,
        name,
        member,
        nodes,
        key.toPrivateKey().sign(toSignedBytes(name, member, nodes)));
  }

  private static byte[] toSignedBytes(String name, MemberInfo member, List<NodeDescriptor> nodes) {
    return Domain.MEMBER_DESCRIPTOR
        .startHashInput()
        .writeString(name)
        .write(member)
        .writeList(Lists.transform(nodes, NodeDescriptor::node))
        .toBytes();
  }

  /** Reads a descriptor, and verifies its signature and all its keys. */
  static MemberDescriptor read(Path file) throws IOException {
    MemberDescriptor descriptor = Json.readFile(file, MemberDescriptor.class);
    checkArgument(
        NativeSignatureScheme.INSTANCE.verifyEd25519(
            descriptor.member.key(),
            toSignedBytes(descriptor.name, descriptor.member, descriptor.nodes),
            descriptor.signature),
        "%s: the signature of member %s is invalid",
        file,
        descriptor.member.memberId());
    descriptor.nodes.forEach(node -> node.verify(file));
    return descriptor;
  }

  List<NodeInfo> toNodeInfos() {
    return nodes.stream().map(NodeDescriptor::node).toList();
  }

  /** Returns how {@code genesis} differs from this descriptor, if it does. */
  Optional<String> findMismatch(Genesis genesis) {
    String memberId = member.memberId();
    if (!genesis.name().equals(name)) {
      return Optional.of(
          "member " + memberId + " signed for ledger name " + name + ", not " + genesis.name());
    }
    if (!genesis.snapshot().findMember(memberId).equals(Optional.of(member))) {
      return Optional.of("member " + memberId + " is missing or has another key");
    }
    Set<NodeInfo> listedNodes =
        genesis.snapshot().nodes().stream()
            .filter(node -> node.memberId().equals(memberId))
            .collect(Collectors.toSet());
    return com.google.common.collect.Sets.symmetricDifference(
            listedNodes, Set.copyOf(toNodeInfos()))
        .stream()
        .findFirst()
        .map(node -> "node " + node.nodeId() + " differs from what member " + memberId + " signed");
  }
}
