package coop.cirrane.core.range;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.crypto.BlsCheck;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519Check;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.SignatureScheme;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Signed ballots. The message names neither an epoch nor a signer, so it survives a boundary, and
 * voters with equal choices sign equal bytes.
 */
public record RangeRecord(Anchor anchor, RangeChoices choices, VoterAttestation attestation)
    implements Encodable {
  public static RangeRecord sign(
      Digest ledgerId, Anchor anchor, RangeChoices choices, int voterNumber, Ed25519Signer signer) {
    return new RangeRecord(
        anchor,
        choices,
        new VoterAttestation.Single(
            voterNumber, signer.sign(toSignedBytes(ledgerId, anchor, choices))));
  }

  public static byte[] toSignedBytes(Digest ledgerId, Anchor anchor, RangeChoices choices) {
    return Domain.RANGE_RECORD
        .startMessage(ledgerId, Long.BYTES + Digest.LENGTH + choices.byteCount())
        .write(anchor)
        .write(choices)
        .toBytes();
  }

  /** Returns a hash that is equal for the records whose signatures can form an aggregate. */
  public Digest hashMessage(Digest ledgerId) {
    return Digest.hash(toSignedBytes(ledgerId, anchor, choices));
  }

  /** Returns whether both sign the same bytes, whoever their signers are. */
  public boolean hasMessageOf(RangeRecord other) {
    return anchor.equals(other.anchor) && choices.equals(other.choices);
  }

  /** Returns whether the signature is valid under the keys of {@code epoch}. */
  public boolean verify(SignatureScheme scheme, Epoch epoch) {
    return verifyAll(scheme, epoch, List.of(this));
  }

  /** Returns whether {@link #verify} holds for each record. It costs less than they do singly. */
  public static boolean verifyAll(SignatureScheme scheme, Epoch epoch, List<RangeRecord> records) {
    List<Ed25519Check> singleChecks = new ArrayList<>(records.size());
    List<BlsCheck> aggregateChecks = new ArrayList<>();
    for (RangeRecord record : records) {
      byte[] message = toSignedBytes(epoch.genesis().ledgerId(), record.anchor, record.choices);
      switch (record.attestation) {
        case VoterAttestation.Single(int voterNumber, Ed25519Signature signature) -> {
          int nodeIndex = epoch.snapshot().indexOfVoter(voterNumber);
          if (nodeIndex < 0) {
            return false;
          }
          singleChecks.add(
              new Ed25519Check(
                  epoch.snapshot().getNode(nodeIndex).ed25519Key(), message, signature));
        }
        case VoterAttestation.Aggregate(NodeSet signers, BlsSignature signature) -> {
          Optional<BlsCheck> check = epoch.createCheck(signers, message, signature);
          if (check.isEmpty()) {
            return false;
          }
          aggregateChecks.add(check.get());
        }
      }
    }
    return scheme.verifyAllEd25519(singleChecks) && scheme.verifyAllBls(aggregateChecks);
  }

  public static RangeRecord read(ByteReader reader) {
    return new RangeRecord(
        Anchor.read(reader), RangeChoices.read(reader), VoterAttestation.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(anchor).write(choices).write(attestation);
  }
}
