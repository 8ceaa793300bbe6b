package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519Signature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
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

  private static final int OVERHEAD_BYTES = 192;

  private final EpochContext context;
  private final int signerIndex;
  private final List<Statement> statements = new ArrayList<>();
  private byte[] slots = new byte[SLOT_BYTES];

  SignerVotes(EpochContext context, int signerIndex) {
    this.context = context;
    this.signerIndex = signerIndex;
  }

  Optional<OfVote> findVote(Statement statement) {
    int index = statements.indexOf(statement);
    return index < 0 ? Optional.empty() : Optional.of(getVote(index));
  }

  /** Returns the heap use, without the statements. */
  int getByteCount() {
    return OVERHEAD_BYTES + slots.length + Integer.BYTES * statements.size();
  }

  int countVotes() {
    return statements.size();
  }

  Stream<Statement> streamStatements() {
    return statements.stream();
  }

  Stream<OfVote> streamVotes() {
    return IntStream.range(0, statements.size()).mapToObj(this::getVote);
  }

  /** Returns how many votes of the kind and view of {@code statement} are held. */
  int countRivals(Statement statement) {
    int count = 0;
    for (Statement held : statements) {
      count += held.view() == statement.view() && held.kind() == statement.kind() ? 1 : 0;
    }
    return count;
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

  void removeVote(Statement statement) {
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
  }

  void addConflictingVotes(Statement statement, List<OfVote> votes) {
    for (int index = 0; index < statements.size(); index++) {
      if (statements.get(index).conflictsWith(statement)) {
        votes.add(getVote(index));
      }
    }
  }

  /** Returns the vote of {@code kind} with the highest view. */
  Optional<OfVote> findHighestVote(VoteKind kind) {
    return statements.stream()
        .filter(statement -> statement.kind() == kind)
        .max(Comparator.comparingLong(Statement::view))
        .flatMap(this::findVote);
  }

  private OfVote getVote(int index) {
    int offset = index * SLOT_BYTES;
    byte[] signature = Arrays.copyOfRange(slots, offset + 1, offset + 1 + slots[offset]);
    return new OfVote(
        statements.get(index),
        signature.length == Ed25519Signature.LENGTH
            ? new Attestation.Single(signerIndex, Ed25519Signature.fromBytes(signature))
            : context.toAttestation(signerIndex, BlsSignature.fromBytes(signature)));
  }
}
