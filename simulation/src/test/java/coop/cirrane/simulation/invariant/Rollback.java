package coop.cirrane.simulation.invariant;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Message.RecoveryQuery;
import coop.cirrane.consensus.protocol.Message.RecoveryReply;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a node has been shown since its disk was rolled back. The fault model excuses the node only
 * while neither its chain nor an answering peer has exposed a signature that its journal lacks.
 */
final class Rollback {
  /** A node must wait for an answer that arrives this soon after its query. */
  private static final long ANSWER_DELAY_MS = 400;

  private final SigningHistory journal;
  private final Set<Statement> earlierStatements;

  private final Set<Digest> rejoinNonces = new HashSet<>();

  private @Nullable RecoveryQuery query;
  private final Set<String> answeredIds = new HashSet<>();
  private final Set<Statement> resignedStatements = new HashSet<>();

  /** A lost vote that the running process has received in an answer. */
  private @Nullable Statement provedLoss;

  private long queryMs;
  private boolean isVoteExposed;
  private boolean hasRejoined;

  Rollback(List<JournalRecord> journalRecords, Set<Statement> earlierStatements) {

    this.earlierStatements = earlierStatements;

    journal = new SigningHistory(journalRecords);
  }

  void onQuery(RecoveryQuery newQuery, long nowMs) {
    if (query == null || newQuery.nonce() != query.nonce()) {
      queryMs = nowMs;
      answeredIds.clear(); // Another process or epoch has started.
      provedLoss = null;
    }
    query = newQuery;
  }

  /** Requires a reply of an honest node, in the epoch of the rolled-back node. */
  void onReply(
      RecoveryReply reply, String senderId, int nodeIndex, SimulatedNode node, long nowMs) {
    if (query == null || reply.epoch() != query.epoch() || reply.nonce() != query.nonce()) {
      return;
    }
    boolean isFirstAnswer = answeredIds.add(senderId);

    for (SignedClaim claim :
        Iterables.concat(
            reply.claims(),
            Lists.transform(reply.certificates(), SignedClaim.OfVote::fromCertificate))) {
      if (claim instanceof SignedClaim.OfVote vote && claim.attestation().hasSigner(nodeIndex)) {
        if (!hasRejoined
            && journal.covers(new EpochView(reply.epoch(), vote.statement().view()))
            && !journal.contains(reply.epoch(), vote.statement())) {
          isVoteExposed = true;
          if (earlierStatements.contains(vote.statement())
              && !resignedStatements.contains(vote.statement())
              && isFirstAnswer) {
            provedLoss = vote.statement();
          }
          Violation.check(
              !earlierStatements.contains(vote.statement())
                  || nowMs - queryMs > ANSWER_DELAY_MS
                  || node.getStatus().phase() == ReplicaStatus.Phase.RECOVERING,
              Violation.Kind.UNSAFE_RESUME,
              "%s resumed before an answer that took %d ms and holds its lost %s",
              node,
              nowMs - queryMs,
              vote.statement());
        }
      }
    }
  }

  void onVoteSigned(Statement statement) {
    resignedStatements.add(statement);
    if (statement.equals(provedLoss)) {
      provedLoss = null; // The process had requested this signature before the answer arrived.
    }
  }

  /** Proof of a lost vote must stop the node, however late it has arrived. */
  void checkBarrierAnswer(SimulatedNode node) {
    Violation.check(
        provedLoss == null || hasRejoined,
        Violation.Kind.UNSAFE_RESUME,
        "%s answers barriers although a peer has shown its lost %s",
        node,
        provedLoss);
  }

  void onRejoinSigned(Digest nonce) {
    rejoinNonces.add(nonce);
  }

  /** Follows a commit of the rolled-back node. */
  void onCommitted(Block block) {
    hasRejoined |=
        block.hasParts()
            && block.getParts().stream()
                .flatMap(part -> part.inputs().stream())
                .anyMatch(
                    input -> input instanceof Fence fence && rejoinNonces.contains(fence.nonce()));
  }

  /** Returns whether a signature now comes from an old journal that nobody has exposed. */
  boolean isUndetectedResume() {
    return !hasRejoined && !isVoteExposed;
  }
}
