package coop.cirrane.node.signer;

import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.crypto.BlsPrivateKey;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.Ed25519PrivateKey;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.node.config.SigningKeys;
import coop.cirrane.node.disk.DataDirectory;
import java.io.IOException;
import java.util.List;

/** A signer whose keys are in this process. */
public final class LocalSigner implements SigningService {
  private final Ed25519PrivateKey ed25519Key;
  private final BlsPrivateKey blsKey;
  private final JournaledSigners signers;

  /** Opens the journal and the choice store in {@code directory}. */
  public LocalSigner(
      Genesis genesis, SignatureScheme scheme, SigningKeys keys, DataDirectory directory)
      throws IOException {
    ed25519Key = keys.toEd25519Key();
    blsKey = keys.toBlsKey();
    signers =
        new JournaledSigners(
            genesis,
            scheme,
            ed25519Key,
            blsKey,
            directory.getJournalFile(),
            directory.getChoiceDirectory());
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
    return signers.getVoteRecords();
  }

  @Override
  public JournaledSigners.Results process(
      List<SigningRequest> voteRequests, List<BallotRequest> ballotRequests) {
    return signers.process(voteRequests, ballotRequests);
  }

  @Override
  public void close() {
    signers.close();
  }
}
