package coop.cirrane.node.board;

import coop.cirrane.core.board.VoteInstruction;
import coop.cirrane.node.board.BoardMessage.Page;
import coop.cirrane.node.board.BoardMessage.Request;
import coop.cirrane.node.board.BoardMessage.Summary;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Copies live instructions between the nodes of a member. Each node announces its last change, and
 * the others fetch what they lack, so a lost message or a restart only delays them. A node without
 * live instructions sends nothing. One thread owns it.
 */
final class InstructionRelay {
  private final long processId = new SecureRandom().nextLong();
  private final InstructionStore store;
  private final BiConsumer<List<String>, BoardMessage> send;
  private final Consumer<List<VoteInstruction>> addInstructions;

  /** By peer, the request for what this node has yet to see of it. */
  private final Map<String, Request> nextRequests = new HashMap<>();

  /** If {@code addInstructions} throws, the same page is fetched again after the next summary. */
  InstructionRelay(
      InstructionStore store,
      BiConsumer<List<String>, BoardMessage> send,
      Consumer<List<VoteInstruction>> addInstructions) {
    this.store = store;
    this.send = send;
    this.addInstructions = addInstructions;
  }

  void sendSummary(List<String> peerIds) {
    if (!store.listLiveProposals(0).isEmpty()) {
      send.accept(peerIds, new Summary(processId, store.getLastSequence()));
    }
  }

  /** Fetches everything again, since an instruction that was skipped may be acceptable now. */
  void resetProgress() {
    nextRequests.clear();
  }

  void onMessage(String peerId, BoardMessage message) {
    switch (message) {
      case Summary summary -> onSummary(peerId, summary);
      case Request request -> onRequest(peerId, request);
      case Page page -> onPage(peerId, page);
    }
  }

  private void onSummary(String peerId, Summary summary) {
    Request request = nextRequests.get(peerId);
    if (request == null || request.processId() != summary.processId()) {
      request = new Request(summary.processId(), 0);
      nextRequests.put(peerId, request);
    }
    if (request.afterSequence() < summary.sequence()) {
      send.accept(List.of(peerId), request);
    }
  }

  private void onRequest(String peerId, Request request) {
    if (request.processId() != processId) {
      return;
    }
    List<VoteInstruction> instructions = new ArrayList<>();
    long endSequence = store.getLastSequence();
    for (var live : store.listLiveProposals(request.afterSequence()).entrySet()) {
      List<VoteInstruction> row = store.listInstructions(live.getValue());
      if (instructions.size() + row.size() > BoardMessage.MAX_INSTRUCTION_COUNT) {
        endSequence = live.getKey() - 1;
        break;
      }
      instructions.addAll(row);
    }
    send.accept(List.of(peerId), new Page(request, endSequence, instructions));
    if (endSequence < store.getLastSequence()) {
      sendSummary(List.of(peerId));
    }
  }

  private void onPage(String peerId, Page page) {
    if (page.request().equals(nextRequests.get(peerId))) {
      addInstructions.accept(page.instructions());
      nextRequests.put(peerId, new Request(page.request().processId(), page.sequence()));
    }
  }
}
