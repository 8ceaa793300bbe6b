package coop.cirrane.consensus.signing;

import coop.cirrane.consensus.protocol.StreamKey;
import coop.cirrane.consensus.signing.JournalRecord.SignedVote;
import coop.cirrane.consensus.signing.SigningRequest.MarkStale;
import coop.cirrane.consensus.signing.SigningRequest.RaiseFloor;
import coop.cirrane.consensus.signing.SigningRequest.SignVote;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSigner;
import coop.cirrane.crypto.Ed25519Signer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Signs a node's consensus votes. It checks the signing rules, and syncs its journal before a
 * signature leaves. One thread owns it, and must not use it again after the journal has thrown.
 */
public final class Signer {
  private static final SigningResult DONE =
      new SigningResult(Optional.empty(), Optional.empty(), Optional.empty());

  private final Ed25519Signer ed25519Key;
  private final BlsSigner blsKey;
  private final SigningJournal journal;
  private final SigningHistory history;
  private final List<JournalRecord> unsyncedRecords = new ArrayList<>();
  private boolean needsRewrite;

  public Signer(Ed25519Signer ed25519Key, BlsSigner blsKey, SigningJournal journal) {
    this.ed25519Key = ed25519Key;
    this.blsKey = blsKey;
    this.journal = journal;
    history = new SigningHistory(journal.load());
  }

  /** Returns the journal's content, which a starting replica needs. */
  public List<JournalRecord> getRecords() {
    return history.toRecords();
  }

  /** Returns one result per request. The requests share one atomic write. */
  public List<SigningResult> process(List<SigningRequest> requests) {
    List<SigningResult> results = new ArrayList<>();
    for (SigningRequest request : requests) {
      results.add(
          switch (request) {
            case SignVote vote -> signVote(vote);
            case SigningRequest.SignStreamKey key ->
                signEd25519(StreamKey.toSignedBytes(key.epochId(), key.publicKey()));
            case RaiseFloor raise -> raiseFloor(raise);
            case MarkStale _ -> markStale();
            case SigningRequest.ForceVoting force -> forceVoting(force);
          });
    }
    if (needsRewrite) {
      journal.replace(history.toRecords());
    } else if (!unsyncedRecords.isEmpty()) {
      journal.append(List.copyOf(unsyncedRecords));
    }
    needsRewrite = false;
    unsyncedRecords.clear();
    return results;
  }

  private SigningResult signVote(SignVote request) {
    Statement statement = request.statement();
    SignedVote vote = new SignedVote(request.epochId().epoch(), statement, request.notarization());
    Optional<String> refusal = history.check(vote);
    if (refusal.isPresent()) {
      return SigningResult.createRefusal(refusal.get());
    }
    if (!history.contains(vote.epoch(), statement)) {
      addRecord(vote);
    }
    byte[] message = statement.toSignedBytes(request.epochId());
    return statement.kind() == VoteKind.PROPOSE
        ? signEd25519(message)
        : new SigningResult(Optional.empty(), Optional.of(blsKey.sign(message)), Optional.empty());
  }

  private SigningResult raiseFloor(RaiseFloor request) {
    history.raiseFloor(request.floor());
    needsRewrite = true;
    return DONE;
  }

  private SigningResult forceVoting(SigningRequest.ForceVoting request) {
    history.forceVoting(request.floor());
    needsRewrite = true;
    return DONE;
  }

  private SigningResult markStale() {
    if (history.isUsable()) {
      addRecord(new JournalRecord.Stale());
    }
    return DONE;
  }

  private SigningResult signEd25519(byte[] message) {
    return SigningResult.createSigned(ed25519Key.sign(message));
  }

  private void addRecord(JournalRecord record) {
    history.add(record);
    unsyncedRecords.add(record);
  }
}
