package coop.cirrane.consensus.evidence;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Sender;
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
  private final SequencedMap<Sender, List<Deferred>> deferredBySender = new LinkedHashMap<>();
  private final Multiset<Sender> operationsBySender = HashMultiset.create();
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

  void onVote(Sender sender, Message.Vote vote) {
    if (vote.statement().kind() != VoteKind.PROPOSE
        && !tryAddVote(sender, vote)
        && deferMessage(sender, vote)) {
      log.addEntry(new LogEntry.DeferredVote(sender, vote), true);
    }
  }

  void onForwardedVotes(Sender sender, Message.ForwardedVotes message) {
    for (OfVote vote : message.votes()) {
      if (!tryAddForwardedVote(sender, message.epoch(), vote)) {
        deferMessage(sender, new Message.ForwardedVotes(message.epoch(), List.of(vote)));
      }
    }
  }

  /** Returns false if the sender's queue is full. */
  @CanIgnoreReturnValue
  boolean deferMessage(Sender sender, Message message) {
    List<Deferred> queue = deferredBySender.computeIfAbsent(sender, _ -> new ArrayList<>());
    return queue.size() < MAX_DEFERRED_COUNT_PER_SENDER
        && queue.add(new Deferred(message, clock.getTimeMs()));
  }

  /** Returns false if the vote must wait. */
  private boolean tryAddVote(Sender sender, Message.Vote vote) {
    VoteWindow window = findWindow(sender, new EpochView(vote.epoch(), vote.statement().view()));
    if (window == null) {
      return false;
    }
    EpochVerifier verifier = window.verifier;
    int signerIndex = verifier.epoch.snapshot().indexOf(sender.nodeId());
    if (signerIndex >= 0 && sender.findIndex(getCurrent.get().context().epoch.snapshot()) >= 0) {
      OfVote held = verifier.createVote(signerIndex, vote.statement(), vote.signature());
      table.addVote(window, signerIndex, held, true);
    } else if (signerIndex >= 0) {
      // The table would blame the current holder of the ID for an invalid signature.
      table.checkCount++;
      verifier
          .createVoteIfValid(signerIndex, vote.statement(), vote.signature())
          .ifPresent(verified -> table.addVote(window, signerIndex, verified, true));
    }
    table.removeIfUnused(window);
    return true;
  }

  /** Returns false if the vote must wait. */
  private boolean tryAddForwardedVote(Sender sender, long epochNumber, OfVote vote) {
    VoteWindow window = findWindow(sender, new EpochView(epochNumber, vote.statement().view()));
    if (window == null) {
      return false;
    }
    boolean isHandled = tryCheckVote(sender, window, vote);
    table.removeIfUnused(window);
    return isHandled;
  }

  /** Returns false if the vote must wait. A sender that is ignored can still incriminate itself. */
  private boolean tryCheckVote(Sender sender, VoteWindow window, OfVote vote) {
    Statement statement = vote.statement();
    CurrentEpoch current = getCurrent.get();
    Epoch epoch = window.verifier.epoch;
    if (!vote.attestation().fitsNodeCount(epoch.snapshot().nodeCount())
        || vote.attestation().streamSigners().count() != 1) {
      current.ignoreNode(sender, "a forwarded vote does not have one signer");
      return true;
    }
    int signerIndex = EpochVerifier.getSignerIndex(vote);
    boolean isOwn = window.verifier.getNodeId(signerIndex).equals(sender.nodeId());
    if ((!isOwn && current.isIgnored(sender))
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
      if (!hasBudget(sender) || (isNullify && nullifyCheckCount++ >= MAX_NULLIFY_CHECK_COUNT)) {
        return isNullify || !isAggregator;
      }
    }
    operationsBySender.add(sender);
    table.checkCount++;
    // Two nodes that drop a vote would otherwise forward it to each other without end.
    boolean mayBeRepeat = !isOwn && (window.wasReduced || table.isEarly(window));
    if (!vote.verify(replica.scheme(), epoch)) {
      current.ignoreNode(sender, "invalid signature on a forwarded vote");
    } else if (table.addVote(window, signerIndex, vote, !mayBeRepeat)
        && isAggregator
        && !(mayBeRepeat && current.isAggregator(current.getNodeIndex(sender.nodeId())))) {
      forwarder.addBroadcast(epoch.number(), vote);
    }
    return true;
  }

  private boolean hasBudget(Sender sender) {
    return operationsBySender.count(sender) < MAX_OPERATIONS_PER_SENDER
        && table.checkCount < endCheckCount;
  }

  /** Returns null if the window's epoch has not started, or if a read must wait. */
  @Nullable VoteWindow findWindow(Sender sender, EpochView view) {
    VoteWindow window = table.findWindow(view);
    CurrentEpoch current = getCurrent.get();
    if (window != null || view.epoch() > current.getNumber()) {
      return window;
    }
    if (!current.isActive(view)) {
      boolean needsSearch = table.isBelowFloor(view);
      if (readCount >= MAX_READ_COUNT
          || !hasBudget(sender)
          || (needsSearch && (isSearching || hasSearched))) {
        return null;
      }
      readCount++;
      operationsBySender.add(sender);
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
    for (Sender sender : List.copyOf(deferredBySender.keySet())) {
      List<Deferred> queue = requireNonNull(deferredBySender.get(sender));
      if (queue.removeIf(deferred -> tryFinish(sender, deferred))) {
        deferredBySender.putLast(sender, queue);
      }
    }
    deferredBySender.values().removeIf(List::isEmpty);
  }

  private boolean tryFinish(Sender sender, Deferred deferred) {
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
            || tryAddForwardedVote(sender, message.epoch(), forwarded.votes().getFirst())
        : tryAddVote(sender, (Message.Vote) message);
  }

  Stream<LogEntry> streamCarriedEntries() {
    List<LogEntry> entries = new ArrayList<>();
    deferredBySender.forEach(
        (sender, queue) -> {
          for (Deferred deferred : queue) {
            if (deferred.message instanceof Message.Vote vote) {
              entries.add(new LogEntry.DeferredVote(sender, vote));
            }
          }
        });
    return entries.stream();
  }
}
