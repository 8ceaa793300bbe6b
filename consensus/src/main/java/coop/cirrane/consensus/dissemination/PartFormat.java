package coop.cirrane.consensus.dissemination;

import coop.cirrane.consensus.protocol.BlockOutline;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.ByteReader;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** What the payloads of a leader's stream mean under one epoch's rules version. */
interface PartFormat {
  /**
   * The decoded payload of a part with inputs.
   *
   * @param memoryBytes the estimated memory of {@code value}
   * @param isCheckedAhead whether its signatures are cheap enough to verify without a valid block
   * @param signatureCheck whether all inputs are validly signed; thread-safe
   */
  record Content(
      Object value, int memoryBytes, boolean isCheckedAhead, Supplier<Boolean> signatureCheck) {
    /** That of a malformed part, and of one that this node only serves. */
    static final Content NONE = new Content(List.of(), 0, false, () -> false);
  }

  Content readContent(ByteReader reader);

  BlockOutline readOutline(ByteReader reader);

  /** Returns nothing unless the contents of the outline's parts give its block. */
  Optional<SignedBlock> assembleBlock(BlockOutline outline, List<Content> contents);

  /** Returns whether the inputs in {@code outline} itself are validly signed. Thread-safe. */
  boolean verifyRemainder(BlockOutline outline, Block block);
}
