package coop.cirrane.simulation.invariant;

import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.consensus.protocol.Message.RecoveryQuery;
import coop.cirrane.consensus.protocol.Message.RecoveryReply;
import coop.cirrane.consensus.read.BarrierResult;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningRequest.SignVote;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.invariant.Violation.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks every signature, commit and read barrier of the honest nodes when it happens. */
public final class Invariants {
  /** Two finalizations on which a replica halted. */
  public record Fork(SimulatedNode node, EpochCertificate first, EpochCertificate second) {}

  private static final Pattern IGNORED_NODE = Pattern.compile("ignoring (\\S+) for the rest");

  private final SimulatedCluster cluster;
  private final SignatureScheme scheme;
  private final MemoryInvariant memory = new MemoryInvariant();
  private final WorkInvariant work;
  private final DeadlineInvariant deadlines = new DeadlineInvariant();
  private final Set<Digest> releasedHashes = new HashSet<>();
  private final EffectInvariant effects;
  private @Nullable DelayInvariant delays;
  private @Nullable DurableProofInvariant proofs;
  private final ChainInvariant chain;
  private final SigningInvariant signing = new SigningInvariant();
  private final ChoiceInvariant choices = new ChoiceInvariant();
  private final TallyInvariant tally;
  private final PageInvariant pages;
  private final List<Epoch> epochs = new ArrayList<>();
  private final List<Block> blocks = new ArrayList<>();
  private final List<List<Entry>> entriesByBlock = new ArrayList<>();
  private final List<Entry.Offense> offenses = new ArrayList<>();
  private final List<Entry.Conflict> conflicts = new ArrayList<>();
  private final Set<OffenseObserver.Offense> retiredKeyOffenses = new HashSet<>();
  private final List<Fork> forks = new ArrayList<>();
  private final Set<String> faultyIds = new HashSet<>();
  private final Set<Head> verifiedHeads = new HashSet<>();
  private final PossibleCertificates certificates = new PossibleCertificates(faultyIds::contains);

  /** The latest rollback of each node, by node ID. */
  private final Map<String, Rollback> rollbacks = new HashMap<>();

  private boolean isEnabled = true;

  public Invariants(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheme = cluster.getScheme();
    Genesis genesis = cluster.getGenesis();
    work = new WorkInvariant(genesis.snapshot().nodeCount());
    chain = new ChainInvariant(genesis.ledgerId());
    tally = new TallyInvariant(scheme, faultyIds::contains);
    pages = new PageInvariant(tally, choices, this::getEpoch);
    epochs.add(Epoch.createFirst(genesis));
    effects = new EffectInvariant(getEpoch());
  }

  /** Requires that from now on only the Byzantine nodes fail. */
  public DelayInvariant startDelayChecks() {
    delays = new DelayInvariant(cluster);
    return delays;
  }

  /** Starts to note the offenses that must be proved despite crashes. */
  public DurableProofInvariant startProofChecks(long storeDelayMs) {
    proofs = new DurableProofInvariant(cluster, storeDelayMs);
    return proofs;
  }

  long getTimeMs() {
    return cluster.getEvents().getTimeMs();
  }

  Epoch getEpoch(long epochNumber) {
    return epochs.get((int) epochNumber);
  }

  /** Returns the ballot that counts. */
  public Choice getRecordedChoice(String nodeId, Digest proposalId) {
    Snapshot snapshot = getEpoch().snapshot();
    return pages.getRecordedChoice(snapshot.getVoterNumber(snapshot.indexOf(nodeId)), proposalId);
  }

  public SignedProposal getProposal(long number) {
    return pages.getProposal(number);
  }

  /** Returns whether a page holds the proposal, and the upgrade has not found it decided. */
  public boolean takesBallots(Digest proposalId) {
    return pages.takesBallots(proposalId);
  }

  public long getProposalNumber(Digest proposalId) {
    return pages.getNumber(proposalId);
  }

  /**
   * Describes a choice that an active node has accepted, and that the chain still has to record.
   */
  public Optional<String> findUnrecordedChoice() {
    Snapshot snapshot = getEpoch().snapshot();
    for (SimulatedNode node : cluster.getActiveNodes()) {
      for (ChoiceInvariant.AcceptedChoice accepted : choices.listAcceptedChoices(node)) {
        if (accepted.voterNumber() == snapshot.getVoterNumber(snapshot.indexOf(node.getId()))
            && accepted.proposal().proposal().deadlineMs() >= cluster.getWallTimeMs()
            && pages.isMissing(accepted)) {
          return Optional.of(node + " has " + accepted);
        }
      }
    }
    return Optional.empty();
  }

  public boolean isBallotRecorded(String nodeId, Digest proposalId) {
    return tally.isBallotRecorded(nodeId, proposalId);
  }

  boolean canCertify(Snapshot snapshot, Statement statement) {
    return certificates.contains(snapshot, statement);
  }

  boolean isSheetOfKnownBatch(Epoch epoch, Sheet sheet) {
    return chain
        .findHeader(sheet.openingHash())
        .filter(
            header ->
                header.epoch() <= epoch.number() && header.batchSize() >= sheet.choices().size())
        .isPresent();
  }

  public void addFaultyNode(String nodeId) {
    faultyIds.add(nodeId);
  }

  public boolean isFaulty(String nodeId) {
    return faultyIds.contains(nodeId);
  }

  /** Lets a run continue past a fork, which faulty nodes with a third of the weight can cause. */
  public void disable() {
    isEnabled = false;
  }

  /** Returns the newest epoch that an honest node has entered. */
  public Epoch getEpoch() {
    return epochs.getLast();
  }

  /**
   * Returns the greatest height for which a client may hold a head, from an honest or faulty node.
   */
  public long getProvableHeight() {
    return chain.getHeight();
  }

  /** Returns the committed blocks from height 1 on. */
  public List<Block> getBlocks() {
    return Collections.unmodifiableList(blocks);
  }

  public List<Entry.Conflict> getConflicts() {
    return Collections.unmodifiableList(conflicts);
  }

  public List<Entry.Offense> getOffenses() {
    return Collections.unmodifiableList(offenses);
  }

  /**
   * From rules version 4 on, votes under a key that has been retired get an entry without blame.
   */
  boolean isProved(OffenseObserver.Offense offense) {
    return retiredKeyOffenses.contains(offense) || offenses.stream().anyMatch(offense::isProvedBy);
  }

  /** Requires a quiescent cluster. */
  public void checkConflictsAreProved() {
    for (OffenseObserver.Offense conflict : tally.conflicts) {
      Violation.check(
          offenses.stream().anyMatch(conflict::isProvedBy),
          Kind.UNPROVED_CONFLICT,
          "the chain holds both claims of %s, but no entry",
          conflict);
    }
  }

  public List<Fork> getForks() {
    return Collections.unmodifiableList(forks);
  }

  public Optional<Entry> findDecision(Digest proposalId) {
    return tally.findDecision(proposalId);
  }

  public boolean isOpened(Digest proposalId) {
    return tally.isOpened(proposalId);
  }

  public int countOpenProposals() {
    return tally.countOpenProposals();
  }

  public void addHeader(Block block) {
    chain.addHeader(block);
  }

  public void onJournalLost(SimulatedNode node) {

    pages.onJournalLost(node.getId());
  }

  public void onRollback(SimulatedNode node) {

    pages.onJournalLost(node.getId());
    rollbacks.put(
        node.getId(), new Rollback(node.getDisk().load(), signing.listStatements(node.getId())));
  }

  public void onSent(SimulatedNode node, Message message) {
    if (message instanceof BlockProposal proposal) {
      addHeader(proposal.block().block());
    } else if (message instanceof Message.Part sent && sent.part().id().isOutline()) {
      chain.addCompactBlock(sent.part());
    } else if (message instanceof RecoveryQuery query && rollbacks.containsKey(node.getId())) {
      rollbacks.get(node.getId()).onQuery(query, getTimeMs());
    } else if (message instanceof Message.BarrierReply
        && isEnabled
        && node.isHonest()
        && rollbacks.containsKey(node.getId())) {
      rollbacks.get(node.getId()).checkBarrierAnswer(node);
    }
  }

  public void onReceived(SimulatedNode node, SimulatedNode sender, Message message) {
    if (isEnabled
        && message instanceof RecoveryReply reply
        && sender.isHonest()
        && !isFaulty(sender.getId())
        && rollbacks.containsKey(node.getId())
        && reply.epoch() == node.getStatus().epoch()) {
      rollbacks
          .get(node.getId())
          .onReply(
              reply,
              sender.getId(),
              epochs.get((int) reply.epoch()).snapshot().indexOf(node.getId()),
              node,
              getTimeMs());
    }
  }

  /** Precedes the delivery of a Byzantine node's message to an honest node. */
  public void onFaultyMessage(
      SimulatedNode node, SimulatedNode sender, Message message, int byteCount) {
    if (isEnabled) {
      memory.onFaultyMessage(node, byteCount);
      work.onFaultyMessage(node, sender, byteCount, getTimeMs());
      if (delays != null) {
        delays.onFaultyMessage(node, sender, message);
      }
      if (proofs != null) {
        proofs.onFaultyMessage(node, sender, message);
      }
    }
  }

  /** Reports what an honest node did because of a Byzantine node's message. */
  public void addWork(
      SimulatedNode node, SimulatedNode sender, long checkCount, long sentByteCount) {
    if (isEnabled) {
      work.addWork(node, sender, checkCount, sentByteCount);
    }
  }

  public void onPolicyChoice(SimulatedNode node, SignedProposal proposal, Choice choice) {
    if (isEnabled) {
      tally.addPolicyChoice(node.getId(), proposal.id(), choice);

      if (delays != null && node.isHonest() && choice != Choice.BLANK) {
        delays.expectBallot(node, proposal, choice);
      }
    }
  }

  /** The replica has taken a choice, as a voter of {@code snapshot}. */
  public void onChoiceAccepted(
      SimulatedNode node,
      Snapshot snapshot,
      PageView page,
      int position,
      SignedProposal proposal,
      Choice choice) {
    int nodeIndex = snapshot.indexOf(node.getId());
    if (isEnabled && nodeIndex >= 0) {
      choices.addAcceptedChoice(
          node,
          new ChoiceInvariant.AcceptedChoice(
              snapshot.getVoterNumber(nodeIndex),
              page.layout().firstNumber() + position,
              page.batch().openingHash(),
              proposal,
              choice));
    }
  }

  /** The node's journal holds a choice from before the upgrade. */
  public void onChoiceCarried(
      SimulatedNode node, Digest openingHash, SignedProposal proposal, Choice choice) {
    tally.addPolicyChoice(node.getId(), proposal.id(), choice);
    choices.addCarriedChoice(node.getId(), openingHash, proposal.id(), choice);
  }

  public void onProcessEnded(SimulatedNode node) {
    choices.onProcessEnded(node);
  }

  /** Notes a block that an earlier release has proposed. */
  public void addReleasedBlock(Block block) {
    chain.addHeader(block);
    releasedHashes.add(block.hash());
  }

  public void onSigned(SimulatedNode node, SigningRequest request) {
    String nodeId = node.getId();
    Rollback rollback = rollbacks.get(nodeId);
    if (rollback != null && request instanceof SignVote vote) {
      rollback.onVoteSigned(vote.statement());
    }
    if (rollback != null && rollback.isUndetectedResume() && request instanceof SignVote) {
      addFaultyNode(nodeId);
    }
    if (!isEnabled || isFaulty(nodeId)) {
      return;
    }
    if (request instanceof SignVote vote) {
      Snapshot snapshot = getEpoch(vote.epochId().epoch()).snapshot();
      addVote(nodeId, snapshot, vote.statement());
      if (delays != null && vote.statement().kind() == VoteKind.PROPOSE) {
        delays.onProposed(node, snapshot, vote.statement());
      }
    }
  }

  public void onBallotResult(SimulatedNode node, BallotResult result) {
    if (result instanceof BallotResult.SignedFence(Fence fence)
        && rollbacks.containsKey(node.getId())) {
      rollbacks.get(node.getId()).onRejoinSigned(fence.nonce());
    } else if (result instanceof BallotResult.SignedRecord signed
        && isEnabled
        && !isFaulty(node.getId())) {
      choices.addSignedRecord(node, signed.record());
      pages.addSignedRecord(node.getId(), signed.record());
    }
  }

  private void addVote(String nodeId, Snapshot snapshot, Statement statement) {
    signing.addVote(nodeId, snapshot.epoch(), statement);
    certificates.addVote(snapshot, nodeId, statement);
    if (statement.kind() == VoteKind.NOTARIZE) {
      Violation.check(
          certificates.justifiesNotarizing(
              snapshot, nodeId, chain.getHeader(statement.blockHash())),
          Kind.UNJUSTIFIED_VOTE,
          "%s signed %s without a notarized parent or a nullified gap",
          nodeId,
          statement);
    } else if (statement.kind() == VoteKind.FINALIZE
        && certificates.contains(snapshot, statement)) {
      // A faulty collector can show this finalization to a client and to nobody else.
      chain.addFinalBlock(statement.blockHash());
    }
  }

  public void onCommitted(SimulatedNode node, ExecutedBlock executed, Optional<Head> head) {
    if (!isEnabled) {
      return;
    }
    Block block = executed.block();
    chain.addHeader(block);
    chain.addFinalBlock(block.hash());
    Epoch epoch = epochs.get((int) block.header().epoch());
    head.filter(verifiedHeads::add)
        .ifPresent(
            newHead ->
                Violation.check(
                    newHead.header().computeChainHash().equals(block.hash())
                        && newHead.verify(scheme, epoch)
                        && PossibleCertificates.exceedsTwoThirds(
                            epoch.snapshot(), newHead.signers().stream()),
                    Kind.INVALID_HEAD,
                    "%s committed %s with signers %s",
                    node,
                    block,
                    newHead.signers()));
    if (rollbacks.containsKey(node.getId())) {
      rollbacks.get(node.getId()).onCommitted(block);
    }
    int blockIndex = (int) block.header().height() - 1;
    if (blockIndex == blocks.size()) {
      addBlock(epoch, executed);
    }
    Violation.check(
        entriesByBlock.get(blockIndex).equals(executed.entries()),
        Kind.FORK,
        "%s derived other entries from %s",
        node,
        block);
  }

  private void addBlock(Epoch epoch, ExecutedBlock executed) {
    blocks.add(executed.block());
    entriesByBlock.add(executed.entries());
    if (executed instanceof BlockOutcome outcome) {
      pages.addBlock(outcome);
    } else {
      Block block = executed.block();
      Violation.check(
          releasedHashes.contains(block.hash())
              || block.hasPart(BodyPart.Upgrade.class)
              || (!epoch.isVersion1() && block.getBody().countInputs() == 0),
          Kind.UNJUSTIFIED_VOTE,
          "%s is a new block of rules version %d, and neither the upgrade nor empty",
          block,
          epoch.rulesVersion());
      tally.addReleasedBlock(epoch, executed);
    }

    deadlines.addBlock(executed);

    effects.addBlock(epoch, executed);
    for (Entry entry : executed.entries()) {
      if (entry.content() instanceof Entry.Offense offense) {
        Violation.check(
            isFaulty(offense.nodeId()), Kind.FALSE_ACCUSATION, "%s names an honest node", offense);
        Violation.check(
            offenses.stream()
                .noneMatch(
                    earlier ->
                        earlier.nodeId().equals(offense.nodeId())
                            && earlier.offenseEpoch() == offense.offenseEpoch()
                            && earlier.kind() == offense.kind()),
            Kind.FALSE_ACCUSATION,
            "%s is recorded twice",
            offense);
        offenses.add(offense);
      } else if (entry.content() instanceof Entry.Conflict conflict) {
        conflicts.add(conflict);
        if (isKeyRetired(conflict, epoch.snapshot())) {
          retiredKeyOffenses.add(
              new OffenseObserver.Offense(
                  conflict.nodeId(), conflict.conflictEpoch(), conflict.kind()));
        }
      }
    }
    if (executed.block().header().closesEpoch()) {
      epochs.add(executed.state().epoch());
    }
  }

  private boolean isKeyRetired(Entry.Conflict conflict, Snapshot current) {
    Snapshot earlier = getEpoch(conflict.conflictEpoch()).snapshot();
    int nodeIndex = current.indexOf(conflict.nodeId());
    return nodeIndex < 0
        || !current
            .getNode(nodeIndex)
            .blsKey()
            .equals(earlier.getNode(earlier.indexOf(conflict.nodeId())).blsKey());
  }

  public void onBarrier(SimulatedNode node, long requiredHeight, BarrierResult result) {
    if (isEnabled && node.isHonest() && result.isComplete()) {
      Violation.check(
          node.getHeadHeight() >= requiredHeight,
          Kind.STALE_READ,
          "%s completed a barrier at height %d, but height %d was final before it started",
          node,
          node.getHeadHeight(),
          requiredHeight);
    }
  }

  public void onEvent(SimulatedNode node, String description) {
    Matcher matcher = IGNORED_NODE.matcher(description);
    if (isEnabled && node.isHonest() && matcher.find()) {
      Violation.check(
          isFaulty(matcher.group(1)), Kind.FALSE_ACCUSATION, "%s is %s", node, description);
    }
  }

  public void onFork(SimulatedNode node, EpochCertificate first, EpochCertificate second) {
    Violation.check(
        !isEnabled,
        Kind.FORK,
        "%s halted on %s and %s",
        node,
        first.certificate().statement(),
        second.certificate().statement());
    forks.add(new Fork(node, first, second));
  }
}
