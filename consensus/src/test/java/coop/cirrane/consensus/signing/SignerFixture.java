package coop.cirrane.consensus.signing;

import static com.google.common.base.Preconditions.checkState;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.signing.SigningRequest.SignVote;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.BlsSigner;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.ModelledSignatureScheme;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A signer on an in-memory journal, with factories for its requests. */
final class SignerFixture implements SigningJournal {
  final Ed25519Signer ed25519Key = ModelledSignatureScheme.createEd25519Signer(new byte[] {1});
  final BlsSigner blsKey = ModelledSignatureScheme.createBlsSigner(new byte[] {2});
  List<JournalRecord> records;
  int syncCount;
  boolean isDiskFull;
  Signer signer;

  SignerFixture(List<JournalRecord> initialRecords) {
    records = new ArrayList<>(initialRecords);
    restart();
  }

  void restart() {
    signer = new Signer(ed25519Key, blsKey, this);
  }

  SigningResult process(SigningRequest request) {
    return signer.process(List.of(request)).getFirst();
  }

  boolean isAccepted(SigningRequest request) {
    SigningResult result = process(request);
    assertTrue(
        result.refusal().isEmpty() || (result.bls().isEmpty() && result.ed25519().isEmpty()),
        "a refusal holds a signature");
    return result.refusal().isEmpty();
  }

  @Override
  public List<JournalRecord> load() {
    return List.copyOf(records);
  }

  @Override
  public void append(List<JournalRecord> newRecords) {
    assertFalse(records.isEmpty(), "append to a missing journal");
    replace(Stream.concat(records.stream(), newRecords.stream()).toList());
  }

  @Override
  public void replace(List<JournalRecord> newRecords) {
    checkState(!isDiskFull, "the disk is full");
    syncCount++;
    records = new ArrayList<>(newRecords);
  }

  static Digest createDigest(long value) {
    return new Digest(1, 0, 0, value);
  }

  static EpochId createEpochId(long epoch) {
    return new EpochId(createDigest(-1), epoch, createDigest(epoch));
  }

  /**
   * Returns a request for a vote on the block with the number {@code blockNumber}, with the
   * certificate that it needs.
   */
  static SignVote createVote(long epoch, VoteKind kind, long view, long blockNumber) {
    Statement statement =
        kind == VoteKind.NULLIFY
            ? Statement.createNullify(view)
            : new Statement(kind, view, createDigest(blockNumber));
    return new SignVote(
        createEpochId(epoch),
        statement,
        kind == VoteKind.FINALIZE
            ? Optional.of(createNotarization(view, blockNumber))
            : Optional.empty());
  }

  static Certificate createNotarization(long view, long blockNumber) {
    return new Certificate(
        new Statement(VoteKind.NOTARIZE, view, createDigest(blockNumber)),
        NodeSet.of(4, IntStream.range(0, 3)),
        BlsSignature.fromBytes(new byte[BlsSignature.COMPRESSED_LENGTH]));
  }
}
