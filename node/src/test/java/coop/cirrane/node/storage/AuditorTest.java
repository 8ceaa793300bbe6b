package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.node.audit.ArchiveWriter;
import coop.cirrane.node.audit.Auditor;
import coop.cirrane.node.audit.LedgerRestorer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Archives whose checksums are right and whose contents are false. */
class AuditorTest {
  @TempDir private Path directory;
  private final TestNetwork network = TestNetwork.createModelled(1, 1, 1, 1, 1, 1);
  private final TestChain chain = new TestChain(network);

  private ArchivedBlock createRecord(ExecutedBlock executed) {
    return ArchivedBlock.create(executed, chain.ledger().findLatestHead());
  }

  private ArchivedBlock openProposal(SignedProposal proposal) {
    return createRecord(chain.commitBlock(builder -> assertTrue(builder.addProposal(proposal))));
  }

  private SignedProposal createProposal() {
    return chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
  }

  private Auditor.Report auditRecords(ArchivedBlock... records) throws IOException {
    return auditDirectory(writeArchive(List.of(records)));
  }

  private Path writeArchive(List<ArchivedBlock> records) throws IOException {
    Path archive = Files.createTempDirectory(directory, "archive");
    try (ArchiveWriter writer = new ArchiveWriter(archive, network.genesis().ledgerId())) {
      for (ArchivedBlock record : records) {
        writer.append(record);
      }
    }
    return archive;
  }

  private Auditor.Report auditDirectory(Path archive) throws IOException {
    try (Auditor auditor = Auditor.create(network.genesis(), network.scheme(), (_, _) -> {})) {
      auditor.addDirectory(archive);
      return auditor.awaitChecks();
    }
  }

  private void assertRefused(String expectedMessage, ArchivedBlock... records) {
    String message =
        assertThrows(VerificationException.class, () -> auditRecords(records)).getMessage();
    assertTrue(message.contains(expectedMessage), message);
  }

  @Test
  void refusesAFinalizedBlockWithAFalseMemberSignature() {
    assertRefused(
        "invalid signature",
        openProposal(
            new SignedProposal(createProposal().proposal(), createProposal().signature())));
  }

  @Test
  void refusesAFinalizedBlockWithAFalseBallot() throws IOException {
    ArchivedBlock opening = openProposal(createProposal());
    Digest batch = opening.block().hash();
    BallotRecord forged =
        new BallotRecord(
            TestNetwork.parseChoices("y"),
            chain.signSheet(batch, "n", 0, 1, 2, 3, 4).attestation());
    assertRefused(
        "invalid signature",
        opening,
        createRecord(chain.commitBlock(builder -> assertTrue(builder.addBallots(batch, forged)))));
  }

  @Test
  void refusesFalseEntriesAndHeadsAndIgnoresBlocksWithoutAHead() throws IOException {
    ArchivedBlock opening = openProposal(createProposal());
    ArchivedBlock deciding = createRecord(chain.approveBatch(opening.block().hash()));
    assertEquals(6, auditRecords(opening, deciding).ballotCount());
    assertRefused(
        "differ from its execution",
        opening,
        new ArchivedBlock(deciding.block(), deciding.head(), List.of(), List.of(), List.of()));
    Head fourOfSix =
        new ReceiptForger(network)
            .replaceFinalization(deciding.head().orElseThrow(), VoteKind.FINALIZE, 0, 1, 2, 3);
    for (Head head : List.of(fourOfSix, opening.head().orElseThrow())) {
      assertRefused(
          "finalization",
          opening,
          new ArchivedBlock(
              deciding.block(), Optional.of(head), deciding.entries(), List.of(), List.of()));
    }
    assertEquals(
        1,
        auditRecords(
                opening,
                new ArchivedBlock(
                    deciding.block(), Optional.empty(), deciding.entries(), List.of(), List.of()))
            .blockCount());
  }

  @Test
  void backupRefusesAShorterSourceOfAnotherChain() throws IOException {
    Digest ledgerId = network.genesis().ledgerId();
    ArchivedBlock first = openProposal(createProposal());
    try (ArchiveWriter prefix = new ArchiveWriter(directory.resolve("prefix"), ledgerId);
        ArchiveWriter other = new ArchiveWriter(directory.resolve("other"), ledgerId)) {
      prefix.append(first);
      other.append(
          ArchivedBlock.create(new TestChain(network).commitEmptyBlock(), Optional.empty()));
    }
    try (ArchiveWriter backup = new ArchiveWriter(directory.resolve("backup"), ledgerId)) {
      backup.append(first);
      backup.append(openProposal(createProposal()));
      backup.copyFrom(directory.resolve("prefix"));
      assertThrows(VerificationException.class, () -> backup.copyFrom(directory.resolve("other")));
    }
  }

  /** The directory of an open writer is in the state that a SIGKILL leaves. */
  @Test
  void anInterruptedBackupKeepsItsEarlierBlocksRestorable() throws IOException {
    Digest ledgerId = network.genesis().ledgerId();
    Path backup = directory.resolve("backup");
    Path interrupted = directory.resolve("interrupted");
    try (ArchiveWriter writer = new ArchiveWriter(backup, ledgerId)) {
      writer.append(openProposal(createProposal()));
    }
    try (ArchiveWriter writer = new ArchiveWriter(backup, ledgerId)) {
      assertEquals(1, auditDirectory(backup).blockCount());
      writer.append(openProposal(createProposal()));
      TestFiles.copyDirectory(backup, interrupted);
    }
    assertEquals(1, auditDirectory(interrupted).blockCount());
    try (ArchiveWriter writer = new ArchiveWriter(interrupted, ledgerId)) {
      writer.copyFrom(backup);
    }
    assertEquals(2, auditDirectory(interrupted).blockCount());
  }

  @Test
  void aBackupSyncsEveryDirectoryThatItCreates() throws IOException {
    Path backup = directory.resolve("backups/north/monday");
    List<String> syncedPaths =
        TestFiles.recordSyncedPaths(
            directory.resolve("events.jfr"),
            () -> {
              try (ArchiveWriter writer = new ArchiveWriter(backup, network.genesis().ledgerId())) {
                writer.append(openProposal(createProposal()));
              }
            });
    for (Path path = backup; path.startsWith(directory); path = path.getParent()) {
      assertTrue(syncedPaths.contains(path.toString()), path + " was not synced");
    }
  }

  @Test
  void auditsALongRunWithoutHeadsIfAHeadFollows() throws IOException {
    List<ArchivedBlock> records = new ArrayList<>();
    chain.setCommitListener(executed -> records.add(createRecord(executed)));
    chain.commitLongRunWithoutHeads();
    assertEquals(records.size(), auditRecords(records.toArray(ArchivedBlock[]::new)).blockCount());
  }

  @Test
  void anAuditAndABackupInsideALongRunWithoutHeadsEndAtTheLastHead() throws IOException {
    List<ArchivedBlock> records = new ArrayList<>(List.of(openProposal(createProposal())));
    chain.setCommitListener(
        executed -> records.add(ArchivedBlock.create(executed, Optional.empty())));
    chain.commitLongRunWithoutHeads();
    Path source = writeArchive(records);
    assertEquals(1, auditDirectory(source).blockCount());

    Path backup = directory.resolve("backup");
    for (int runCount = 0; runCount < 2; runCount++) {
      try (ArchiveWriter writer = new ArchiveWriter(backup, network.genesis().ledgerId())) {
        writer.copyFrom(source);
        assertEquals(2, writer.getNextHeight());
      }
    }
    assertEquals(
        1,
        LedgerRestorer.restore(
                backup,
                directory.resolve("data"),
                network.genesis(),
                network.scheme(),
                (_, _) -> {})
            .blockCount());
  }
}
