package coop.cirrane.cli.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.node.audit.Auditor;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Keeps asking each node for its head, and compares every answer with the audited chain. */
final class HeadMonitor {
  private final RemoteLedger remote;
  private final Auditor auditor;
  private final Map<URI, HeadRequest> requestsByUrl = new LinkedHashMap<>();
  private final Map<URI, String> failuresByUrl = new TreeMap<>();
  private final Map<URI, String> lastFailuresByUrl = new TreeMap<>();

  /** Each node's first verified head whose blocks no node has served. */
  private final Map<URI, Head> unauditedHeadsByUrl = new TreeMap<>();

  private boolean hasAnswer;

  /**
   * @param verifier of this node alone: a shared one would refuse the epochs of a second branch as
   *     invalid
   * @param auditedHeight the last audited block at the time of the request
   */
  private record HeadRequest(
      CompletableFuture<HeadResponse> response, ReceiptVerifier verifier, long auditedHeight) {}

  HeadMonitor(RemoteLedger remote, Auditor auditor) {
    this.remote = remote;
    this.auditor = auditor;
    remote.getNodeUrls().forEach(url -> requestHead(url, createVerifier()));
  }

  /** Checks the answers that have arrived. Throws {@link VerificationException} on a fork. */
  void pollHeads() {
    new LinkedHashMap<>(requestsByUrl)
        .forEach(
            (url, request) -> {
              if (request.response().isDone()) {
                requestHead(url, checkAnswer(url, request) ? request.verifier() : createVerifier());
              }
            });
    checkUnauditedHeads();
  }

  private void checkUnauditedHeads() {
    Map.copyOf(unauditedHeadsByUrl)
        .forEach(
            (url, head) -> {
              if (head.header().height() < auditor.getNextHeight() && tryAuditThrough(url, head)) {
                unauditedHeadsByUrl.remove(url);
              }
            });
  }

  /**
   * Waits for each node's last answer and checks it. Returns whether any node has ever answered.
   */
  boolean awaitLastHeads() {
    requestsByUrl.forEach(this::checkAnswer);
    checkUnauditedHeads();
    return hasAnswer;
  }

  /** Returns whether the node showed a prefix of the audited chain. */
  @CanIgnoreReturnValue
  private boolean checkAnswer(URI url, HeadRequest request) {
    HeadResponse response;
    try {
      response = ClientSession.await(request.response());
    } catch (ApiException e) {
      recordFailure(url, e.getError().message());
      return false;
    }
    hasAnswer = true;
    Head head = response.head();
    if (!response.transitions().stream()
            .allMatch(transition -> tryAuditThrough(url, transition.closingHead()))
        || (head != null && !tryAuditThrough(url, head))) {
      return false;
    }
    long height = head == null ? 0 : head.header().height();
    if (height < request.auditedHeight()) {
      recordFailure(url, "its head at height " + height + " is stale");
    } else {
      failuresByUrl.remove(url);
    }
    return true;
  }

  /** Returns false if no node serves the blocks of {@code head}. */
  private boolean tryAuditThrough(URI url, Head head) {
    try {
      remote.auditThrough(auditor, head, url);
      return true;
    } catch (ApiException e) {
      unauditedHeadsByUrl.putIfAbsent(url, head);
      recordFailure(url, "no node serves the blocks of its head: " + e.getMessage());
      return false;
    } catch (VerificationException e) {
      throw new VerificationException("while checking " + url + ": " + e.getMessage());
    }
  }

  private void recordFailure(URI url, String reason) {
    failuresByUrl.put(url, reason);
    lastFailuresByUrl.put(url, reason);
  }

  private void requestHead(URI url, ReceiptVerifier verifier) {
    requestsByUrl.put(
        url,
        new HeadRequest(remote.requestHead(url, verifier), verifier, auditor.getNextHeight() - 1));
  }

  private ReceiptVerifier createVerifier() {
    return new ReceiptVerifier(NativeSignatureScheme.INSTANCE, auditor.getEpoch().genesis());
  }

  /** Returns the nodes whose last answer was missing, invalid or stale, with the reason. */
  Map<URI, String> getFailuresByUrl() {
    return failuresByUrl;
  }

  /** Returns the last failure of each node that has had one, even if it has answered since. */
  Map<URI, String> getLastFailuresByUrl() {
    return lastFailuresByUrl;
  }

  /** Returns the nodes that showed a valid head which the audit has not reached. */
  Set<URI> getUnauditedUrls() {
    return unauditedHeadsByUrl.keySet();
  }
}
