package coop.cirrane.core.vote;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.crypto.BlsCheck;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.SignatureScheme;
import java.util.ArrayList;
import java.util.List;

/** A statement signed by a commit quorum: a notarization, finalization or nullification. */
public record Certificate(Statement statement, NodeSet signers, BlsSignature signature)
    implements Encodable {
  public Certificate {
    checkArgument(statement.kind() != VoteKind.PROPOSE, "a certificate's kind must not be PROPOSE");
    checkArgument(signature.isCompressed(), "a certificate's signature must be compressed");
  }

  public static Certificate read(ByteReader reader) {
    return new Certificate(
        Statement.read(reader), NodeSet.read(reader), reader.readCompressedBlsSignature());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(statement).write(signers).writeFixed(signature.toBytes());
  }

  public VoteKind kind() {
    return statement.kind();
  }

  public long view() {
    return statement.view();
  }

  public Digest blockHash() {
    return statement.blockHash();
  }

  public boolean verify(SignatureScheme scheme, Epoch epoch) {
    return hasQuorum(epoch)
        && epoch.verifyAggregate(scheme, signers, statement.toSignedBytes(epoch.id()), signature);
  }

  /** Returns whether {@link #verify} holds for all {@code certificates}, at a lower cost. */
  public static boolean verifyAll(
      SignatureScheme scheme, Epoch epoch, List<Certificate> certificates) {
    List<BlsCheck> checks = new ArrayList<>();
    for (Certificate each : certificates) {
      if (!each.hasQuorum(epoch)) {
        return false;
      }
      byte[] message = each.statement.toSignedBytes(epoch.id());
      checks.add(epoch.createCheck(each.signers, message, each.signature).orElseThrow());
    }
    return scheme.verifyAllBls(checks);
  }

  private boolean hasQuorum(Epoch epoch) {
    return signers.nodeCount() == epoch.snapshot().nodeCount()
        && epoch.snapshot().sumWeight(signers) >= epoch.getCommitQuorum();
  }
}
