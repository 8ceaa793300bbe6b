package coop.cirrane.node.api;

import coop.cirrane.core.api.BallotHealth;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.Release;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.health.PeerHealth;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The parts of a running node that the API uses.
 *
 * @param peerReleases for the replica thread only
 * @param fetchReceiptFromPeers takes a proposal ID and the epoch that the recipient knows
 * @param peerKeyCount the TLS keys that the peer port admits
 */
public record NodeAccess(
    String nodeId,
    Genesis genesis,
    SignatureScheme scheme,
    ReplicaCaller replica,
    Ledger ledger,
    LedgerArchive archive,
    PrometheusMeterRegistry meterRegistry,
    Path dataDirectory,
    LongSupplier peerBytesSent,
    Supplier<Map<String, Release>> peerReleases,
    BiFunction<Digest, Long, Optional<Receipt>> fetchReceiptFromPeers,
    Supplier<BallotHealth> ballotHealth,
    BooleanSupplier isSignerConnected,
    BooleanSupplier isBackfillUrgent,
    PeerHealth peerHealth,
    IntSupplier peerKeyCount,
    SubmissionStore submissions)
    implements LedgerAccess {}
