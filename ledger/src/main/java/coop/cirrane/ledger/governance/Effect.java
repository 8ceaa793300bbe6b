package coop.cirrane.ledger.governance;

import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.epoch.SnapshotDraft;
import coop.cirrane.crypto.SignatureScheme;

/** The effect of a well-formed governance change. */
@FunctionalInterface
interface Effect {
  /** Throws {@link IllegalArgumentException} if the effect is invalid for {@code draft}. */
  SnapshotChange createChange(SnapshotDraft draft, SignatureScheme scheme);
}
