package coop.cirrane.cli.ceremony;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.config.SigningKeys;
import coop.cirrane.node.config.TlsKey;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the key and value of a membership_change proposal. It contacts no node. */
@Command(name = "membership", description = "Produce the value of a membership_change proposal.")
public final class MembershipCommand {
  private static final String OLD_KEYS_HELP =
      "Pass 'stolen' if someone else may have had any signing key that the node has used in the"
          + " last 31 days, and else 'trusted'. With 'trusted' the node casts all of its recorded"
          + " ballots again, and with 'stolen' only those that its own disk holds.";

  /** No default is right: one would lose the member's votes, and the other cast a thief's. */
  enum OldKeys {
    TRUSTED,
    STOLEN
  }

  @Mixin private Output output;

  @Command(name = "add-member", description = "Add a member, without its nodes.")
  int addMember(
      @Parameters(paramLabel = "MEMBER_DESCRIPTOR", description = "From 'ceremony describe'.")
          Path file)
      throws IOException {
    return printMemberChange("add_member", file);
  }

  @Command(name = "rotate-member-key", description = "Replace a member's key.")
  int rotateMemberKey(
      @Parameters(paramLabel = "MEMBER_DESCRIPTOR", description = "Signed with the new key.")
          Path file)
      throws IOException {
    return printMemberChange("update_member", file);
  }

  @Command(name = "remove-member", description = "Remove a member that has no nodes.")
  int removeMember(
      @Parameters(paramLabel = "MEMBER_ID", description = "The member.") String memberId) {
    return printProposal(memberId, createValue("remove_member", memberId));
  }

  @Command(name = "add-node", description = "Add a node.")
  int addNode(
      @Parameters(paramLabel = "NODE_DESCRIPTOR", description = "From 'ceremony node'.") Path file)
      throws IOException {
    NodeInfo node = NodeDescriptor.read(file).node();
    return printProposal(
        node.nodeId(),
        createValue("add_node", node.nodeId()).set("node", Json.MAPPER.valueToTree(node)));
  }

  @Command(name = "rotate-keys", description = "Create new signing and TLS keys for a node.")
  int rotateKeys(
      @Parameters(paramLabel = "NODE_ID", description = "The node.") String nodeId,
      @Option(
              names = "--output-dir",
              required = true,
              paramLabel = "DIRECTORY",
              description = "Receives the new signing.key and tls.key.")
          Path directory,
      @Option(
              names = "--old-keys",
              paramLabel = "trusted|stolen",
              description = "Required. " + OLD_KEYS_HELP)
          @Nullable OldKeys oldKeys)
      throws IOException {
    Limits.checkIdentifier("NODE_ID", nodeId);
    checkArgument(oldKeys != null, "--old-keys is required. %s", OLD_KEYS_HELP);
    SigningKeys keys = SigningKeys.generate();
    TlsKey tlsKey = TlsKey.generate();
    if (oldKeys == OldKeys.TRUSTED) {
      tlsKey = tlsKey.withTrustedKeysBefore(keys.toEd25519Key().getPublicKey());
    }
    keys.write(directory.resolve(NodeConfig.SIGNING_KEY_FILE_NAME));
    tlsKey.write(directory.resolve(NodeConfig.TLS_KEY_FILE_NAME));
    ObjectNode value = createValue("update_node", nodeId);
    value
        .putObject("node")
        .put("bls_key", keys.toBlsKey().getPublicKey().toHex())
        .put("proof_of_possession", keys.toBlsKey().provePossession().toHex())
        .put("ed25519_key", keys.toEd25519Key().getPublicKey().toHex())
        .put("tls_key_hash", tlsKey.computeKeyHash().toHex());
    Json.writeFile(directory.resolve("value.json"), value);
    return printProposal(nodeId, value);
  }

  @Command(name = "change-address", description = "Change the address that peers dial.")
  int changeAddress(
      @Parameters(paramLabel = "NODE_ID", description = "The node.") String nodeId,
      @Parameters(paramLabel = "HOST:PORT", description = "Its new address.") String address,
      @Option(names = "--region", paramLabel = "NAME", description = "Its new region.")
          @Nullable String region) {
    NodeInfo.checkAddress(nodeId, address);
    ObjectNode value = createValue("update_node", nodeId);
    ObjectNode node = value.putObject("node").put("address", address);
    if (region != null) {
      Limits.checkIdentifier("region", region);
      node.put("region", region);
    }
    return printProposal(nodeId, value);
  }

  @Command(name = "remove-node", description = "Remove a node.")
  int removeNode(@Parameters(paramLabel = "NODE_ID", description = "The node.") String nodeId) {
    return printProposal(nodeId, createValue("remove_node", nodeId));
  }

  private int printMemberChange(String action, Path file) throws IOException {
    MemberInfo member = MemberDescriptor.read(file).member();
    return printProposal(
        member.memberId(), createValue(action, member.memberId()).put("key", member.key().toHex()));
  }

  /** The value names its target, so that the ledger refuses it under another key. */
  private static ObjectNode createValue(String action, String targetId) {
    return Output.createObject()
        .put("action", action)
        .put(action.endsWith("_member") ? "member_id" : "node_id", targetId);
  }

  /** As text, prints the value alone, so that a shell can pass it to {@code propose --value}. */
  private int printProposal(String key, ObjectNode value) {
    Limits.checkIdentifier("ID", key);
    if (output.isJson()) {
      output.printResult(
          Output.createObject()
              .put("type", ProposalType.MEMBERSHIP_CHANGE)
              .put("key", key)
              .set("value", value));
    } else {
      output.printProgress(
          "the --value for: cirrane propose --type "
              + ProposalType.MEMBERSHIP_CHANGE
              + " --key "
              + key);
      output.getStdout().println(value);
    }
    return ExitCode.SUCCESS;
  }
}
