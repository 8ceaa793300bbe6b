package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.NumberedWithdrawal;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.engine.BlockExecutor;
import coop.cirrane.ledger.engine.EngineChain;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A chain of any rules version, for the tests of the rules that all versions share. */
interface ProposalChain {
  static ProposalChain create(TestNetwork network, int rulesVersion) {
    return rulesVersion < RulesVersion.FOURTH
        ? new TestChain(network.withRulesVersion(rulesVersion))
        : new OfEngine(EngineChain.createFenced(network, rulesVersion));
  }

  TestNetwork network();

  LedgerState getState();

  long getTimeMs();

  void advanceTime(long intervalMs);

  void restart();

  ExecutedBlock commitEmptyBlock();

  /** Commits a block with the proposals before the first refused one, and returns their count. */
  int openUntilRefused(Stream<SignedProposal> proposals);

  /** Commits a block with one record. See {@link TestNetwork#parseChoices}. */
  ExecutedBlock vote(Digest openingHash, String choices, int... nodeIndexes);

  /** Commits a block in which all nodes vote yes on the whole batch. */
  ExecutedBlock approveBatch(Digest openingHash);

  boolean acceptsProposal(SignedProposal signed);

  /** Returns whether the next block could hold {@code withdrawal}. */
  boolean acceptsWithdrawal(Withdrawal withdrawal);

  /** Commits a block that opens {@code proposals}, and returns its hash. */
  default Digest openBatch(SignedProposal... proposals) {
    assertEquals(proposals.length, openUntilRefused(Stream.of(proposals)));
    return getState().blockHash();
  }

  default ExecutedBlock approveProposals(SignedProposal... proposals) {
    return approveBatch(openBatch(proposals));
  }

  /** Finds the proposal numbers of a batch by its opening hash. */
  final class OfEngine implements ProposalChain {
    private final EngineChain chain;
    private final Map<Digest, BlockHeader> openingHeaders = new HashMap<>();

    private OfEngine(EngineChain chain) {
      this.chain = chain;
    }

    @Override
    public TestNetwork network() {
      return chain.network();
    }

    @Override
    public LedgerState getState() {
      return chain.getState();
    }

    @Override
    public long getTimeMs() {
      return chain.getTimeMs();
    }

    @Override
    public void advanceTime(long intervalMs) {
      chain.advanceTime(intervalMs);
    }

    @Override
    public void restart() {
      chain.restart();
    }

    @Override
    public ExecutedBlock commitEmptyBlock() {
      return chain.commitEmptyBlock();
    }

    @Override
    public int openUntilRefused(Stream<SignedProposal> proposals) {
      BlockExecutor executor = chain.startBlock();
      long count = proposals.takeWhile(signed -> executor.addProposal(signed).isEmpty()).count();
      Block block = chain.commit(executor.build(getState().view() + 1, 0)).block();
      chain.releaseOldStates();
      openingHeaders.put(block.hash(), block.header());
      return (int) count;
    }

    @Override
    public ExecutedBlock vote(Digest openingHash, String choices, int... nodeIndexes) {
      int[] unfencedIndexes =
          IntStream.of(nodeIndexes)
              .filter(
                  index -> chain.getState().voters().getVoter(index).nonce().equals(Digest.ZERO))
              .toArray();
      chain.commitFences(unfencedIndexes);
      BlockHeader header = openingHeaders.get(openingHash);
      return chain.vote(
          header.extension().orElseThrow().firstProposalNumber(), choices, nodeIndexes);
    }

    @Override
    public ExecutedBlock approveBatch(Digest openingHash) {
      String choices = "y".repeat(openingHeaders.get(openingHash).batchSize());
      return vote(openingHash, choices, chain.listNodeIndexes());
    }

    @Override
    public boolean acceptsProposal(SignedProposal signed) {
      return chain.startBlock().addProposal(signed).isEmpty();
    }

    @Override
    public boolean acceptsWithdrawal(Withdrawal withdrawal) {
      return LongStream.range(0, chain.getState().nextNumber())
          .mapToObj(number -> new NumberedWithdrawal(number, withdrawal))
          .anyMatch(numbered -> chain.startBlock().addWithdrawal(numbered).isEmpty());
    }
  }
}
