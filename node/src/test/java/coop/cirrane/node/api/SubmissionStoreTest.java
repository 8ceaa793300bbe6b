package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.node.config.MemberKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SubmissionStoreTest {
  private final MemberKey north = MemberKey.generate("north");
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private long nonce;

  @TempDir Path directory;

  private StoredSubmission createProposal(MemberKey member) {
    String value = '"' + "x".repeat(16_000) + '"';
    Proposal proposal =
        new Proposal(
            member.memberId(),
            member.toPrivateKey().getPublicKey(),
            ProposalType.DISPATCH_RULE,
            "key",
            value,
            1_000,
            Proposal.ANY_VERSION,
            nonce++);
    return new StoredSubmission.OfProposal(
        SignedProposal.sign(Digest.ZERO, proposal, member.toPrivateKey()));
  }

  private static ErrorCode getErrorCode(CompletableFuture<Void> result) {
    return ApiErrors.fromFailure(assertThrows(CompletionException.class, result::join)).code();
  }

  @Test
  void aMemberGetsHalfOfTheStoreAndEveryAcceptedSubmissionIsInTheFile() throws IOException {
    Path file = directory.resolve("log");
    try (SubmissionStore store = new SubmissionStore(file, failure::complete)) {
      List<CompletableFuture<Void>> results = new ArrayList<>();
      do {
        results.add(store.storeSubmission(createProposal(north)));
      } while (!results.getLast().isCompletedExceptionally());
      assertEquals(ErrorCode.OVERLOADED, getErrorCode(results.removeLast()));
      assertEquals(SubmissionStore.MAX_STORED_BYTES / 2 / 16_700.0, results.size(), 10);
      results.add(store.storeSubmission(createProposal(MemberKey.generate("south"))));
      results.forEach(CompletableFuture::join);
      // The first store is still open, as after a kill.
      try (SubmissionStore restarted = new SubmissionStore(file, failure::complete)) {
        assertEquals(results.size(), restarted.countSubmissions());
      }
    }
    assertFalse(failure.isDone());
  }

  @Test
  void repeatsDoNotGrowTheFileWithoutBound() throws IOException {
    Path file = directory.resolve("log");
    StoredSubmission first = createProposal(north);
    StoredSubmission repeated = createProposal(north);
    try (SubmissionStore store = new SubmissionStore(file, failure::complete)) {
      store.storeSubmission(first).join();
      for (int round = 0; round < 40; round++) {
        for (int count = 0; count < 50; count++) {
          var _ = store.storeSubmission(repeated);
        }
        store.storeSubmission(repeated).join();
        assertTrue(Files.size(file) < SubmissionLog.REWRITE_BYTES + (2 << 20));
      }
    }
    assertTrue(new SubmissionLog(file).readSubmissions().containsAll(List.of(first, repeated)));
  }

  @Test
  void aFailedWriteStopsTheNodeAndAcknowledgesNothing() throws IOException {
    try (SubmissionStore store =
        new SubmissionStore(directory.resolve("missing/log"), failure::complete)) {
      assertEquals(
          ErrorCode.UNAVAILABLE, getErrorCode(store.storeSubmission(createProposal(north))));
      assertInstanceOf(IOException.class, failure.getNow(null));
    }
  }

  @Test
  void decodesOrRefusesMutatedRecords() {
    for (StoredSubmission submission :
        List.of(
            createProposal(north),
            new StoredSubmission.OfWithdrawal(
                Withdrawal.sign(Digest.ZERO, Digest.ZERO, north.toPrivateKey())))) {
      assertEquals(submission, ByteReader.decode(submission.encode(), StoredSubmission::read));
      Fuzzer.fuzzBinary(
          submission.encode(),
          new Random(1),
          2_000,
          bytes -> {
            var _ = ByteReader.decode(bytes, StoredSubmission::read);
          });
    }
  }
}
