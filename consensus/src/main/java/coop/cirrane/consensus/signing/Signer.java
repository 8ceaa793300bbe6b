package coop.cirrane.consensus.signing;

import coop.cirrane.consensus.protocol.StreamKey;
import coop.cirrane.consensus.signing.JournalRecord.SignedSheet;
import coop.cirrane.consensus.signing.JournalRecord.SignedVote;
import coop.cirrane.consensus.signing.SigningRequest.MarkStale;
import coop.cirrane.consensus.signing.SigningRequest.RaiseFloor;
import coop.cirrane.consensus.signing.SigningRequest.SignRejoin;
import coop.cirrane.consensus.signing.SigningRequest.SignVote;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSigner;
import coop.cirrane.crypto.Ed25519Signer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The only user of a node's signing keys. It checks the signing rules, and syncs its journal before
 * a signature leaves. One thread owns it, and must not use it again after the journal has thrown.
 */
public final class Signer {
  private static final SigningResult DONE =
      new SigningResult(Optional.empty(), Optional.empty(), List.of(), Optional.empty());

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
            case SigningRequest.SignBallots ballots -> signBallots(ballots);
            case SigningRequest.SignLateBallots late -> signLateBallots(late);
            case SigningRequest.StoreChoices store -> storeChoices(store);
            case SignRejoin rejoin ->
                signEd25519(Rejoin.toSignedBytes(rejoin.epochId(), rejoin.nonce()));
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
        : new SigningResult(
            Optional.empty(), Optional.of(blsKey.sign(message)), List.of(), Optional.empty());
  }

  private SigningResult signBallots(SigningRequest.SignBallots request) {
    long epoch = request.epochId().epoch();
    List<SignedSheet> records = new ArrayList<>();
    List<BallotLeaf> leaves = new ArrayList<>();
    List<Sheet> sheets = new ArrayList<>();
    for (SigningRequest.BatchChoices batch : request.batches()) {
      BlockHeader opening = batch.opening();
      Sheet sheet = new Sheet(opening.computeHash(), batch.choices());
      if (opening.epoch() > epoch || opening.batchSize() != sheet.choices().size()) {
        return SigningResult.createRefusal(
            "the choices do not match the epoch and batch size of their opening header");
      }
      SignedSheet signed = new SignedSheet(opening.getOpeningView(epoch), sheet);
      Optional<String> refusal = history.check(signed);
      if (sheet.choices().countBallots() == 0) {
        if (refusal.isEmpty()) { // A reservation that the journal cannot make costs no other batch.
          records.add(signed);
        }
      } else if (refusal.isPresent()) {
        return SigningResult.createRefusal(refusal.get());
      } else {
        records.add(signed);
        sheets.add(sheet);
        leaves.add(new BallotLeaf(sheet.openingHash(), SparseChoices.of(sheet.choices())));
      }
    }
    try {
      if (!leaves.isEmpty()) {
        BallotSet.checkLeaves(leaves); // Distinct batches cannot conflict with each other.
      }
    } catch (IllegalArgumentException e) {
      return SigningResult.createRefusal(String.valueOf(e.getMessage()));
    }
    records.stream()
        .filter(signed -> !history.contains(epoch, signed.sheet()))
        .forEach(this::addRecord);
    if (leaves.isEmpty()) {
      return DONE;
    }
    return SigningResult.createSigned(
        ed25519Key.sign(BallotSet.toSignedBytes(request.epochId(), leaves)),
        request.signsShares()
            ? sheets.stream()
                .map(sheet -> blsKey.sign(sheet.toSignedBytes(request.epochId())))
                .toList()
            : List.of());
  }

  private SigningResult signLateBallots(SigningRequest.SignLateBallots request) {
    for (DeferredChoice choice : request.choices()) {
      Optional<String> refusal = history.check(choice);
      if (refusal.isPresent()) {
        return SigningResult.createRefusal(refusal.get());
      }
      if (!history.containsLateChoice(choice)) {
        addRecord(new JournalRecord.LateChoice(choice, false));
      }
    }
    return signEd25519(
        LateBallots.toSignedBytes(request.epochId(), request.sequence(), request.items()));
  }

  private SigningResult storeChoices(SigningRequest.StoreChoices request) {
    for (JournalRecord.ClosedChoice record : request.records()) {
      if (history.hasFloor()
          && !(record instanceof JournalRecord.LateChoice late
              && history.contradicts(late.choice()))) {
        addRecord(record);
      }
    }
    return DONE;
  }

  private SigningResult raiseFloor(RaiseFloor request) {
    history.raiseFloor(request);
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
    return SigningResult.createSigned(ed25519Key.sign(message), List.of());
  }

  private void addRecord(JournalRecord record) {
    history.add(record);
    unsyncedRecords.add(record);
  }
}
