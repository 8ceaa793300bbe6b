package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519Signature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One node's votes in one window, in the order of arrival. A collector holds thousands of votes per
 * second for the retention period, so the signatures share one array (journal/node-footprint.md).
 */
final class SignerVotes {
  /** A slot holds the length of a signature, which identifies its type, and then its bytes. */
  private static final int SLOT_BYTES = 1 + BlsSignature.UNCOMPRESSED_LENGTH;

  private final EpochContext context;
  private final int signerIndex;
  private final List<Statement> statements = new ArrayList<>();
  private byte[] slots = new byte[SLOT_BYTES];

  SignerVotes(EpochContext context, int signerIndex) {
    this.context = context;
    this.signerIndex = signerIndex;
  }

  int size() {
    return statements.size();
  }

  boolean containsStatement(Statement statement) {
    return statements.contains(statement);
  }

  /** Requires that {@code attestation} has this signer and no other. */
  void addVote(Statement statement, Attestation attestation) {
    byte[] signature =
        switch (attestation) {
          case Attestation.Single single -> single.signature().toBytes();
          case Attestation.Aggregate aggregate -> aggregate.signature().toBytes();
        };
    int offset = size() * SLOT_BYTES;
    if (offset == slots.length) {
      slots = Arrays.copyOf(slots, 2 * slots.length);
    }
    slots[offset] = (byte) signature.length;
    System.arraycopy(signature, 0, slots, offset + 1, signature.length);
    statements.add(statement);
  }

  Stream<OfVote> streamConflictingVotes(Statement statement) {
    return IntStream.range(0, size())
        .filter(index -> statements.get(index).conflictsWith(statement))
        .mapToObj(this::getVote);
  }

  Stream<OfVote> streamNewestFirst() {
    return IntStream.range(0, size()).mapToObj(age -> getVote(size() - 1 - age));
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
