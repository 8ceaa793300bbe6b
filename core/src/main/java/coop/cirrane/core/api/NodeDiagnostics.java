package coop.cirrane.core.api;

/**
 * A node's report on its own process. No read barrier guards it and nothing in it can be verified,
 * so it is not a view of the ledger. Counters start at 0 with the process.
 *
 * @param phase observing, recovering, catching_up, upgrading, fencing, ready or halted
 * @param lastCommitTimeMs the node's clock at its newest commit; 0 before the first
 * @param lastBlockTimeMs the timestamp in the header of that block
 * @param recordedBallotCount the (node, proposal) ballots in the blocks that it has committed
 */
public record NodeDiagnostics(
    String nodeId,
    String phase,
    long epoch,
    long view,
    String leaderId,
    long finalizedView,
    long finalizedHeight,
    int pendingProposalCount,
    long nullifiedWindowCount,
    long localLedgerSize,
    long lastCommitTimeMs,
    long lastBlockTimeMs,
    long recordedBallotCount,
    long cpuTimeMs,
    long residentBytes,
    long peerBytesSent,
    long apiBytesSent,
    long diskBytes) {}
