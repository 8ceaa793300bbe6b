package coop.cirrane.simulation.invariant;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Message.RecoveryQuery;
import coop.cirrane.consensus.protocol.Message.RecoveryReply;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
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
  private final Set<Sheet> earlierSheets;
  private final Set<Digest> rejoinNonces = new HashSet<>();
  private final Set<BallotLeaf> exposedLeaves = new HashSet<>();
  private @Nullable RecoveryQuery query;
  private final Set<String> answeredIds = new HashSet<>();
  private final Set<Statement> resignedStatements = new HashSet<>();

  /** A lost vote that the running process has received in an answer. */
  private @Nullable Statement provedLoss;

  private long queryMs;
  private boolean isVoteExposed;
  private boolean hasRejoined;

  Rollback(
      List<JournalRecord> journalRecords,
      Set<Sheet> earlierSheets,
      Set<Statement> earlierStatements) {
    this.earlierStatements = earlierStatements;
    this.earlierSheets = earlierSheets;
    journal = new SigningHistory(journalRecords);
  }

  void onQuery(RecoveryQuery newQuery, long nowMs) {
    if (query == null || newQuery.nonce() != query.nonce()) {
      queryMs = nowMs;
      exposedLeaves.clear(); // Another process or epoch has started.
      answeredIds.clear();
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
    addExposedSets(reply.sets(), nodeIndex);
    for (SignedClaim claim :
        Iterables.concat(
            reply.claims(),
            Lists.transform(reply.certificates(), SignedClaim.OfVote::fromCertificate))) {
      if (claim.attestation().hasSigner(nodeIndex)) {
        switch (claim) {
          case SignedClaim.OfBallots signed -> exposedLeaves.add(toLeaf(signed.sheet()));
          case SignedClaim.OfVote vote -> {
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
  void onCommitted(Block block, int nodeIndex) {
    if (block.hasParts()) {
      hasRejoined |=
          block.getParts().stream()
              .flatMap(part -> part.inputs().stream())
              .anyMatch(
                  input -> input instanceof Fence fence && rejoinNonces.contains(fence.nonce()));
      return;
    }
    BlockBody body = block.getBody();
    hasRejoined |=
        body.rejoins().stream().anyMatch(rejoin -> rejoinNonces.contains(rejoin.nonce()));
    for (BatchBallots ballots : body.ballots()) {
      ballots.records().stream()
          .filter(record -> record.attestation().hasSigner(nodeIndex))
          .forEach(
              record ->
                  exposedLeaves.add(toLeaf(new Sheet(ballots.openingHash(), record.choices()))));
    }
    addExposedSets(body.ballotSets(), nodeIndex);
  }

  private void addExposedSets(List<BallotSet> sets, int nodeIndex) {
    sets.stream()
        .filter(set -> set.signerIndex() == nodeIndex)
        .forEach(set -> exposedLeaves.addAll(set.leaves()));
  }

  /** Returns whether a signature now comes from an old journal that nobody has exposed. */
  boolean isUndetectedResume() {
    return !hasRejoined && !isVoteExposed;
  }

  boolean excusesContradicting(long epoch, Sheet sheet) {
    return !isVoteExposed
        && earlierSheets.contains(sheet)
        && !journal.contains(epoch, sheet)
        && !exposedLeaves.contains(toLeaf(sheet));
  }

  private static BallotLeaf toLeaf(Sheet sheet) {
    return new BallotLeaf(sheet.openingHash(), SparseChoices.of(sheet.choices()));
  }
}
