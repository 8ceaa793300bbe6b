package coop.cirrane.ledger;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.List;

/**
 * The proposals of one batch by position, the decided ones included. Thread-safe. A holder keeps no
 * proposal in memory: the bytes are outside the heap while the batch is recent, and are then read
 * from the store. After the batch has left the state, a method throws {@link IllegalStateException}
 * if the store no longer holds the opening block, or if that block copied proposals under rules
 * version 1.
 */
public interface PackedBatch {
  Digest openingHash();

  BlockHeader openingHeader();

  int size();

  Digest getId(int position);

  long getDeadlineMs(int position);

  /** Returns the distinct types that the proposal changes, without decoding it. */
  List<String> listTypes(int position);

  /** What a batch knows of a proposal without reading it. */
  record Outline(String memberId, List<String> types, int changeCount, int byteCount) {}

  Outline getOutline(int position);

  /** Decodes a copy of the proposal's bytes, without hashing them. */
  SignedProposal getProposal(int position);

  /** Returns a view that calls {@link #getProposal} on each access. */
  List<SignedProposal> proposals();

  /** Returns the path from the proposal's ID to the batch root of the opening header. */
  List<Digest> proveInclusion(int position);
}
