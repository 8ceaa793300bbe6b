package coop.cirrane.consensus.evidence;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.collect.PeerByteQuota;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The certificates of one window that consensus has not verified, and that name a signer whom the
 * verified ones lack. Each is verified only after a conflict has made it due. See
 * journal/certificate-hides-double-vote.md.
 */
final class ExtraCertificates {
  /** These count certificates. An honest collector sends two per view. */
  private static final int RESERVED_COUNT_PER_SENDER = 8;

  private static final int MAX_COUNT_PER_SENDER = 4 * Views.WINDOW_LENGTH;
  private static final int MAX_COUNT = 4_096;

  /** A certificate as its first sender delivered it. */
  static final class Held {
    final String senderId;
    final OfVote certificate;
    boolean isVerified;

    private Held(String senderId, OfVote certificate) {
      this.senderId = senderId;
      this.certificate = certificate;
    }
  }

  private final PeerByteQuota quota =
      new PeerByteQuota(RESERVED_COUNT_PER_SENDER, MAX_COUNT_PER_SENDER, MAX_COUNT);
  private final Map<OfVote, Held> all = new LinkedHashMap<>();
  private final Set<Held> due = new LinkedHashSet<>();

  /** Those that are not due. Every vote is compared with the keys, so a flood must add few. */
  private final Map<Statement, Set<Held>> waitingByStatement = new LinkedHashMap<>();

  int size() {
    return all.size();
  }

  /** Oldest first. */
  Collection<Held> getAll() {
    return all.values();
  }

  Collection<Held> getDue() {
    return due;
  }

  /** Returns null for a copy, or if the sender's quota is full. The result is due. */
  @Nullable Held tryAdd(String senderId, OfVote certificate) {
    if (all.containsKey(certificate) || !quota.tryAcquire(senderId, 1)) {
      return null;
    }
    Held held = new Held(senderId, certificate);
    all.put(certificate, held);
    due.add(held);
    return held;
  }

  /** Returns whether a waiting certificate names another block of the same kind and view. */
  boolean hasOtherBlock(Statement statement) {
    return waitingByStatement.keySet().stream()
        .anyMatch(other -> other.kind() == statement.kind() && other.conflictsWith(statement));
  }

  /** Returns the waiting certificates whose statements conflict with {@code statement}. */
  List<Held> listConflicting(Statement statement) {
    List<Held> conflicting = new ArrayList<>();
    for (Statement other : waitingByStatement.keySet()) {
      if (other.conflictsWith(statement)) {
        conflicting.addAll(requireNonNull(waitingByStatement.get(other)));
      }
    }
    return conflicting;
  }

  List<Held> listWaiting(Statement statement) {
    return List.copyOf(waitingByStatement.getOrDefault(statement, Set.of()));
  }

  void markWaiting(Held held) {
    due.remove(held);
    waitingByStatement
        .computeIfAbsent(held.certificate.statement(), _ -> new LinkedHashSet<>())
        .add(held);
  }

  void markDue(Held held) {
    removeFromWaiting(held);
    due.add(held);
  }

  void remove(Held held) {
    removeFromWaiting(held);
    due.remove(held);
    all.remove(held.certificate);
    quota.releaseBytes(held.senderId, 1);
  }

  private void removeFromWaiting(Held held) {
    waitingByStatement.computeIfPresent(
        held.certificate.statement(),
        (_, waiting) -> waiting.remove(held) && waiting.isEmpty() ? null : waiting);
  }
}
