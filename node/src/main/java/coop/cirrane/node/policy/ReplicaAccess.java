package coop.cirrane.node.policy;

import coop.cirrane.ledger.LedgerState;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * What the policy needs from the running node.
 *
 * @param executor runs each task later on the replica thread, which alone uses the other components
 */
public record ReplicaAccess(
    Executor executor, Supplier<LedgerState> finalizedState, Runnable reevaluateBallots) {}
