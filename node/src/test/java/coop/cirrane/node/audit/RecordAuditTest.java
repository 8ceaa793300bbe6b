package coop.cirrane.node.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.BlockExecutor;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.node.storage.RandomLedger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The audit, the backup and the restore of a chain of rules version 4. */
class RecordAuditTest {
  @TempDir private Path directory;

  private Path createBackup(RandomLedger ledger) throws IOException {
    ledger.openFilledStorage(directory.resolve("source")).close();
    Path backup = directory.resolve("backup");
    try (ArchiveWriter writer =
        new ArchiveWriter(backup, ledger.getNetwork().genesis().ledgerId())) {
      writer.copyFrom(directory.resolve("source"));
    }
    return backup;
  }

  private static Auditor.Report auditDirectory(TestNetwork network, Path source)
      throws IOException {
    try (Auditor auditor = Auditor.create(network.genesis(), network.scheme(), (_, _) -> {})) {
      auditor.addDirectory(source);
      return auditor.awaitChecks();
    }
  }

  @Test
  void restoresABackupWithAllProofs() throws IOException {
    RandomLedger ledger = RandomLedger.create(21, 150);
    TestNetwork network = ledger.getNetwork();
    Path backup = createBackup(ledger);
    Path data = directory.resolve("data");
    Auditor.Report report =
        LedgerRestorer.restore(backup, data, network.genesis(), network.scheme(), (_, _) -> {});
    assertEquals(ledger.getHeight(), report.blockCount());
    assertEquals(report, auditDirectory(network, backup));
    try (LedgerStorage storage = ledger.openStorage(data)) {
      ledger.assertComplete(storage);
    }
  }

  @Test
  void auditsEachBlockOfAnUpgradeByItsOwnRules() throws IOException {
    RandomLedger ledger = RandomLedger.createUpgraded(22, 3_000, 80);
    TestNetwork network = ledger.getNetwork();
    Path backup = createBackup(ledger);
    try (ScratchLedgerStore store = new ScratchLedgerStore();
        Auditor auditor =
            Auditor.createInto(
                new StateMachine(network.genesis(), network.scheme(), store, RulesVersion.LATEST),
                network.scheme(),
                (_, _) -> {})) {
      auditor.addDirectory(backup);
      assertEquals(ledger.getHeight(), auditor.awaitChecks().blockCount());
    }
  }

  @Test
  void countsNoRepeatedContradictingOrExpiredBallot() throws IOException {
    RandomLedger ledger = RandomLedger.create(24, 0);
    EngineChain chain = ledger.getChain();
    long number =
        chain.openProposals(
            chain.createPlainProposal(60_000),
            chain.createPlainProposal(60_000),
            chain.createPlainProposal(5_000));
    chain.vote(number, "y--", 0, 1, 2, 3, 4);
    chain.vote(number, "yy-", 0);
    chain.vote(number, "ny-", 1);
    chain.advanceTime(6_000);
    chain.vote(number, "y-y", 5);
    Auditor.Report report = auditDirectory(ledger.getNetwork(), createBackup(ledger));
    assertEquals(List.of(8L, 1L), List.of(report.ballotCount(), report.lateBallotCount()));
  }

  @Test
  void countsLateBallotsAndRefusesAFalseRecord() throws IOException {
    RandomLedger ledger = RandomLedger.create(23, 0);
    EngineChain chain = ledger.getChain();
    long number =
        chain.openProposals(chain.createPlainProposal(60_000), chain.createPlainProposal(60_000));
    chain.vote(number, "y-", 0, 1, 2, 3, 4);
    chain.vote(number, "yy", 5, 6);
    Auditor.Report report = auditDirectory(ledger.getNetwork(), createBackup(ledger));
    assertEquals(List.of(9L, 2L), List.of(report.ballotCount(), report.lateBallotCount()));

    RangeRecord signed = chain.signRecord(number, "-y", 0);
    RangeRecord forged =
        new RangeRecord(
            signed.anchor(), EngineChain.parseChoices(number, "-n"), signed.attestation());
    BlockExecutor executor = chain.startBlock();
    assertEquals(Optional.empty(), executor.addRecord(forged));
    BlockOutcome outcome = executor.build(chain.getState().view() + 1, 0);
    chain
        .engine()
        .commit(outcome, Optional.of(chain.signHead(outcome.epoch(), outcome.block().header())));
    Path backup = createBackup(ledger);
    String message =
        assertThrows(VerificationException.class, () -> auditDirectory(ledger.getNetwork(), backup))
            .getMessage();
    assertTrue(message.contains("invalid signature"), message);
  }
}
