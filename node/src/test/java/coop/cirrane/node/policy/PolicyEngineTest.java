package coop.cirrane.node.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.node.policy.ManualVoting.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PolicyEngineTest {
  private static final String APPROVE_ALL = "version: 1\ndefault: yes";

  @TempDir Path directory;
  private PolicyFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new PolicyFixture(directory, "version: 1");
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  private Result castVote(SignedProposal proposal, Choice choice) {
    return fixture
        .await(fixture.engine.getManualVoting().castVotes(List.of(proposal.id()), choice))
        .get(proposal.id());
  }

  private int countAwaiting() {
    return fixture.await(fixture.engine.getManualVoting().listAwaiting(0, 1)).count();
  }

  @Test
  void reloadAppliesToAwaitingProposalsOnceTheFileIsStable() throws IOException {
    SignedProposal proposal = fixture.commitProposal();
    Files.writeString(fixture.policyFile, APPROVE_ALL);
    fixture.poll();
    assertEquals(Choice.BLANK, fixture.ballots.get(proposal));
    fixture.poll();
    assertEquals(Choice.YES, fixture.ballots.get(proposal));
    assertEquals(Result.NOT_AWAITING, castVote(proposal, Choice.NO));
  }

  @Test
  void brokenOrDeletedPolicyStopsAutomaticBallots() throws IOException {
    fixture.reload(APPROVE_ALL);
    fixture.reload(APPROVE_ALL + "\nrules: [");
    assertEquals(Choice.BLANK, fixture.ballots.get(fixture.commitProposal()));
    assertTrue(fixture.engine.findPolicyError().isPresent());
    fixture.reload(APPROVE_ALL);
    assertTrue(fixture.engine.findPolicyError().isEmpty());
    Files.delete(fixture.policyFile);
    fixture.poll();
    fixture.poll();
    assertEquals(Choice.BLANK, fixture.ballots.get(fixture.commitProposal()));
    assertEquals(1, countAwaiting());
  }

  @Test
  void manualVoteIsWriteOnceAndSurvivesRestartAndPolicyChange() throws IOException {
    SignedProposal proposal = fixture.commitProposal();
    assertEquals(1, countAwaiting());
    assertEquals(Result.ACCEPTED, castVote(proposal, Choice.NO));
    assertEquals(Choice.NO, fixture.ballots.get(proposal));
    assertEquals(0, countAwaiting());
    Files.writeString(fixture.policyFile, APPROVE_ALL);
    fixture.restart();
    assertEquals(Choice.NO, fixture.ballots.get(proposal));
    assertEquals(Result.ACCEPTED, castVote(proposal, Choice.NO));
    assertEquals(Result.CONFLICTING, castVote(proposal, Choice.YES));
  }

  @Test
  void reloadDuringTheWriteDoesNotOverrideAManualVote() throws IOException {
    SignedProposal proposal = fixture.commitProposal();
    Files.writeString(fixture.policyFile, APPROVE_ALL);
    fixture.poll();
    var results = fixture.engine.getManualVoting().castVotes(List.of(proposal.id()), Choice.NO);
    fixture.engine.poll();
    assertEquals(Result.ACCEPTED, fixture.await(results).get(proposal.id()));
    assertEquals(Choice.NO, fixture.ballots.get(proposal));
  }

  @Test
  void failedWriteCastsNoBallot() throws IOException {
    SignedProposal proposal = fixture.commitProposal();
    Path obstacle = Files.createDirectory(directory.resolve(ManualVoteFile.FILE_NAME + ".tmp"));
    assertThrows(CompletionException.class, () -> castVote(proposal, Choice.YES));
    assertEquals(Choice.BLANK, fixture.ballots.get(proposal));
    Files.delete(obstacle);
    assertEquals(Result.ACCEPTED, castVote(proposal, Choice.YES));
  }

  @Test
  void detectsEveryCorruptedByteOfTheVoteFile() throws IOException {
    assertEquals(Result.ACCEPTED, castVote(fixture.commitProposal(), Choice.NO));
    Path path = directory.resolve(ManualVoteFile.FILE_NAME);
    byte[] original = Files.readAllBytes(path);
    for (int index = 0; index < original.length; index++) {
      byte[] bytes = original.clone();
      bytes[index] ^= 3;
      Files.write(path, bytes);
      assertThrows(IOException.class, fixture::restart);
    }
  }

  @Test
  void proposalAwaitsOnlyOnceItsBlockIsFinal() {
    SignedProposal proposal = fixture.receiveProposal();
    assertEquals(Result.NOT_AWAITING, castVote(proposal, Choice.YES));
    fixture.engine.sweep();
    fixture.finalProposals.add(proposal);
    assertEquals(1, countAwaiting());
  }

  @Test
  void reportsAnEpochChangeInsteadOfAnEmptyList() {
    fixture.commitProposal();
    fixture.isChangingEpoch = true;
    fixture.engine.sweep();
    assertInstanceOf(
        ApiException.class,
        assertThrows(CompletionException.class, this::countAwaiting).getCause());
    fixture.isChangingEpoch = false;
    assertEquals(1, countAwaiting());
  }
}
