package coop.cirrane.node.board;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.collect.Lists;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.board.VoteInstruction;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.json.Json;
import coop.cirrane.crypto.Ed25519PrivateKey;
import coop.cirrane.crypto.NativeSignatureScheme;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InstructionRelayTest {
  private static final Ed25519PrivateKey KEY = Ed25519PrivateKey.fromSeed(new byte[32]);

  @TempDir Path directory;

  private static VoteInstruction signInstruction(int number) {
    return VoteInstruction.sign(
        Digest.ZERO, "north", new Digest(number, 0, 0, 0), Choice.YES, "why", "ann", KEY);
  }

  @Test
  void decodersRefuseMutationsCleanlyAndNoMutatedInstructionVerifies() {
    VoteInstruction original = signInstruction(1);
    Consumer<VoteInstruction> checkSignature =
        decoded -> {
          if (!decoded.equals(original)) {
            assertThrows(
                ApiException.class,
                () ->
                    decoded.verify(
                        NativeSignatureScheme.INSTANCE, decoded.ledgerId(), decoded.memberId()));
          }
        };
    original.verify(NativeSignatureScheme.INSTANCE, Digest.ZERO, "north");
    Fuzzer.fuzzBinary(
        new BoardMessage.Page(new BoardMessage.Request(1, 2), 3, List.of(original)).encode(),
        new Random(1),
        2_000,
        bytes -> {
          if (ByteReader.decode(bytes, BoardMessage::read) instanceof BoardMessage.Page page) {
            page.instructions().forEach(checkSignature);
          }
        });
    Fuzzer.fuzzDocument(
        Json.toBytes(new VoteInstruction.Document(1, List.of(original))),
        new Random(1),
        2_000,
        bytes ->
            Json.parse(bytes, VoteInstruction.Document.class)
                .instructions()
                .forEach(checkSignature));
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void copiesEveryLiveInstructionDespiteLossAndARestart(long seed) throws IOException {
    Random random = new Random(seed);
    List<VoteInstruction> instructions =
        IntStream.range(0, 700).mapToObj(InstructionRelayTest::signInstruction).toList();
    try (var store = new InstructionStore(directory, 0, _ -> true)) {
      store.writeRows(
          Lists.transform(
              instructions,
              each ->
                  new InstructionStore.Row(
                      each.proposalId(), each.proposalId().word0(), List.of(each))));
    }
    Set<VoteInstruction> received = new HashSet<>();
    List<BoardMessage> messages = new ArrayList<>();
    BiConsumer<List<String>, BoardMessage> send =
        (_, message) -> messages.add(ByteReader.decode(message.encode(), BoardMessage::read));
    try (var empty = new InstructionStore(directory.resolve("other"), 0, _ -> true)) {
      var receiver = new InstructionRelay(empty, send, received::addAll);
      receiver.sendSummary(List.of("peer"));
      assertEquals(List.of(), messages);
      for (int roundCount : List.of(1, 40)) {
        try (var store = new InstructionStore(directory, 100, _ -> true)) {
          var sender = new InstructionRelay(store, send, _ -> {});
          for (int round = 0; round < roundCount; round++) {
            sender.sendSummary(List.of("peer"));
            while (!messages.isEmpty()) {
              BoardMessage message = messages.remove(random.nextInt(messages.size()));
              if (random.nextInt(4) > 0) {
                (message instanceof BoardMessage.Request ? sender : receiver)
                    .onMessage("peer", message);
              }
            }
          }
        }
      }
    }
    assertEquals(Set.copyOf(instructions.subList(100, 700)), received);
  }

  @Test
  void aSuccessorOfAnotherMemberNeitherCountsNorRelaysStoredInstructions() throws IOException {
    VoteInstruction instruction = signInstruction(1);
    try (var store = new InstructionStore(directory, 0, "north"::equals)) {
      store.writeRows(
          List.of(new InstructionStore.Row(instruction.proposalId(), 1, List.of(instruction))));
      assertEquals(List.of(instruction), store.listInstructions(instruction.proposalId()));
    }
    try (var store = new InstructionStore(directory, 0, "south"::equals)) {
      assertEquals(List.of(), store.listInstructions(instruction.proposalId()));
    }
  }
}
