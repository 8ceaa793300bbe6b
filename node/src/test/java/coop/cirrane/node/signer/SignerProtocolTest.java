package coop.cirrane.node.signer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.node.signer.SignerProtocol.Batch;
import coop.cirrane.node.signer.SignerProtocol.GenesisMessage;
import coop.cirrane.node.signer.SignerProtocol.Greeting;
import coop.cirrane.node.signer.SignerProtocol.Reply;
import coop.cirrane.node.signer.SignerProtocol.VoteRecords;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SignerProtocolTest {
  private final Random random = new Random(1);
  private final TestNetwork network = TestNetwork.createNative(1, 1, 1, 1);
  private final Greeting greeting =
      new Greeting(
          network.getEd25519Signer("node").getPublicKey(),
          network.getBlsSigner("node").getPublicKey(),
          Optional.of(network.genesis().ledgerId()));

  private <T extends Encodable> void fuzzMessage(T message, Function<ByteReader, T> read) {
    CodecAssertions.assertMutationsAreRejectedOrCanonical(message, read, random, 2_000);
  }

  @Test
  void decodesOnlyCanonicalMessages(@TempDir Path directory) throws IOException {
    try (SignersFixture fixture = new SignersFixture(directory)) {
      fixture.finalizeBlock(fixture.head.openBatch(4, 0));
      Batch batch =
          new Batch(
              List.of(
                  new SigningRequest.RaiseFloor(EpochView.FIRST),
                  fixture.createVote(1, new Digest(1, 0, 0, 0)),
                  fixture.createVote(1, new Digest(2, 0, 0, 0))),
              List.of(
                  fixture.createFinalize(fixture.head),
                  new BallotRequest.SignRecord(
                      fixture.head.anchor(), RangeChoices.of(Map.of(0L, Choice.YES)), true),
                  new BallotRequest.SignUpgradeConsent(),
                  new BallotRequest.GetStatus()));
      fuzzMessage(greeting, Greeting::read);
      fuzzMessage(batch, Batch::read);
      fuzzMessage(new Reply(fixture.signers.process(batch.votes(), batch.ballots())), Reply::read);
      fuzzMessage(new VoteRecords(fixture.signers.getVoteRecords()), VoteRecords::read);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aGenesisKeepsItsLedgerIdOnlyIfItIsUnchanged(int rulesVersion) {
    Genesis genesis =
        (rulesVersion == 1 ? network.withVersion1Genesis() : network.withRulesVersion(rulesVersion))
            .genesis();
    byte[] encoded = new GenesisMessage(genesis).encode();
    assertEquals(
        genesis.ledgerId(), ByteReader.decode(encoded, GenesisMessage::read).genesis().ledgerId());
    Fuzzer.fuzzBinary(
        encoded,
        random,
        1_000,
        input -> {
          GenesisMessage decoded = ByteReader.decode(input, GenesisMessage::read);
          assertEquals(
              Arrays.equals(encoded, decoded.encode()),
              decoded.genesis().ledgerId().equals(genesis.ledgerId()));
        });
  }

  @Test
  void refusesTheGreetingOfAnotherRelease() {
    byte[] encoded = greeting.encode();
    encoded[0] = 4;
    String message =
        assertThrows(DecodingException.class, () -> ByteReader.decode(encoded, Greeting::read))
            .getMessage();
    assertTrue(message.contains("same release"), message);
  }

  @Test
  void aBatchHoldsAtMostTheRequestsWhoseLargestResultsFitAFrame() {
    List<BallotRequest> requests =
        Collections.nCopies(Batch.MAX_REQUEST_COUNT + 1, new BallotRequest.GetStatus());
    List<Batch> batches = Batch.splitRequests(List.of(), requests);
    assertEquals(
        List.of(Batch.MAX_REQUEST_COUNT, 1),
        batches.stream().map(batch -> batch.ballots().size()).toList());
    assertEquals(batches.getFirst(), ByteReader.decode(batches.getFirst().encode(), Batch::read));
    assertThrows(
        DecodingException.class,
        () -> ByteReader.decode(new Batch(List.of(), requests).encode(), Batch::read));

    BallotResult largest =
        new BallotResult.Status(
            0, 0, Optional.empty(), Collections.nCopies(BallotResult.Status.MAX_OPENING_COUNT, 1L));
    assertTrue(
        Batch.MAX_REQUEST_COUNT * (largest.encode().length + 2_048)
            < SignerChannel.MAX_MESSAGE_BYTES);
  }
}
