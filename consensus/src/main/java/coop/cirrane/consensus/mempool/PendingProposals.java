package coop.cirrane.consensus.mempool;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The proposals that this node has accepted and no final block holds, indexed so that no operation
 * scans them: by member, by deadline and by the time of their last transmission.
 */
final class PendingProposals {
  private static final long MAX_BYTE_COUNT = 16 << 20;

  private static final int DELAYED_MEMBER_PROPOSAL_COUNT = 8;

  static final class Pending {
    final SignedProposal proposal;
    final long acceptedMs;
    final long sequenceNumber;
    long firstSentMs;
    long sentWindow = -1;
    long sentMs;

    Pending(SignedProposal proposal, long acceptedMs, long sequenceNumber) {
      this.proposal = proposal;
      this.acceptedMs = acceptedMs;
      this.sequenceNumber = sequenceNumber;
    }

    long getDeadlineMs() {
      return proposal.proposal().deadlineMs();
    }
  }

  private static final class Member {
    final SequencedSet<Pending> inFlight = new LinkedHashSet<>();
    final SequencedSet<Pending> waiting = new LinkedHashSet<>();
    long byteCount;

    /** When the chain last took two blocks' shares of this member, and the count since. */
    long servedMs = ReplicaContext.NEVER_MS;

    int servedCount;

    Pending getOldest() {
      return (inFlight.isEmpty() ? waiting : inFlight).getFirst();
    }

    int size() {
      return inFlight.size() + waiting.size();
    }
  }

  private final ReplicaContext replica;
  private final Map<Digest, Pending> byId = new HashMap<>();
  private final Map<String, Member> membersById = new LinkedHashMap<>();
  private final Set<Member> membersWithWaiting = new LinkedHashSet<>();
  private final SequencedSet<Pending> bySentTime = new LinkedHashSet<>();
  private final NavigableSet<Pending> byDeadline =
      new TreeSet<>(
          Comparator.comparingLong(Pending::getDeadlineMs)
              .thenComparingLong(pending -> pending.sequenceNumber));
  private long byteCount;
  private long acceptedCount;

  PendingProposals(ReplicaContext replica) {
    this.replica = replica;
  }

  int size() {
    return byId.size();
  }

  @Nullable Pending find(Digest proposalId) {
    return byId.get(proposalId);
  }

  /** Returns why the member may add no proposal. It may take half of the free space. */
  Optional<String> checkCapacity(String memberId) {
    Member member = membersById.get(memberId);
    if ((member == null ? 0 : member.byteCount) >= MAX_BYTE_COUNT - byteCount) {
      return Optional.of(
          "this node's queue holds "
              + size()
              + " proposals and has no space for member "
              + memberId);
    }
    // A member with less than half of the mean backlog is not the cause of a delay.
    if (member != null
        && member.size()
            >= Math.max(DELAYED_MEMBER_PROPOSAL_COUNT, size() / membersById.size() / 2)) {
      long delayMs = replica.getNowMs() - member.getOldest().acceptedMs;
      if (delayMs > Tuning.MAX_QUEUE_DELAY_MS) {
        return Optional.of(
            member.size()
                + " proposals of member "
                + memberId
                + " wait for a block, the oldest for "
                + delayMs
                + " ms");
      }
    }
    return Optional.empty();
  }

  void add(SignedProposal signed) {
    Pending pending = new Pending(signed, replica.getNowMs(), acceptedCount++);
    byId.put(signed.id(), pending);
    byDeadline.add(pending);
    Member member = membersById.computeIfAbsent(signed.proposal().memberId(), _ -> new Member());
    member.waiting.add(pending);
    membersWithWaiting.add(member);
    addBytes(member, ProposalPool.estimateByteCount(signed));
  }

  void remove(Digest proposalId) {
    Pending pending = byId.remove(proposalId);
    if (pending == null) {
      return;
    }
    byDeadline.remove(pending);
    bySentTime.remove(pending);
    String memberId = pending.proposal.proposal().memberId();
    Member member = requireNonNull(membersById.get(memberId));
    member.inFlight.remove(pending);
    member.waiting.remove(pending);
    addBytes(member, -ProposalPool.estimateByteCount(pending.proposal));
    if (member.size() == 0) {
      membersById.remove(memberId);
      membersWithWaiting.remove(member);
    }
  }

  /** Follows a proposal that a final block opens, whichever node accepted it. */
  void onOpened(SignedProposal signed) {
    Member member = membersById.get(signed.proposal().memberId());
    if (member != null) {
      member.servedCount += ProposalPool.computeShareCost(signed);
      if (member.servedCount >= 2 * Tuning.MEMBER_PROPOSALS_PER_BLOCK) {
        member.servedCount = 0;
        member.servedMs = replica.getNowMs();
      }
      remove(signed.id());
    }
  }

  /** Passes each member's oldest proposal to {@code check}, for as long as that removes it. */
  void checkOldest(Consumer<Pending> check) {
    for (Member member : List.copyOf(membersById.values())) {
      for (int size = Integer.MAX_VALUE; member.size() > 0 && member.size() < size; ) {
        size = member.size();
        check.accept(member.getOldest());
      }
    }
  }

  boolean hasWaiting() {
    return !membersWithWaiting.isEmpty();
  }

  /** Puts waiting proposals in flight, up to each member's limit, and returns them. */
  List<Pending> releaseWaiting() {
    List<Pending> released = new ArrayList<>();
    for (Member member : membersWithWaiting) {
      while (!member.waiting.isEmpty()
          && member.inFlight.size() < Tuning.MEMBER_PROPOSALS_IN_FLIGHT) {
        Pending pending = member.waiting.removeFirst();
        pending.firstSentMs = replica.getNowMs();
        member.inFlight.add(pending);
        released.add(pending);
      }
    }
    membersWithWaiting.removeIf(member -> member.waiting.isEmpty());
    return released;
  }

  void onSent(Pending pending, long lastWindow) {
    pending.sentWindow = lastWindow;
    pending.sentMs = replica.getNowMs();
    bySentTime.addLast(pending);
  }

  /** Returns the proposals in flight whose last transmission was at or before {@code timeMs}. */
  List<Pending> listSentUntil(long timeMs) {
    return bySentTime.stream().takeWhile(pending -> pending.sentMs <= timeMs).toList();
  }

  List<Pending> listDeadlinesBefore(long timeMs) {
    return byDeadline.stream().takeWhile(pending -> pending.getDeadlineMs() < timeMs).toList();
  }

  /**
   * Returns up to {@code maxCount} of each member's proposals that have been in flight since before
   * {@code timeMs}. A member that has had its share of the blocks since then has none.
   */
  Stream<SignedProposal> streamOverdue(long timeMs, int maxCount) {
    return membersById.values().stream()
        .filter(member -> member.servedMs < timeMs)
        .flatMap(
            member ->
                member.inFlight.stream()
                    .takeWhile(pending -> pending.firstSentMs < timeMs)
                    .limit(maxCount))
        .map(pending -> pending.proposal);
  }

  private void addBytes(Member member, long addedByteCount) {
    member.byteCount += addedByteCount;
    byteCount += addedByteCount;
  }
}
