package coop.cirrane.ledger;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.block.HeaderLogLeaf;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.merkle.MerkleFrontier;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A block of rules version 4 that is not executed. Only its links, numbers, time and body are real.
 *
 * @param log the header log of its children
 * @param carriedLeaves the leaves that precede that of the first block
 */
public record TestBlock(
    Block block,
    Epoch epoch,
    @Nullable TestBlock parent,
    MerkleFrontier log,
    List<HeaderLogLeaf> carriedLeaves) {
  /** Returns the first block of {@code epoch}'s rules version, which opens no batch. */
  public static TestBlock createFirst(
      Epoch epoch, List<HeaderLogLeaf> carriedLeaves, long firstNumber) {
    MerkleFrontier log = computeLog(carriedLeaves);
    HeaderExtension extension = createExtension(firstNumber, log);
    Block block =
        Block.create(
            List.of(),
            bodyHash ->
                createHeader(epoch, 100, Digest.ZERO, 0, bodyHash, 0, Digest.ZERO, Digest.ZERO)
                    .withExtension(Optional.of(extension)));
    return new TestBlock(block, epoch, null, appendLeaf(log, block), carriedLeaves);
  }

  /** Returns a header without an extension. Siblings differ in {@code batchRoot}. */
  public static BlockHeader createHeader(
      Epoch epoch,
      long height,
      Digest parentHash,
      long timestampMs,
      Digest bodyHash,
      int batchSize,
      Digest batchRoot,
      Digest nextSnapshotHash) {
    return new BlockHeader(
        epoch.number(),
        epoch.snapshot().hash(),
        height,
        height,
        height - 1,
        parentHash,
        0,
        timestampMs,
        bodyHash,
        batchSize,
        batchRoot,
        0,
        Digest.ZERO,
        Digest.ZERO,
        nextSnapshotHash,
        Digest.ZERO);
  }

  public static HeaderExtension createExtension(long firstNumber, MerkleFrontier log) {
    return new HeaderExtension(firstNumber, log.size(), log.computeRoot(), Digest.ZERO, true);
  }

  private static MerkleFrontier computeLog(List<HeaderLogLeaf> leaves) {
    MerkleFrontier log = MerkleFrontier.EMPTY;
    for (HeaderLogLeaf leaf : leaves) {
      log = log.append(leaf.computeHash());
    }
    return log;
  }

  private static MerkleFrontier appendLeaf(MerkleFrontier log, Block block) {
    return log.append(block.header().toLogLeaf().computeHash());
  }

  /** Returns a child. Children with different values of {@code variant} are different blocks. */
  public TestBlock openBatch(int batchSize, long variant) {
    return createChild(epoch, batchSize, variant, 0, List.of(), Digest.ZERO);
  }

  public TestBlock createChild(
      Epoch childEpoch,
      int batchSize,
      long variant,
      long intervalMs,
      List<BodyPart> parts,
      Digest nextSnapshotHash) {
    Block child =
        Block.create(
            parts,
            bodyHash ->
                createHeader(
                        childEpoch,
                        height() + 1,
                        block.hash(),
                        header().timestampMs() + intervalMs,
                        bodyHash,
                        batchSize,
                        new Digest(variant, 0, 0, 0),
                        nextSnapshotHash)
                    .withExtension(Optional.of(createExtension(endNumber(), log))));
    return new TestBlock(child, childEpoch, this, appendLeaf(log, child), carriedLeaves);
  }

  public BlockHeader header() {
    return block.header();
  }

  public long height() {
    return header().height();
  }

  public Anchor anchor() {
    return new Anchor(height(), block.hash());
  }

  public long firstNumber() {
    return header().extension().orElseThrow().firstProposalNumber();
  }

  public long endNumber() {
    return firstNumber() + header().batchSize();
  }

  public long leafIndex() {
    return log.size() - 1;
  }

  /** Returns the peaks of the header's own {@code headerRoot}. */
  public List<Digest> peaks() {
    return (parent == null ? computeLog(carriedLeaves) : parent.log).peaks();
  }

  /** Returns the ancestors and this block, oldest first. */
  public List<TestBlock> listBranch() {
    return Stream.iterate(this, Objects::nonNull, TestBlock::parent).toList().reversed();
  }

  /** Returns the path of an earlier leaf to the header's {@code headerRoot}. */
  public List<Digest> proveLeaf(long index) {
    List<HeaderLogLeaf> leaves = new ArrayList<>(carriedLeaves);
    listBranch().forEach(ancestor -> leaves.add(ancestor.header().toLogLeaf()));
    leaves.removeLast();
    return new MerkleTree(leaves).proveInclusion((int) index);
  }

  /** Returns a head that the first four nodes of {@code network} have signed. */
  public static Head signHead(TestNetwork network, Epoch epoch, BlockHeader header) {
    Statement statement = new Statement(VoteKind.FINALIZE, header.view(), header.computeHash());
    Attestation.Aggregate aggregate =
        network.attestAggregate(epoch, statement.toSignedBytes(epoch.id()), 0, 1, 2, 3);
    return new Head(header, aggregate.signers(), aggregate.signature());
  }

  /** A chain can be too long for the recursive methods of a record. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TestBlock otherBlock && block.equals(otherBlock.block);
  }

  @Override
  public int hashCode() {
    return block.hashCode();
  }

  @Override
  public String toString() {
    return block.toString();
  }
}
