package coop.cirrane.node.signer;

import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.Signer;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningResult;
import coop.cirrane.crypto.BlsPrivateKey;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.Ed25519PrivateKey;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.node.config.SigningKeys;
import coop.cirrane.node.disk.FileSigningJournal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A signer whose keys are in this process. */
public final class LocalSigner implements SigningService {
  private final Ed25519PrivateKey ed25519Key;
  private final BlsPrivateKey blsKey;
  private final FileSigningJournal journal;
  private final Signer signer;

  public LocalSigner(SigningKeys keys, Path journalFile) {
    ed25519Key = keys.toEd25519Key();
    blsKey = keys.toBlsKey();
    journal = new FileSigningJournal(journalFile);
    signer = new Signer(ed25519Key, blsKey, journal);
  }

  @Override
  public Ed25519PublicKey getEd25519Key() {
    return ed25519Key.getPublicKey();
  }

  @Override
  public BlsPublicKey getBlsKey() {
    return blsKey.getPublicKey();
  }

  @Override
  public List<JournalRecord> getRecords() {
    return signer.getRecords();
  }

  @Override
  public List<SigningResult> process(List<SigningRequest> requests) {
    return signer.process(requests);
  }

  @Override
  public void close() throws IOException {
    journal.close();
  }
}
