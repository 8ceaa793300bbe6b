package coop.cirrane.node.policy.rules;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.board.VoteInstruction;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.NativeSignatureScheme;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The officers of a member, of whom {@code requiredCount} must sign the same choice. */
public record Board(int requiredCount, ImmutableMap<String, Ed25519PublicKey> keysByOfficer) {
  public static final int MAX_OFFICER_COUNT = 32;

  public Board {
    int officerCount = keysByOfficer.size();
    checkArgument(
        officerCount >= 1 && officerCount <= MAX_OFFICER_COUNT,
        "board.officers must map 1 to %s officer IDs to public keys, got %s",
        MAX_OFFICER_COUNT,
        officerCount);
    checkArgument(
        requiredCount >= 1 && requiredCount <= officerCount,
        "board.required_count must be in 1..%s, got %s",
        officerCount,
        requiredCount);
    checkArgument(
        Set.copyOf(keysByOfficer.values()).size() == officerCount,
        "board.officers lists one public key for several officers");
  }

  static Board parse(JsonNode node) {
    PolicyJson.checkFields("board", node, List.of("required_count", "officers"));
    checkArgument(node.path("required_count").isInt(), "board.required_count must be an integer");
    ImmutableMap.Builder<String, Ed25519PublicKey> keys = ImmutableMap.builder();
    node.path("officers").forEachEntry((id, key) -> keys.put(id, parseKey(id, key.asText())));
    return new Board(node.get("required_count").intValue(), keys.buildOrThrow());
  }

  private static Ed25519PublicKey parseKey(String officerId, String hex) {
    Limits.checkIdentifier("an officer's ID", officerId);
    checkArgument(
        hex.matches("[0-9a-fA-F]{64}")
            && NativeSignatureScheme.INSTANCE.isValidKey(Ed25519PublicKey.fromHex(hex)),
        "board.officers.%s must be the public_key that `ceremony officer` prints",
        officerId);
    return Ed25519PublicKey.fromHex(hex);
  }

  /** Returns whether the instruction's signer is an officer, under that ID and key. */
  public boolean hasSignerOf(VoteInstruction instruction) {
    return instruction.officerKey().equals(keysByOfficer.get(instruction.officerId()));
  }

  /** Returns the choices that enough officers have signed, among one proposal's instructions. */
  public List<Choice> listQuorumChoices(Collection<VoteInstruction> instructions) {
    return Stream.of(Choice.YES, Choice.NO, Choice.ABSTAIN)
        .filter(choice -> countOfficers(instructions, choice) >= requiredCount)
        .toList();
  }

  private long countOfficers(Collection<VoteInstruction> instructions, Choice choice) {
    return instructions.stream()
        .filter(instruction -> instruction.choice() == choice && hasSignerOf(instruction))
        .map(VoteInstruction::officerId)
        .distinct()
        .count();
  }
}
