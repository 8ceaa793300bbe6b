package coop.cirrane.simulation.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.LegacyBlockBuilder;
import coop.cirrane.ledger.execution.StateMachine;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Writes to the disks of stopped nodes what a release of rules versions 1 to 3 would have left
 * there: final blocks, notarized ones, and the journals of their votes and ballots.
 */
public final class ReleasedHistory {
  /** How far the votes on a block have come. */
  public enum Stage {
    /** The nodes have voted for it, and none has seen the notarization. */
    NOTARIZED,
    /** They have voted to finalize it, and none has seen the finalization. */
    FINALIZABLE,
    COMMITTED
  }

  private final SimulatedCluster cluster;
  private final Ledger ledger;
  private final Map<SimulatedNode, Ledger> ledgersByNode = new LinkedHashMap<>();
  private final Map<Digest, List<SignedProposal>> proposalsByOpening = new HashMap<>();
  private LedgerState tip;
  private Stage stage = Stage.COMMITTED;

  /** Requires that no node has been started. */
  public ReleasedHistory(SimulatedCluster cluster) {
    this.cluster = cluster;
    ledger = openLedger(new InMemoryLedgerStore());
    tip = ledger.getFinalizedState();
    cluster
        .getNodes()
        .forEach(node -> ledgersByNode.put(node, openLedger(node.getDisk().getStore())));
  }

  private Ledger openLedger(LedgerStore store) {
    Genesis genesis = cluster.getGenesis();
    return new StateMachine(genesis, cluster.getScheme(), store, genesis.snapshot().rulesVersion());
  }

  /** Applies to all further blocks. A stage must not follow an earlier one of the enum. */
  public void setStage(Stage nextStage) {
    checkArgument(
        nextStage.compareTo(stage) <= 0, "nextStage must be at most %s, got %s", stage, nextStage);
    stage = nextStage;
  }

  /** The node misses all further blocks. The others must keep a commit quorum. */
  public void stopNode(SimulatedNode node) {
    ledgersByNode.remove(node);
  }

  /** Returns the opening hash. */
  @CanIgnoreReturnValue
  public Digest openBatch(List<SignedProposal> proposals) {
    Digest openingHash =
        addBlock(
            builder ->
                proposals.forEach(
                    each -> checkState(builder.addProposal(each), "%s is refused", each)));
    proposalsByOpening.put(openingHash, proposals);
    return openingHash;
  }

  /** Journals the node's choices on a batch, once. No block records them. */
  public void signChoices(SimulatedNode node, Digest openingHash, ChoiceVector choices) {
    node.getDisk().getBallotJournal().addCarriedChoices(openingHash, choices);
    List<SignedProposal> proposals = proposalsByOpening.get(openingHash);
    for (int position = choices.findNextBallot(0);
        position >= 0;
        position = choices.findNextBallot(position + 1)) {
      cluster
          .getInvariants()
          .onChoiceCarried(node, openingHash, proposals.get(position), choices.get(position));
    }
  }

  /** Like {@link #signChoices} for each node, and adds a block that records them. */
  public void recordChoices(Digest openingHash, Map<SimulatedNode, ChoiceVector> choicesByNode) {
    choicesByNode.forEach((node, choices) -> signChoices(node, openingHash, choices));
    addBlock(
        builder ->
            choicesByNode.forEach(
                (node, choices) -> {
                  byte[] message = new Sheet(openingHash, choices).toSignedBytes(tip.epoch().id());
                  // The builder refuses the ballots of a node if they come after all outcomes.
                  builder.addBallots(
                      openingHash, new BallotRecord(choices, signTogether(List.of(node), message)));
                }));
  }

  /** Adds a block without inputs, such as the boundary after a change of the snapshot. */
  public void addEmptyBlock() {
    addBlock(_ -> {});
  }

  @CanIgnoreReturnValue
  private Digest addBlock(Consumer<LegacyBlockBuilder> addInputs) {
    Epoch epoch = tip.epoch();
    long view = tip.view() + 1;
    int leaderIndex = new Schedule(epoch).getLeader(Views.getWindow(view));
    LegacyBlockBuilder builder =
        (LegacyBlockBuilder) ledger.startBlock(tip, view, leaderIndex, cluster.getWallTimeMs());
    addInputs.accept(builder);
    ExecutedBlock executed = builder.build();
    Block block = executed.block();
    cluster.getInvariants().addReleasedBlock(block);
    Statement proposal = new Statement(VoteKind.PROPOSE, view, block.hash());
    SimulatedNode leader = cluster.getNode(leaderIndex);
    SignedBlock signed =
        new SignedBlock(block, leader.getKeys().ed25519().sign(proposal.toSignedBytes(epoch.id())));
    journalVote(leader, proposal, Optional.empty());
    ledgersByNode.keySet().forEach(node -> node.getDisk().storeBlock(signed));
    Certificate notarization =
        certify(new Statement(VoteKind.NOTARIZE, view, block.hash()), Optional.empty());
    if (stage != Stage.NOTARIZED) {
      Certificate finalization =
          certify(new Statement(VoteKind.FINALIZE, view, block.hash()), Optional.of(notarization));
      if (stage == Stage.COMMITTED) {
        commit(executed, Optional.of(Head.create(block.header(), finalization)));
      }
    }
    tip = stage == Stage.COMMITTED ? ledger.getFinalizedState() : executed.state();
    cluster.advanceTime(Duration.ofMillis(50));
    return block.hash();
  }

  private Certificate certify(Statement statement, Optional<Certificate> notarization) {
    ledgersByNode.keySet().forEach(node -> journalVote(node, statement, notarization));
    Attestation.Aggregate aggregate =
        signTogether(ledgersByNode.keySet(), statement.toSignedBytes(tip.epoch().id()));
    return new Certificate(statement, aggregate.signers(), aggregate.signature());
  }

  private void journalVote(
      SimulatedNode node, Statement statement, Optional<Certificate> notarization) {
    node.getDisk()
        .append(
            List.of(new JournalRecord.SignedVote(tip.epoch().number(), statement, notarization)));
    cluster
        .getInvariants()
        .onSigned(node, new SigningRequest.SignVote(tip.epoch().id(), statement, notarization));
  }

  private Attestation.Aggregate signTogether(Collection<SimulatedNode> nodes, byte[] message) {
    return new Attestation.Aggregate(
        NodeSet.of(
            tip.epoch().snapshot().nodeCount(), nodes.stream().mapToInt(SimulatedNode::getIndex)),
        cluster
            .getScheme()
            .aggregate(nodes.stream().map(node -> node.getKeys().bls().sign(message)).toList())
            .orElseThrow());
  }

  private void commit(ExecutedBlock executed, Optional<Head> head) {
    ledger.commit(executed, head);
    ledgersByNode.forEach(
        (node, own) -> {
          try {
            ExecutedBlock repeated = own.execute(own.getFinalizedState(), executed.block());
            own.commit(repeated, head);
            node.getDisk().syncLedger();
            cluster.notifyCommit(node, repeated, head);
          } catch (InvalidBlockException e) {
            throw new IllegalStateException("the history's own block is invalid", e);
          }
        });
  }
}
