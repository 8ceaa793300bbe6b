package coop.cirrane.core.receipt;

import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.merkle.MerkleProofs;
import java.util.List;

/**
 * Proves that the ledger of {@code oldHead} is a prefix of the ledger of {@code newHead}.
 *
 * @param path the consistency proof of RFC 9162
 * @param transitions from the genesis to the epoch of {@code newHead}
 */
public record ConsistencyProof(
    Head oldHead, Head newHead, List<Digest> path, List<EpochTransition> transitions) {
  /** Checks {@code path} for two heads that are already verified. */
  public static void checkPath(BlockHeader older, BlockHeader newer, List<Digest> path) {
    check(
        older.ledgerSize() == 0
            ? path.isEmpty()
            : MerkleProofs.verifyConsistency(
                older.ledgerSize(),
                older.ledgerRoot(),
                newer.ledgerSize(),
                newer.ledgerRoot(),
                path),
        "the proof does not link the ledger sizes %s and %s",
        older.ledgerSize(),
        newer.ledgerSize());
  }
}
