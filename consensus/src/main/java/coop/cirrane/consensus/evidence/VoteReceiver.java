package coop.cirrane.consensus.evidence;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Admits the votes of any epoch to the {@link VoteTable}. One that needs a later epoch, or a read
 * or a signature check beyond the limits, waits in a queue of its sender.
 */
final class VoteReceiver {
  /** These three are per maintenance run. */
  private static final int MAX_CHECK_COUNT = 64;

  private static final int MAX_READ_COUNT = 16;
  private static final int MAX_OPERATIONS_PER_SENDER = 8;

  /** Honest nodes time out alone when leaders are slow, and the aggregators are those leaders. */
  private static final int MAX_NULLIFY_CHECK_COUNT = 8;

  private static final int MAX_DEFERRED_COUNT_PER_SENDER = 64;

  /** {@code message} is a vote, or holds one forwarded vote. */
  private record Deferred(Message message, long retentionStartMs) {}

  private final ReplicaContext replica;
  private final RetentionClock clock;
  private final SignatureLog log;
  private final VoteTable table;
  private final VoteForwarder forwarder;
  private final Supplier<CurrentEpoch> getCurrent;
  private final SequencedMap<String, List<Deferred>> deferredBySender = new LinkedHashMap<>();
  private final Multiset<String> operationsBySender = HashMultiset.create();
  private long endCheckCount = MAX_CHECK_COUNT;
  private int readCount;
  private int nullifyCheckCount;
  private boolean isSearching;
  private boolean hasSearched;

  VoteReceiver(
      ReplicaContext replica,
      RetentionClock clock,
      SignatureLog log,
      VoteTable table,
      VoteForwarder forwarder,
      Supplier<CurrentEpoch> getCurrent) {
    this.replica = replica;
    this.clock = clock;
    this.log = log;
    this.table = table;
    this.forwarder = forwarder;
    this.getCurrent = getCurrent;
  }

  void onVote(String senderId, Message.Vote vote) {
    if (vote.statement().kind() != VoteKind.PROPOSE
        && !tryAddVote(senderId, vote)
        && deferMessage(senderId, vote)) {
      log.addEntry(new LogEntry.DeferredVote(senderId, vote), true);
    }
  }

  void onForwardedVotes(String senderId, Message.ForwardedVotes message) {
    for (OfVote vote : message.votes()) {
      if (!tryAddForwardedVote(senderId, message.epoch(), vote)) {
        deferMessage(senderId, new Message.ForwardedVotes(message.epoch(), List.of(vote)));
      }
    }
  }

  /** Returns false if the sender's queue is full. */
  @CanIgnoreReturnValue
  boolean deferMessage(String senderId, Message message) {
    List<Deferred> queue = deferredBySender.computeIfAbsent(senderId, _ -> new ArrayList<>());
    return queue.size() < MAX_DEFERRED_COUNT_PER_SENDER
        && queue.add(new Deferred(message, clock.getTimeMs()));
  }

  /** Returns false if the vote must wait. */
  private boolean tryAddVote(String senderId, Message.Vote vote) {
    VoteWindow window = findWindow(senderId, new EpochView(vote.epoch(), vote.statement().view()));
    if (window == null) {
      return false;
    }
    int signerIndex = window.verifier.epoch.snapshot().indexOf(senderId);
    if (signerIndex >= 0) {
      OfVote held = window.verifier.createVote(signerIndex, vote.statement(), vote.signature());
      table.addVote(window, signerIndex, held, true);
    }
    table.removeIfUnused(window);
    return true;
  }

  /** Returns false if the vote must wait. */
  private boolean tryAddForwardedVote(String senderId, long epochNumber, OfVote vote) {
    VoteWindow window = findWindow(senderId, new EpochView(epochNumber, vote.statement().view()));
    if (window == null) {
      return false;
    }
    boolean isHandled = tryCheckVote(senderId, window, vote);
    table.removeIfUnused(window);
    return isHandled;
  }

  /** Returns false if the vote must wait. A sender that is ignored can still incriminate itself. */
  private boolean tryCheckVote(String senderId, VoteWindow window, OfVote vote) {
    Statement statement = vote.statement();
    CurrentEpoch current = getCurrent.get();
    Epoch epoch = window.verifier.epoch;
    if (!vote.attestation().fitsNodeCount(epoch.snapshot().nodeCount())
        || vote.attestation().streamSigners().count() != 1) {
      current.ignoreNode(senderId, "a forwarded vote does not have one signer");
      return true;
    }
    int signerIndex = EpochVerifier.getSignerIndex(vote);
    boolean isOwn = window.verifier.getNodeId(signerIndex).equals(senderId);
    if ((!isOwn && current.isIgnored(senderId))
        || window
            .findVote(signerIndex, statement)
            .filter(held -> EpochVerifier.findUnverifiedSignature(held).isEmpty())
            .isPresent()) {
      return true;
    }
    boolean isAggregator = current.isAggregator(current.context().selfIndex);
    if (!window.provesNewOffense(signerIndex, vote)) {
      if (!isAggregator && !isOwn && statement.kind() != VoteKind.PROPOSE) {
        return true;
      }
      boolean isNullify = statement.kind() == VoteKind.NULLIFY;
      if (!hasBudget(senderId) || (isNullify && nullifyCheckCount++ >= MAX_NULLIFY_CHECK_COUNT)) {
        return isNullify || !isAggregator;
      }
    }
    operationsBySender.add(senderId);
    table.checkCount++;
    // Two nodes that drop a vote would otherwise forward it to each other without end.
    boolean mayBeRepeat = !isOwn && (window.wasReduced || table.isEarly(window));
    if (!vote.verify(replica.scheme(), epoch)) {
      current.ignoreNode(senderId, "invalid signature on a forwarded vote");
    } else if (table.addVote(window, signerIndex, vote, !mayBeRepeat)
        && isAggregator
        && !(mayBeRepeat && current.isAggregator(current.getNodeIndex(senderId)))) {
      forwarder.addBroadcast(epoch.number(), vote);
    }
    return true;
  }

  private boolean hasBudget(String senderId) {
    return operationsBySender.count(senderId) < MAX_OPERATIONS_PER_SENDER
        && table.checkCount < endCheckCount;
  }

  /** Returns null if the window's epoch has not started, or if a read must wait. */
  private @Nullable VoteWindow findWindow(String senderId, EpochView view) {
    VoteWindow window = table.findWindow(view);
    CurrentEpoch current = getCurrent.get();
    if (window != null || view.epoch() > current.getNumber()) {
      return window;
    }
    if (!current.isActive(view)) {
      boolean needsSearch = table.isBelowFloor(view);
      if (readCount >= MAX_READ_COUNT
          || !hasBudget(senderId)
          || (needsSearch && (isSearching || hasSearched))) {
        return null;
      }
      readCount++;
      operationsBySender.add(senderId);
      if (needsSearch) {
        searchFinalizations(view);
      }
    }
    return table.getWindow(view);
  }

  /** The table has dropped the window, so only the chain's certificates remain. */
  private void searchFinalizations(EpochView view) {
    isSearching = true;
    hasSearched = true;

    replica
        .host()
        .offload(
            () -> replica.ledger().listFinalizations(view),
            finalizations -> {
              isSearching = false;
              finalizations.forEach(
                  each -> table.getWindow(view).addCertificate(OfVote.fromCertificate(each)));
            });
  }

  /** Renews the limits, and retries the deferred votes. Senders take turns. */
  void runMaintenance() {
    operationsBySender.clear();
    endCheckCount = table.checkCount + MAX_CHECK_COUNT;
    readCount = 0;
    nullifyCheckCount = 0;
    hasSearched = false;
    for (String senderId : List.copyOf(deferredBySender.keySet())) {
      List<Deferred> queue = requireNonNull(deferredBySender.get(senderId));
      if (queue.removeIf(deferred -> tryFinish(senderId, deferred))) {
        deferredBySender.putLast(senderId, queue);
      }
    }
    deferredBySender.values().removeIf(List::isEmpty);
  }

  private boolean tryFinish(String senderId, Deferred deferred) {
    CurrentEpoch current = getCurrent.get();
    Message message = deferred.message;
    if (message.epoch() > current.getNumber()) {
      return message.epoch() > current.getNumber() + 1
          && !current.context().isReplaying()
          && clock.hasExpired(deferred.retentionStartMs);
    }
    if (table.checkCount >= endCheckCount) {
      return false;
    }
    return message instanceof Message.ForwardedVotes forwarded
        ? clock.hasExpired(deferred.retentionStartMs)
            || tryAddForwardedVote(senderId, message.epoch(), forwarded.votes().getFirst())
        : tryAddVote(senderId, (Message.Vote) message);
  }

  Stream<LogEntry> streamCarriedEntries() {
    List<LogEntry> entries = new ArrayList<>();
    deferredBySender.forEach(
        (senderId, queue) -> {
          for (Deferred deferred : queue) {
            if (deferred.message instanceof Message.Vote vote) {
              entries.add(new LogEntry.DeferredVote(senderId, vote));
            }
          }
        });
    return entries.stream();
  }
}
