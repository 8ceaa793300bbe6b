package coop.cirrane.node.api;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.util.Optional;
import java.util.function.BiFunction;

/** The parts of a node or a mirror that the read routes use. */
public interface LedgerAccess {
  Genesis genesis();

  SignatureScheme scheme();

  Ledger ledger();

  LedgerArchive archive();

  /** Takes a proposal ID and the epoch that the recipient knows. */
  BiFunction<Digest, Long, Optional<Receipt>> fetchReceiptFromPeers();
}
