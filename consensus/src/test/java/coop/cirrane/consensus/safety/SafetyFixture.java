package coop.cirrane.consensus.safety;

import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.EngineBuilder;
import coop.cirrane.ledger.engine.EngineState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One node's safety state over a real ledger, with factories for blocks and certificates. */
public final class SafetyFixture {
  public final TestNetwork network;
  public final TestChain chain;
  public final Epoch epoch;
  public final Schedule schedule;
  public final CertificateStore certificates;
  public final List<String> invalidBlockCauses = new ArrayList<>();
  public final BlockTree tree;

  /** Makes each block differ from all earlier ones. */
  private long timeMs;

  public SafetyFixture() {
    this(
        new TestChain(
            TestNetwork.createModelled(10, 10, 10, 10).withRulesVersion(RulesVersion.LATEST)));
  }

  public SafetyFixture(TestChain chain) {
    this.chain = chain;
    network = chain.network();
    epoch = chain.getState().epoch();
    schedule = new Schedule(epoch);
    certificates = new CertificateStore(chain.getState().view());
    tree = new BlockTree(chain.ledger(), certificates, (_, cause) -> invalidBlockCauses.add(cause));
    timeMs = chain.getTimeMs();
  }

  /** Returns a valid empty child of the committed block. */
  public ExecutedBlock buildBlock(long view) {
    return buildBlock(chain.getState(), view, _ -> {});
  }

  public ExecutedBlock buildBlock(ExecutedBlock parent, long view) {
    return buildBlock(parent.state(), view, _ -> {});
  }

  public ExecutedBlock buildBlock(LedgerState parent, long view, Consumer<BlockBuilder> addInputs) {
    BlockBuilder builder = chain.ledger().startBlock(parent, view, getLeader(view), ++timeMs);
    addInputs.accept(builder);
    return builder.build();
  }

  /** Commits a weight change, and returns the boundary block that must follow it. */
  public ExecutedBlock buildBoundaryBlock() {
    if (chain.getState() instanceof EngineState) {
      Boundaries.passWeightChange(
          chain,
          11,
          0,
          addInputs -> chain.commitAnyBlock(builder -> addInputs.accept((EngineBuilder) builder)));
    } else {
      chain.approveProposals(
          chain.createProposal(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(1), "11"));
    }
    certificates.onCommitted(chain.getState().view());
    return buildBlock(chain.getState().view() + 1);
  }

  /** Returns a block that no node can execute, with {@code byteCount} zero bytes as its body. */
  public Block forgeBlock(long view, long parentView, Digest parentHash, int byteCount) {
    Digest zero = Digest.ZERO;
    return Block.readBody(
        new ByteReader(new ByteWriter().writeBytes(new byte[byteCount]).toBytes()),
        bodyHash ->
            new BlockHeader(
                epoch.number(),
                epoch.snapshot().hash(),
                view,
                1,
                parentView,
                parentHash,
                getLeader(view),
                ++timeMs,
                bodyHash,
                0,
                zero,
                0,
                zero,
                zero,
                zero,
                zero));
  }

  public int getLeader(long view) {
    return schedule.getLeader(Views.getWindow(view));
  }

  /** Signs with the key of the leader that the header names. */
  public SignedBlock signBlock(Block block) {
    return signBlock(block, block.header().leaderIndex());
  }

  public SignedBlock signBlock(Block block, int signerIndex) {
    Statement statement = new Statement(VoteKind.PROPOSE, block.view(), block.hash());
    return new SignedBlock(
        block,
        network
            .getEd25519Signer(TestNetwork.getNodeId(signerIndex))
            .sign(statement.toSignedBytes(epoch.id())));
  }

  /** Adds {@code block} to the tree, and executes all that can be executed. */
  public PendingBlock addBlock(Block block) {
    PendingBlock pending = PendingBlock.createReceived(signBlock(block));
    tree.add(pending);
    executeBlocks();
    return pending;
  }

  public PendingBlock addBlock(ExecutedBlock block) {
    return addBlock(block.block());
  }

  public void executeBlocks() {
    for (int count = 0; tree.executeNext().isPresent(); count++) {
      assertTrue(count < tree.getBlocksFrom(0).size(), "a block is executed twice");
    }
  }

  public Certificate createCertificate(Statement statement) {
    Attestation.Aggregate aggregate =
        network.attestAggregate(epoch, statement.toSignedBytes(epoch.id()), 0, 1, 2);
    return new Certificate(statement, aggregate.signers(), aggregate.signature());
  }

  public Certificate addNotarization(Block block) {
    return addCertificate(new Statement(VoteKind.NOTARIZE, block.view(), block.hash()));
  }

  public Certificate addFinalization(Block block) {
    return addCertificate(new Statement(VoteKind.FINALIZE, block.view(), block.hash()));
  }

  public Certificate addNullification(long view) {
    return addCertificate(Statement.createNullify(view));
  }

  public Certificate addCertificate(Statement statement) {
    Certificate certificate = createCertificate(statement);
    certificates.add(certificate);
    return certificate;
  }

  public void commitBlock(ExecutedBlock block) {
    chain.commit(block);
    certificates.onCommitted(block.block().view());
    tree.prune();
  }

  public List<Long> listHeldViews() {
    return tree.getBlocksFrom(0).stream().map(PendingBlock::view).toList();
  }
}
