package coop.cirrane.node.signer;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.Signer;
import coop.cirrane.consensus.signing.SigningJournal;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.BlsSigner;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.Ed25519Signer;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The votes that a separate signer's journal must hold. It applies each request to a {@link Signer}
 * that has neither keys nor a disk, so that the node can tell a restarted signer from a rolled-back
 * one. Choices need no mirror, because a started signer signs none before a new fence.
 */
final class JournalMirror {
  private record KeylessEd25519Signer(Ed25519PublicKey publicKey) implements Ed25519Signer {
    @Override
    public Ed25519PublicKey getPublicKey() {
      return publicKey;
    }

    @Override
    public Ed25519Signature sign(byte[] message) {
      return Ed25519Signature.fromBytes(new byte[Ed25519Signature.LENGTH]);
    }
  }

  private record KeylessBlsSigner(BlsPublicKey publicKey) implements BlsSigner {
    @Override
    public BlsPublicKey getPublicKey() {
      return publicKey;
    }

    @Override
    public BlsSignature sign(byte[] message) {
      return BlsSignature.fromBytes(new byte[BlsSignature.UNCOMPRESSED_LENGTH]);
    }

    @Override
    public BlsSignature provePossession() {
      throw new UnsupportedOperationException("the mirror has no private key");
    }
  }

  private record UnwrittenJournal(List<JournalRecord> initialRecords) implements SigningJournal {
    @Override
    public List<JournalRecord> load() {
      return initialRecords;
    }

    @Override
    public void append(List<JournalRecord> records) {}

    @Override
    public void replace(List<JournalRecord> records) {}
  }

  private final Signer signer;
  private Optional<SigningRequest> forceRequest = Optional.empty();

  JournalMirror(SignerProtocol.Greeting greeting, List<JournalRecord> records) {
    signer =
        new Signer(
            new KeylessEd25519Signer(greeting.ed25519Key()),
            new KeylessBlsSigner(greeting.blsKey()),
            new UnwrittenJournal(records));
  }

  void applyRequests(List<SigningRequest> requests) {
    signer.process(requests);
    for (SigningRequest request : requests) {
      if (request instanceof SigningRequest.ForceVoting) {
        forceRequest = Optional.of(request);
      } else if (request instanceof SigningRequest.RaiseFloor) {
        forceRequest = Optional.empty();
      }
    }
  }

  /** Returns the request that has forced voting, until a new floor ends that. */
  Optional<SigningRequest> findForceRequest() {
    return forceRequest;
  }

  Set<ByteBuffer> encodeContent() {
    return encodeContent(signer.getRecords());
  }

  /** Returns a value that is equal for journals with the same records. */
  static Set<ByteBuffer> encodeContent(List<JournalRecord> records) {
    return records.stream()
        .map(record -> ByteBuffer.wrap(record.encode()))
        .collect(toImmutableSet());
  }
}
