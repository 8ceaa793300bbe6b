package coop.cirrane.testbed.replay;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.engine.BlockExecutor;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.engine.RecordRefusal;
import coop.cirrane.ledger.voter.VoterEdits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** The inputs that no block holds, for an emulated leader or the real one. One thread uses it. */
final class InputPool {
  private static final int RESEND_MS = 1_000;
  private static final int DIRECT_SENDER_COUNT = 32;
  private static final int RELAY_COUNT = 12;
  private static final int RELAY_INTERVAL_MS = 24;
  private static final int MAX_PROPOSALS_PER_BLOCK = 1_280;
  private static final int MIN_QUEUE_LIMIT = 32;

  private static final class Item<T> {
    final T input;
    final long createdMs = System.currentTimeMillis();
    long sentMs;

    Item(T input) {
      this.input = input;
    }
  }

  private final ReplayNetwork network;
  private final ReplayStatistics statistics;
  private final Consumer<List<RangeRecord>> releaseRecords;
  private final Map<Digest, Item<SignedProposal>> proposals = new LinkedHashMap<>();
  private final Map<RangeRecord, Item<EmulatedVoters.PendingRecord>> records =
      new LinkedHashMap<>();
  private final Queue<Fence> fences = new ArrayDeque<>();
  private final Multiset<String> waitingMembers = HashMultiset.create();

  /** The members of the proposals that blocks have opened in the last second. */
  private final Queue<Item<String>> openings = new ArrayDeque<>();

  private final Multiset<String> openedMembers = HashMultiset.create();
  private long relayedMs;

  InputPool(
      ReplayNetwork network,
      ReplayStatistics statistics,
      Consumer<List<RangeRecord>> releaseRecords) {
    this.network = network;
    this.statistics = statistics;
    this.releaseRecords = releaseRecords;
    network
        .streamEmulatedIndexes()
        .forEach(
            index ->
                fences.add(
                    Fence.sign(
                        network.genesis.ledgerId(),
                        index,
                        Digest.ZERO,
                        new Digest(0, 0, 0, 1),
                        network.ed25519Keys.get(index))));
  }

  void addProposal(SignedProposal proposal) {
    if (proposals.putIfAbsent(proposal.id(), new Item<>(proposal)) == null) {
      waitingMembers.add(proposal.proposal().memberId());
    }
  }

  /** Like an accepting node, refuses what a member's last second of openings would not drain. */
  void offerProposal(SignedProposal proposal) {
    String memberId = proposal.proposal().memberId();
    while (!openings.isEmpty()
        && System.currentTimeMillis() - openings.element().createdMs > RESEND_MS) {
      openedMembers.remove(openings.remove().input);
    }
    if (waitingMembers.count(memberId) < MIN_QUEUE_LIMIT + openedMembers.count(memberId) / 2) {
      addProposal(proposal);
    } else {
      statistics.addCount("overloaded_proposals", 1);
    }
  }

  void addRecord(EmulatedVoters.PendingRecord record) {
    records.putIfAbsent(record.record(), new Item<>(record));
  }

  void addFence(Fence fence) {
    fences.add(fence);
  }

  boolean hasFences() {
    return !fences.isEmpty();
  }

  int countProposals() {
    return proposals.size();
  }

  /** Offers each input to a block. {@code reserveBytes} precedes each offer. */
  void fillBlock(BlockExecutor block, IntConsumer reserveBytes) {
    for (int count = 0; count < VoterEdits.MAX_FENCES_PER_BLOCK && !fences.isEmpty(); count++) {
      var _ = block.addFence(fences.remove());
    }
    Iterator<Item<SignedProposal>> iterator = proposals.values().iterator();
    for (int count = 0;
        count < MAX_PROPOSALS_PER_BLOCK && iterator.hasNext() && !block.isBatchFull();
        count++) {
      SignedProposal proposal = iterator.next().input;
      reserveBytes.accept(proposal.byteCount());
      Rejection rejection = block.addProposal(proposal).orElse(null);
      if (rejection != null && rejection.code() != Rejection.Code.OVERLOADED) {
        statistics.addCount("refused_proposals", 1);
        iterator.remove();
        waitingMembers.remove(proposal.proposal().memberId());
      }
    }
    List<RangeRecord> refused = new ArrayList<>();
    for (RangeRecord record : records.keySet()) {
      reserveBytes.accept(record.choices().byteCount() + 80);
      block
          .addRecord(record)
          .filter(
              refusal -> refusal != RecordRefusal.NO_TOKEN && refusal != RecordRefusal.BLOCK_FULL)
          .ifPresent(_ -> refused.add(record));
    }
    refused.forEach(records::remove);
    releaseRecords.accept(refused);
  }

  /** Sends the inputs that are new or overdue to the real leader, as nodes and relays would. */
  void sendInputs(EmulatedPeers peers, EngineState tip) {
    long nowMs = System.currentTimeMillis();
    long epoch = tip.epoch().number();
    ListMultimap<Integer, SignedProposal> proposalsBySender = ArrayListMultimap.create();
    for (Item<SignedProposal> item : proposals.values()) {
      if (nowMs - item.sentMs >= RESEND_MS) {
        item.sentMs = nowMs;
        // A member submits to one node.
        proposalsBySender.put(
            network.selectPeer(
                item.input.proposal().memberId().hashCode(), network.getNodeCount() - 1),
            item.input);
      }
    }
    for (int sender : proposalsBySender.keySet()) {
      for (List<SignedProposal> group : Lists.partition(proposalsBySender.get(sender), 256)) {
        peers.send(sender, new Message.InputSubmission(epoch, Inputs.ofProposals(group)));
      }
    }
    boolean isRelayDue = nowMs - relayedMs >= RELAY_INTERVAL_MS;
    relayedMs = isRelayDue ? nowMs : relayedMs;
    ListMultimap<Integer, SubmittedRecord> recordsBySender = ArrayListMultimap.create();
    List<RangeRecord> obsolete = new ArrayList<>();
    for (Item<EmulatedVoters.PendingRecord> item : records.values()) {
      RangeRecord record = item.input.record();
      if (nowMs - item.sentMs < RESEND_MS
          || !(record.attestation() instanceof VoterAttestation.Single(int voter, _))
          || (voter >= DIRECT_SENDER_COUNT && !isRelayDue)) {
        continue;
      }
      if (voter == network.realIndex
          || (item.sentMs > 0 && tip.checkRecord(record, nowMs).isPresent())) {
        obsolete.add(record);
        continue;
      }
      item.sentMs = nowMs;
      recordsBySender.put(
          voter < DIRECT_SENDER_COUNT
              ? voter
              : network.selectPeer(DIRECT_SENDER_COUNT + voter % RELAY_COUNT, Integer.MAX_VALUE),
          new SubmittedRecord(record, Optional.ofNullable(item.input.blsSignature())));
    }
    obsolete.forEach(records::remove);
    releaseRecords.accept(obsolete);
    for (int sender : recordsBySender.keySet()) {
      for (List<SubmittedRecord> group :
          Lists.partition(recordsBySender.get(sender), Message.Records.MAX_RECORD_COUNT)) {
        peers.send(sender, new Message.Records(epoch, false, List.copyOf(group)));
      }
    }
  }

  /** Makes each input due again, for a new leader. */
  void resetSendTimes() {
    proposals.values().forEach(item -> item.sentMs = 0);
    records.values().forEach(item -> item.sentMs = 0);
  }

  void removeInputs(Block block) {
    long nowMs = System.currentTimeMillis();
    for (SignedProposal proposal : block.listProposals()) {
      Item<SignedProposal> item = proposals.remove(proposal.id());
      if (item != null) {
        statistics.addSample("proposal_to_block_ms", nowMs - item.createdMs);
        String memberId = proposal.proposal().memberId();
        waitingMembers.remove(memberId);
        openedMembers.add(memberId);
        openings.add(new Item<>(memberId));
      }
    }
    List<RangeRecord> recorded = new ArrayList<>();
    for (BodyPart part : block.getParts()) {
      if (part instanceof BodyPart.Records(List<RangeRecord> inputs)) {
        statistics.addCount("records", inputs.size());
        for (RangeRecord record : inputs) {
          if (records.containsKey(record)) {
            recorded.add(record);
          } else if (record.attestation() instanceof VoterAttestation.Aggregate aggregate) {
            for (RangeRecord pending : records.keySet()) {
              if (pending.hasMessageOf(record)
                  && pending.attestation() instanceof VoterAttestation.Single(int voter, _)
                  && aggregate.signers().contains(voter)) {
                recorded.add(pending);
              }
            }
          }
        }
      }
    }
    for (RangeRecord record : recorded) {
      Item<?> item = records.remove(record);
      if (item != null) {
        statistics.addSample("record_to_block_ms", nowMs - item.createdMs);
      }
    }
    releaseRecords.accept(recorded);
  }
}
