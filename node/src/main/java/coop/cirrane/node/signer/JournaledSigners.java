package coop.cirrane.node.signer;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.consensus.ballotsigning.BallotJournalRecord;
import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.ballotsigning.BallotSigner;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.Signer;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningResult;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.crypto.BlsSigner;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.node.disk.SharedSigningJournal;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;

/**
 * The vote signer and the ballot signer, over one journal. A node and a separate signer use the
 * same class. One thread owns an instance.
 */
public final class JournaledSigners implements AutoCloseable {
  /** One result per request, in order. */
  public record Results(List<SigningResult> votes, List<BallotResult> ballots) {}

  private static final SecureRandom RANDOM = new SecureRandom();

  private final Resources resources = new Resources();
  private final SharedSigningJournal journal;
  private final BallotSigner ballotSigner;
  private final Signer voteSigner;

  /** After a failed call, the signers' memory can hold records that the journal lacks. */
  private boolean hasFailed;

  /**
   * Opens or creates both files, and converts a journal of an earlier release.
   *
   * @param scheme in a node, its {@link CachingSignatureScheme}
   */
  public JournaledSigners(
      Genesis genesis,
      SignatureScheme scheme,
      Ed25519Signer ed25519Key,
      BlsSigner blsKey,
      Path journalFile,
      Path choiceDirectory)
      throws IOException {
    try {
      RocksChoiceStore store = resources.add(openStore(journalFile, choiceDirectory));
      store.bindLedger(genesis.ledgerId());
      journal = resources.add(new SharedSigningJournal(journalFile, store::addCarriedChoices));
      ballotSigner =
          new BallotSigner(
              genesis, scheme, ed25519Key, blsKey, JournaledSigners::drawNonce, journal, store);
      checkArgument(
          !ballotSigner.hasJournalOfOtherVoter(),
          "%s is the journal of another node than the one with these signing keys; use this node's"
              + " keys, or move the journal away if the directory is a copy of another node's",
          journalFile);
      voteSigner = new Signer(ed25519Key, blsKey, journal.getVoteJournal());
      // The first call rewrites the journal, and so syncs what only the page cache held.
      var _ = process(List.of(), List.of());
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /** Does the slow part of a first start, which needs no genesis. */
  static void convertJournal(Path journalFile, Path choiceDirectory) throws IOException {
    try (RocksChoiceStore store = openStore(journalFile, choiceDirectory);
        SharedSigningJournal journal =
            new SharedSigningJournal(journalFile, store::addCarriedChoices)) {
      List<BallotJournalRecord> records = new ArrayList<>();
      journal.replay(records::add);
      journal.replace(records);
    }
  }

  /**
   * A store without its journal can be a copy of another node's. It can also outlast a ledger that
   * was restored from a backup, where its numbers mean other proposals.
   */
  private static RocksChoiceStore openStore(Path journalFile, Path choiceDirectory)
      throws IOException {
    if (Files.notExists(journalFile) && Files.exists(choiceDirectory)) {
      RocksChoiceStore.moveToOrphan(choiceDirectory, "has no signing journal");
    }
    return new RocksChoiceStore(choiceDirectory);
  }

  private static Digest drawNonce() {
    byte[] nonce = new byte[Digest.LENGTH];
    RANDOM.nextBytes(nonce);
    return Digest.fromBytes(nonce);
  }

  /** Returns the vote signer's records, which a starting replica needs. */
  public List<JournalRecord> getVoteRecords() {
    return voteSigner.getRecords();
  }

  /** Returns after at most one append and its sync, or else after a compaction. */
  public Results process(List<SigningRequest> voteRequests, List<BallotRequest> ballotRequests) {
    checkState(!hasFailed, "an earlier call of the signer failed");
    hasFailed = true;
    Results results =
        new Results(voteSigner.process(voteRequests), ballotSigner.process(ballotRequests));
    journal.sync();
    hasFailed = false;
    return results;
  }

  @Override
  public void close() {
    resources.close();
  }
}
