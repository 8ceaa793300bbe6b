package coop.cirrane.consensus.evidence;

import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519Signature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One node's votes in one window, in the order of arrival. A collector holds thousands of votes per
 * second for the retention period, so the signatures share one array (journal/node-footprint.md).
 */
final class SignerVotes {
  /** A slot holds the length of a signature, which identifies its type, and then its bytes. */
  private static final int SLOT_BYTES = 1 + BlsSignature.UNCOMPRESSED_LENGTH;

  private final EpochVerifier verifier;
  private final int signerIndex;
  private final List<Statement> statements = new ArrayList<>();
  private byte[] slots = new byte[SLOT_BYTES];

  SignerVotes(EpochVerifier verifier, int signerIndex) {
    this.verifier = verifier;
    this.signerIndex = signerIndex;
  }

  Optional<OfVote> findVote(Statement statement) {
    int index = statements.indexOf(statement);
    return index < 0 ? Optional.empty() : Optional.of(getVote(index));
  }

  Stream<Statement> streamStatements() {
    return statements.stream();
  }

  Stream<OfVote> streamVotes() {
    return IntStream.range(0, statements.size()).mapToObj(this::getVote);
  }

  boolean hasVote(VoteKind kind, long view) {
    for (Statement held : statements) {
      if (held.view() == view && held.kind() == kind) {
        return true;
      }
    }
    return false;
  }

  /** Adds or replaces a vote. Requires that {@code attestation} has this signer and no other. */
  void putVote(Statement statement, Attestation attestation) {
    byte[] signature =
        switch (attestation) {
          case Attestation.Single single -> single.signature().toBytes();
          case Attestation.Aggregate aggregate -> aggregate.signature().toBytes();
        };
    int index = statements.indexOf(statement);
    if (index < 0) {
      index = statements.size();
      statements.add(statement);
    }
    int offset = index * SLOT_BYTES;
    if (offset == slots.length) {
      slots = Arrays.copyOf(slots, 2 * slots.length);
    }
    slots[offset] = (byte) signature.length;
    System.arraycopy(signature, 0, slots, offset + 1, signature.length);
  }

  /** Returns whether the vote was held. */
  boolean removeVote(Statement statement) {
    int index = statements.indexOf(statement);
    if (index >= 0) {
      statements.remove(index);
      System.arraycopy(
          slots,
          (index + 1) * SLOT_BYTES,
          slots,
          index * SLOT_BYTES,
          (statements.size() - index) * SLOT_BYTES);
    }
    return index >= 0;
  }

  void addConflictingVotes(Statement statement, List<OfVote> votes) {
    for (int index = 0; index < statements.size(); index++) {
      if (statements.get(index).conflictsWith(statement)) {
        votes.add(getVote(index));
      }
    }
  }

  private OfVote getVote(int index) {
    int offset = index * SLOT_BYTES;
    byte[] signature = Arrays.copyOfRange(slots, offset + 1, offset + 1 + slots[offset]);
    return signature.length == Ed25519Signature.LENGTH
        ? new OfVote(
            statements.get(index),
            new Attestation.Single(signerIndex, Ed25519Signature.fromBytes(signature)))
        : verifier.createVote(
            signerIndex, statements.get(index), BlsSignature.fromBytes(signature));
  }
}
