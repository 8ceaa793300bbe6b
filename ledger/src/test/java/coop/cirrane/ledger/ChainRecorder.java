package coop.cirrane.ledger;

import static coop.cirrane.core.epoch.ProposalType.CHARTER_CHANGE;
import static coop.cirrane.core.epoch.ProposalType.DISPATCH_RULE;
import static coop.cirrane.core.epoch.ProposalType.MEMBERSHIP_CHANGE;
import static coop.cirrane.core.epoch.ProposalType.NODE_BAN;
import static coop.cirrane.core.epoch.ProposalType.TARIFF_PARAMETER;
import static coop.cirrane.core.epoch.ProposalType.WEIGHT_CHANGE;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/** Writes the fixtures of {@link RecordedChainTest}, and prints what they contain. */
class ChainRecorder {
  private static final List<String> TYPES =
      List.of(DISPATCH_RULE, TARIFF_PARAMETER, TestNetwork.CHARTER_TYPE);
  private static final int BLOCK_COUNT_PER_VERSION = 250;
  private static final int GOVERNANCE_CASE_COUNT = 12;

  private final Random random = new Random(1);
  private final List<SignedProposal> proposals = new ArrayList<>();
  private final List<RecordedChain.Commit> commits = new ArrayList<>();
  private final Deque<Evidence> foundEvidence = new ArrayDeque<>();
  private final Multiset<String> counts = TreeMultiset.create();
  private TestNetwork network =
      TestNetwork.createModelled(90, 80, 70, 60, 55, 50, 45, 40, 20, 10, 5, 1);
  private TestChain chain = new TestChain(network);
  private int governanceCount;

  @Test
  void recordUpgradedChain() throws IOException {
    startChain(TestChain.createVersion1(network), 1);
    commitRandomBlocks();
    chain.installRelease(RulesVersion.THIRD);
    commitRandomBlocks();
    passProposal(chain.createProposal(CHARTER_CHANGE, "rules_version", "{\"rules_version\":3}"));
    commitRandomBlocks();
    writeFixture("rules-1-2-3");
  }

  @Test
  void recordVersion2Chain() throws IOException {
    startChain(new TestChain(network.withRulesVersion(RulesVersion.SECOND)), 2);
    commitRandomBlocks();
    writeFixture("rules-2");
  }

  @Test
  void recordVersion3Chain() throws IOException {
    startChain(new TestChain(network.withRulesVersion(RulesVersion.THIRD)), 3);
    commitRandomBlocks();
    commitRandomBlocks();
    writeFixture("rules-3");
  }

  private void startChain(TestChain newChain, long seed) {
    random.setSeed(seed);
    chain = newChain;
    network = chain.network();
    chain.setCommitListener(this::recordBlock);
  }

  private void recordBlock(ExecutedBlock executed) {
    Optional<Head> head = chain.ledger().findLatestHead();
    commits.add(
        new RecordedChain.Commit(
            executed.block(), head.filter(_ -> executed.block().header().closesEpoch())));
    BlockBody body = executed.block().getBody();
    long height = executed.block().header().height();
    if (chain.ledger().findUncheckedHeight(height - 1).isPresent()) {
      foundEvidence.addAll(chain.ledger().findChoiceConflicts(height));
      for (LateBallots record : body.lateBallots()) {
        foundEvidence.addAll(chain.ledger().findRecordConflicts(height, record.signerIndex()));
      }
    }
    String prefix = "v" + executed.epoch().rulesVersion() + " ";
    counts.add(prefix + "block");
    counts.add(prefix + "carried", body.carryOverCount());
    counts.add(prefix + "sheet", body.ballots().size());
    counts.add(prefix + "set", body.ballotSets().size());
    counts.add(prefix + "late", body.lateBallots().size());
    body.rejoins()
        .forEach(
            rejoin ->
                counts.add(
                    prefix
                        + (rejoin.nonce().equals(Rejoin.EPOCH_REQUEST_NONCE)
                            ? "epoch_request"
                            : "rejoin")));
    body.evidence().forEach(evidence -> counts.add(prefix + evidence.getClass().getSimpleName()));
    executed
        .snapshotChanges()
        .forEach(edit -> counts.add(prefix + edit.getClass().getSimpleName()));
    for (Entry entry : executed.entries()) {
      counts.add(
          prefix
              + (entry.content() instanceof Entry.Decision decision
                  ? decision.outcome()
                  : entry.content().getClass().getSimpleName()));
    }
  }

  private void writeFixture(String name) throws IOException {
    chain.advanceTime(1_000_000);
    for (int leaderIndex = 0; leaderIndex < 8; leaderIndex++) {
      chain.setLeader(leaderIndex);
      chain.commitEmptyBlock();
    }
    Optional<Head> head = chain.ledger().findLatestHead();
    commits.add(new RecordedChain.Commit(commits.removeLast().block(), head));
    try (OutputStream output =
        new GZIPOutputStream(Files.newOutputStream(RecordedChain.getFile(name)))) {
      output.write(new RecordedChain(network.genesis(), commits).encode());
    }
    System.out.println(name + " " + head.orElseThrow().header().stateHash() + " " + counts);
  }

  private void commitRandomBlocks() {
    for (int count = 0; count < BLOCK_COUNT_PER_VERSION; count++) {
      chain.advanceTime(random.nextInt(100) == 0 ? 400_000 : random.nextInt(1_000));
      chain.setLeader(pickNode());
      chain.commitBlock(this::addRandomInputs);
      if (count % 18 == 9) {
        passProposal(createGovernanceProposal());
      }
    }
  }

  private void passProposal(SignedProposal proposal) {
    chain.setLeader(0);
    while (chain.getState().hasQueuedWork()) {
      chain.commitEmptyBlock();
    }
    if (chain.getState().checkProposal(proposal, chain.getTimeMs()).isEmpty()) {
      chain.approveProposals(proposal);
    }
  }

  private SignedProposal createGovernanceProposal() {
    int round = governanceCount / GOVERNANCE_CASE_COUNT;
    String nodeId = "added-" + round;
    String memberId = "added-member-" + round;
    NodeInfo node = network.createNode(nodeId, TestNetwork.getMemberId(1), 7, "north");
    NodeInfo rotated = network.createNode("rotated-" + round, memberId, 1, "north");
    return switch (governanceCount++ % GOVERNANCE_CASE_COUNT) {
      case 0, 5 ->
          chain.createProposal(MEMBERSHIP_CHANGE, nodeId, TestNetwork.formatNodeAddition(node));
      case 1 ->
          chain.createProposal(
              WEIGHT_CHANGE, TestNetwork.getNodeId(random.nextInt(7)), "" + random.nextInt(40, 99));
      case 2 ->
          chain.createProposal(
              MEMBERSHIP_CHANGE,
              memberId,
              "{\"action\":\"add_member\",\"key\":\"%s\"}"
                  .formatted(network.getEd25519Signer(memberId).getPublicKey()));
      case 3 ->
          chain.createProposal(
              MEMBERSHIP_CHANGE,
              nodeId,
              "{\"action\":\"update_node\",\"node\":{\"region\":\"south\"}}");
      case 4 -> chain.createProposal(NODE_BAN, nodeId, "\"two ballots\"");
      case 6 ->
          chain.createProposal(
              MEMBERSHIP_CHANGE,
              nodeId,
              "{\"action\":\"update_node\",\"node\":{\"ed25519_key\":\"%s\"}}"
                  .formatted(rotated.ed25519Key()));
      case 7 -> chain.createProposal(MEMBERSHIP_CHANGE, nodeId, "{\"action\":\"remove_node\"}");
      case 8 -> chain.createProposal(MEMBERSHIP_CHANGE, memberId, "{\"action\":\"remove_member\"}");
      case 9 -> createCharterChange("quotas", "{\"budget_bytes\":" + (200_000_000 + round) + "}");
      case 10 -> createCharterChange("added_type_" + round, "{\"threshold_percent\":70}");
      default -> createCharterChange(DISPATCH_RULE, "{\"threshold_percent\":" + (68 + round) + "}");
    };
  }

  private SignedProposal createCharterChange(String key, String value) {
    return chain.createProposal(CHARTER_CHANGE, key, value);
  }

  private void addRandomInputs(BlockBuilder builder) {
    LedgerState parent = chain.getState();
    Epoch epoch = parent.epoch();
    for (int count = random.nextInt(5); count > 0 || proposals.isEmpty(); count--) {
      proposals.add(createProposal());
      builder.addProposal(proposals.getLast());
    }
    for (Batch batch : parent.getBatches()) {
      if (random.nextInt(4) == 0) {
        int[] signers =
            random.ints(1 + random.nextInt(16), 0, 99).map(_ -> pickNode()).distinct().toArray();
        ChoiceVector choices = ChoiceVector.create(batch.size(), _ -> pickChoice());
        builder.addBallots(
            batch.openingHash(), network.signSheet(epoch, batch.openingHash(), choices, signers));
      }
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      Map<Digest, String> leaves = new HashMap<>(Map.of(Digest.ZERO, "y"));
      for (Batch batch : Iterables.limit(parent.getBatches(), 100)) {
        ChoiceVector choices =
            ChoiceVector.create(batch.size() + random.nextInt(2), _ -> pickChoice());
        if (choices.countBallots() > 0 && random.nextInt(5) == 0) {
          leaves.put(batch.openingHash(), choices.toString());
        }
      }
      builder.addBallotSet(network.signSet(epoch, pickNode(), leaves));
    }
    if (random.nextInt(3) == 0) {
      int nodeIndex = pickNode();
      builder.addLateBallots(
          network.signLateBallots(
              epoch,
              nodeIndex,
              parent.getLateBallotSequence(nodeIndex),
              pickProposal().id(),
              random.nextBoolean() ? Choice.YES : Choice.NO));
    }
    if (random.nextInt(3) == 0) {
      builder.addWithdrawal(network.createWithdrawal(pickProposal()));
    }
    if (random.nextInt(15) == 0) {
      builder.addEvidence(createEvidence(epoch));
    }
    if (!foundEvidence.isEmpty() && random.nextInt(8) == 0) {
      builder.addEvidence(foundEvidence.removeLast());
    }
    if (random.nextInt(10) == 0) {
      int nodeIndex = pickNode();
      Digest nonce = random.nextInt(4) == 0 ? Rejoin.EPOCH_REQUEST_NONCE : parent.blockHash();
      String nodeId = epoch.snapshot().getNode(nodeIndex).nodeId();
      builder.addRejoin(
          new Rejoin(
              nodeIndex,
              nonce,
              network.getEd25519Signer(nodeId).sign(Rejoin.toSignedBytes(epoch.id(), nonce))));
    }
  }

  private Evidence createEvidence(Epoch epoch) {
    int nodeIndex = pickNode();
    if (random.nextBoolean()) {
      return Evidence.create(
          epoch.number(),
          SignedClaim.OfBallots.create(Digest.ZERO, chain.signSheet(Digest.ZERO, "y", nodeIndex)),
          SignedClaim.OfBallots.create(Digest.ZERO, chain.signSheet(Digest.ZERO, "n", nodeIndex)));
    }
    return Evidence.create(
        epoch.number(),
        signVote(epoch, nodeIndex, chain.getState().blockHash()),
        signVote(epoch, nodeIndex, network.genesis().snapshot().hash()));
  }

  private SignedClaim signVote(Epoch epoch, int nodeIndex, Digest blockHash) {
    Statement statement = new Statement(VoteKind.NOTARIZE, 1, blockHash);
    return new SignedClaim.OfVote(
        statement, network.attestAggregate(epoch, statement.toSignedBytes(epoch.id()), nodeIndex));
  }

  private SignedProposal createProposal() {
    long deadlineMs = chain.getTimeMs() + random.nextInt(random.nextBoolean() ? 3_000 : 40_000);
    if (random.nextInt(6) > 0) {
      return network.createProposal(
          TestNetwork.getMemberId(random.nextInt(TestNetwork.MEMBER_COUNT)),
          TYPES.get(random.nextInt(TYPES.size())),
          "key" + random.nextInt(1 + random.nextInt(100)),
          "[" + random.nextInt(100) + "]",
          deadlineMs,
          random.nextInt(4) == 0 ? random.nextInt(2) : Proposal.ANY_VERSION);
    }
    List<KeyChange> changes = new ArrayList<>();
    for (int keyNumber : random.ints(1 + random.nextInt(4), 0, 20).distinct().toArray()) {
      changes.add(
          new KeyChange(
              TYPES.get(random.nextInt(TYPES.size())),
              "key" + keyNumber,
              "" + random.nextInt(100),
              random.nextInt(6) == 0 ? random.nextInt(2) : Proposal.ANY_VERSION));
    }
    return random.nextBoolean()
        ? network.createProposal(changes, "", OptionalLong.of(deadlineMs + 9_000), deadlineMs)
        : network.createProposal(changes, "rationale", OptionalLong.empty(), deadlineMs);
  }

  /** Returns a node of the genesis, since those keep their keys. */
  private int pickNode() {
    return chain.getState().epoch().snapshot().indexOf(TestNetwork.getNodeId(random.nextInt(12)));
  }

  private SignedProposal pickProposal() {
    return proposals.reversed().get(random.nextInt(Math.min(proposals.size(), 60)));
  }

  private Choice pickChoice() {
    return Choice.values()["-yna".indexOf("---yyyyyyyyyyyynna".charAt(random.nextInt(18)))];
  }
}
