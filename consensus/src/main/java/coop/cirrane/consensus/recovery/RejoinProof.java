package coop.cirrane.consensus.recovery;

import coop.cirrane.core.block.Block;

/** Gets a nonce that no earlier process can have known into the chain. */
interface RejoinProof {
  /** After a nonce is final, this submits another one, which makes a leader end the window. */
  void submitIfDue();

  void onCommitted(Block block);

  /** Returns whether a committed block holds one of the nonces. */
  boolean isCommitted();
}
