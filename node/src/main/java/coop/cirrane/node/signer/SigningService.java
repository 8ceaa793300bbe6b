package coop.cirrane.node.signer;

import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.Ed25519PublicKey;
import java.io.IOException;
import java.util.List;

/** A node's signer with its keys and journal, in this process or another. One thread uses it. */
public interface SigningService extends AutoCloseable {
  Ed25519PublicKey getEd25519Key();

  BlsPublicKey getBlsKey();

  /** Returns the vote signer's records. Call it before the first {@link #process}. */
  List<JournalRecord> getRecords();

  /** Returns one result per request, after the journal is synced. */
  JournaledSigners.Results process(
      List<SigningRequest> voteRequests, List<BallotRequest> ballotRequests) throws IOException;

  /** Returns false while a separate signer is unreachable. Thread-safe. */
  default boolean isConnected() {
    return true;
  }

  @Override
  void close() throws IOException;
}
