package coop.cirrane.node.signer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.TestBlock;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.node.disk.SharedSigningJournal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The signers of the last node of a network, with real keys and files, and a confirmed fence. */
final class SignersFixture implements AutoCloseable {
  private static final String NODE_ID = TestNetwork.getNodeId(4);

  final TestNetwork network =
      TestNetwork.createNative(1, 1, 1, 1, 1).withRulesVersion(RulesVersion.FOURTH);
  final Epoch epoch = Epoch.createFirst(network.genesis());
  final CachingSignatureScheme scheme = new CachingSignatureScheme(network.scheme());
  final Path journalFile;
  final Path choiceDirectory;
  JournaledSigners signers;
  TestBlock head = TestBlock.createFirst(epoch, List.of(), 0);

  SignersFixture(Path directory) throws IOException {
    journalFile = directory.resolve("signing.journal");
    choiceDirectory = directory.resolve("choices");
    if (!Files.exists(journalFile)) {
      SharedSigningJournal.create(journalFile);
    }
    signers = openSigners();
    commitFence();
  }

  private JournaledSigners openSigners() throws IOException {
    return new JournaledSigners(
        network.genesis(),
        scheme,
        network.getEd25519Signer(NODE_ID),
        network.getBlsSigner(NODE_ID),
        journalFile,
        choiceDirectory);
  }

  void restart() throws IOException {
    signers.close();
    signers = openSigners();
    commitFence();
  }

  BallotResult process(BallotRequest request) {
    return signers.process(List.of(), List.of(request)).ballots().getFirst();
  }

  private void commitFence() {
    Fence fence =
        ((BallotResult.SignedFence) process(new BallotRequest.SignFence(Digest.ZERO))).fence();
    finalizeBlock(
        head.createChild(
            epoch, 0, 0, 0, List.of(new BodyPart.Fences(List.of(fence))), Digest.ZERO));
    assertEquals(new BallotResult.Done(), process(new BallotRequest.ConfirmFence(head.block())));
  }

  void finalizeBlock(TestBlock block) {
    head = block;
    assertEquals(new BallotResult.Done(), process(createFinalize(block)));
  }

  /** Verifies the head first, as a node does. */
  BallotRequest createFinalize(TestBlock block) {
    Head signedHead = TestBlock.signHead(network, epoch, block.header());
    assertTrue(signedHead.verify(scheme, epoch));
    return new BallotRequest.Finalize(signedHead, block.peaks());
  }

  SigningRequest createVote(long view, Digest blockHash) {
    return new SigningRequest.SignVote(
        epoch.id(), new Statement(VoteKind.NOTARIZE, view, blockHash), Optional.empty());
  }

  /** Opens {@code chunkCount} runs of 1,024 numbers, and returns yes on the first of each. */
  RangeChoices openChunks(int chunkCount) {
    Map<Long, Choice> choices = new HashMap<>();
    TestBlock block = head;
    while (choices.size() < chunkCount) {
      block = block.openBatch(1_024, 0);
      choices.put(block.firstNumber(), Choice.YES);
    }
    finalizeBlock(block);
    return RangeChoices.of(choices);
  }

  BallotResult sign(RangeChoices choices) {
    return process(new BallotRequest.SignRecord(head.anchor(), choices, false));
  }

  @Override
  public void close() {
    signers.close();
  }
}
