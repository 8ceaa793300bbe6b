package coop.cirrane.core.vote;

/** What a node asserts about a view. The order of the constants is part of the format. */
public enum VoteKind {
  /** The leader proposes the block. Signed with Ed25519; the other kinds are signed with BLS. */
  PROPOSE,
  /** The block is valid and stored durably. */
  NOTARIZE,
  /** The block is notarized, and the signer never nullifies its view. */
  FINALIZE,
  /** The signer finalizes neither this view nor a later view of its window. */
  NULLIFY
}
