package coop.cirrane.consensus.evidence;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import coop.cirrane.consensus.protocol.BlockOutline;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Sender;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.VoteKind;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * Gives the {@link VoteTable} the certificates, heads and proposals in a message that consensus has
 * not verified for its own use. Their senders are never blamed here.
 */
final class EmbeddedSignatures {
  /** Per maintenance run. Honest nodes cause no check of a certificate. */
  private static final int MAX_CHECK_COUNT = 16;

  private static final int MAX_DEFERRED_COUNT_PER_SENDER = 16;

  private record Deferred(long epochNumber, OfVote claim, long retentionStartMs) {}

  private record Due(VoteWindow window, ExtraCertificates.Held held) {}

  private final RetentionClock clock;
  private final VoteTable table;
  private final VoteReceiver receiver;
  private final Supplier<CurrentEpoch> getCurrent;
  private final Map<Sender, Queue<Deferred>> deferredBySender = new LinkedHashMap<>();

  /**
   * The {@link VoteTable#checkCount} after the last check of each sender with a due certificate.
   */
  private final Map<String, Long> turnsBySender = new HashMap<>();

  EmbeddedSignatures(
      RetentionClock clock,
      VoteTable table,
      VoteReceiver receiver,
      Supplier<CurrentEpoch> getCurrent) {
    this.clock = clock;
    this.table = table;
    this.receiver = receiver;
    this.getCurrent = getCurrent;
  }

  /** Requires a sender of the current snapshot. */
  void onMessage(String senderId, Message message) {
    for (Certificate certificate : message.certificates()) {
      addClaim(senderId, message.epoch(), OfVote.fromCertificate(certificate));
    }
    switch (message) {
      case Message.BlockProposal proposal ->
          addClaim(senderId, proposal.block().block().header().epoch(), proposal.block().toClaim());
      case Message.Part sent when sent.part().id().isOutline() ->
          BlockOutline.findClaim(sent.part().payload())
              .ifPresent(claim -> addClaim(senderId, sent.epoch(), claim));
      case Message.HeadAnnouncement announcement -> addHead(senderId, announcement.head());
      case Message.ChainResponse response ->
          response.segment().ifPresent(segment -> addHead(senderId, segment.head()));
      default -> {}
    }
  }

  private void addHead(String senderId, Head head) {
    addClaim(senderId, head.header().epoch(), OfVote.fromCertificate(head.toCertificate()));
  }

  private void addClaim(String senderId, long epochNumber, OfVote claim) {
    Sender sender = getCurrent.get().getSender(senderId);
    if (epochNumber <= Limits.MAX_JSON_INTEGER && !tryAddClaim(sender, epochNumber, claim)) {
      deferredBySender
          .computeIfAbsent(sender, _ -> EvictingQueue.create(MAX_DEFERRED_COUNT_PER_SENDER))
          .add(new Deferred(epochNumber, claim, clock.getTimeMs()));
    }
  }

  /** Returns false if the claim must wait for the chain, or for the read of its window. */
  private boolean tryAddClaim(Sender sender, long epochNumber, OfVote claim) {
    CurrentEpoch current = getCurrent.get();
    EpochView view = new EpochView(epochNumber, claim.statement().view());
    if (table.isBelowFloor(view)) {
      return true;
    }
    boolean isEarly =
        epochNumber == current.getNumber() && claim.statement().window() > current.getWindow() + 1;
    VoteWindow window = isEarly ? null : receiver.findWindow(sender, view);
    if (window == null) {
      return false;
    }
    if (!table.isEarly(window)
        && claim.attestation().fitsNodeCount(window.verifier.epoch.snapshot().nodeCount())) {
      if (claim.statement().kind() == VoteKind.PROPOSE) {
        addProposal(window, claim);
      } else {
        table.addExtraCertificate(window, sender.nodeId(), claim);
      }
    }
    table.removeIfUnused(window);
    return true;
  }

  /** Consensus has usually added it. Its check costs less than the hash of a block. */
  private void addProposal(VoteWindow window, OfVote proposal) {
    int leaderIndex = EpochVerifier.getSignerIndex(proposal);
    if (window.findVote(leaderIndex, proposal.statement()).isEmpty()
        && window.verifier.isValid(proposal)) {
      table.addVote(window, leaderIndex, proposal, true);
    }
  }

  /** Retries the deferred claims, and verifies due certificates. Senders take turns. */
  void runMaintenance() {
    deferredBySender.forEach(
        (sender, queue) ->
            queue.removeIf(
                each ->
                    tryAddClaim(sender, each.epochNumber, each.claim)
                        || clock.hasExpired(each.retentionStartMs)));
    deferredBySender.values().removeIf(Queue::isEmpty);

    ListMultimap<String, Due> dueBySender =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    for (VoteWindow window : table.getWindows()) {
      window.extras.getDue().forEach(held -> dueBySender.put(held.senderId, new Due(window, held)));
    }
    turnsBySender.keySet().retainAll(dueBySender.keySet());
    List<List<Due>> queues =
        dueBySender.keySet().stream()
            .sorted(Comparator.comparing(senderId -> turnsBySender.getOrDefault(senderId, 0L)))
            .map(dueBySender::get)
            .toList();
    for (Due next : Iterables.limit(RoundRobin.interleave(queues), MAX_CHECK_COUNT)) {
      next.window.checkExtraCertificate(next.held);
      turnsBySender.put(next.held.senderId, ++table.checkCount);
    }
  }
}
