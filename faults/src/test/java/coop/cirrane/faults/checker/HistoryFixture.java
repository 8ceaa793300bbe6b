package coop.cirrane.faults.checker;

import com.google.common.collect.ImmutableList;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.faults.history.Answer;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.History;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.node.config.NodeInitializer;
import coop.cirrane.node.config.SigningKeys;
import coop.cirrane.node.config.TlsKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds histories with real signatures: four nodes of weight 25, of which node-3 is faulty. */
final class HistoryFixture {
  static final String TYPE = ProposalType.DISPATCH_RULE;

  final List<Event> events = new ArrayList<>();
  final List<Event.FinalEntry> items = new ArrayList<>();
  final List<Epoch> epochs = new ArrayList<>();
  private final List<EpochTransition> transitions = new ArrayList<>();
  private final List<SigningKeys> keys = Stream.generate(SigningKeys::generate).limit(4).toList();
  private final MemberInfo member = MemberKey.generate("member").toMemberInfo();
  private final Genesis genesis;
  private long timeNs;

  /** Proposals get their numbers in the order of their decisions. */
  long nextProposalNumber;

  HistoryFixture() {
    List<NodeInfo> nodes =
        IntStream.range(0, keys.size())
            .mapToObj(
                index ->
                    new NodeInitializer.Request(
                            "node-" + index, "member", 25, "north", "localhost:1")
                        .toNodeInfo(keys.get(index), TlsKey.generate()))
            .toList();
    genesis =
        new Genesis("test", 0, ProposalType.DEFAULTS, new Snapshot(0, List.of(member), nodes));
    epochs.add(Epoch.createFirst(genesis));
  }

  /** Returns a time after all earlier ones. */
  long advanceTime() {
    timeNs += 10;
    return timeNs;
  }

  void advanceSecond() {
    timeNs += 1_000_000_000;
  }

  /** Adds a reply to a request that starts after all earlier replies. */
  void addReply(Answer answer) {
    events.add(new Event.Reply(advanceTime(), advanceTime(), "node-0", answer));
  }

  Proposal createProposal(String type, String key, String value) {
    return createProposal(type, key, value, 1_000);
  }

  Proposal createProposal(String type, String key, String value, long lifetimeMs) {
    return new Proposal(
        member.memberId(),
        member.key(),
        type,
        key,
        value,
        timeNs / 1_000_000 + lifetimeMs,
        Proposal.ANY_VERSION,
        items.size());
  }

  /**
   * Submits a proposal, passes it with the ballots of the first three nodes, and adds its receipt.
   */
  Answer.Decided passProposal(String type, String key, String value) {
    Snapshot snapshot = epochs.getLast().snapshot();
    return decideProposal(
        createProposal(type, key, value),
        Outcome.PASSED,
        "yyy-",
        snapshot.totalWeight() - snapshot.getWeight(3));
  }

  Answer.Decided decideProposal(
      Proposal proposal, Outcome outcome, String choices, long yesWeight) {
    Digest id = proposal.computeId();
    events.add(new Event.Submission(advanceTime(), id, proposal.type(), proposal.key()));
    Entry entry =
        appendEntry(
            new Entry.Decision(
                id,
                outcome,
                "",
                Digest.ZERO,
                0,
                Digest.ZERO,
                yesWeight,
                0,
                0,
                0,
                List.of(),
                Optional.of(
                    new Entry.Decision.Count(
                        nextProposalNumber++,
                        epochs.getLast().number(),
                        timeNs / 1_000_000,
                        List.of()))),
            proposal,
            null);
    Answer.Decided receipt =
        new Answer.Decided(
            id,
            entry.index(),
            entry.computeHash(),
            choices,
            addHead(signHead(createHeader(computeRoot(items.size()), Digest.ZERO), 3)));
    addReply(receipt);
    if (outcome == Outcome.EXPIRED) {
      addRecordedBallots(proposal, 0, choices);
    }
    return receipt;
  }

  /** The last call for a proposal determines how its outcome is recounted. */
  void addRecordedBallots(Proposal proposal, long openedMs, String choices) {
    events.add(new Event.RecordedBallots(proposal.computeId(), 0, openedMs, choices));
  }

  Entry appendEntry(
      Entry.Content content, @Nullable Proposal proposal, @Nullable Evidence evidence) {
    Entry entry =
        new Entry(
            items.size(),
            items.isEmpty() ? genesis.ledgerId() : items.getLast().entry().computeHash(),
            epochs.getLast().number(),
            timeNs / 1_000_000,
            content);
    items.add(new Event.FinalEntry(entry, proposal, evidence));
    return entry;
  }

  void changeEpoch(String nodeId, int weight) {
    Epoch closed = epochs.getLast();
    List<SnapshotChange> changes = List.of(new SnapshotChange.SetWeight(nodeId, weight));
    Snapshot next = SnapshotChange.applyAll(closed.snapshot(), closed.number() + 1, changes);
    appendEntry(new Entry.EpochChange(next.hash()), null, null);
    transitions.add(
        new EpochTransition(
            signHead(createHeader(computeRoot(items.size()), next.hash()), 3), changes));
    epochs.add(new Epoch(genesis, next));
  }

  /** Records that {@code accusedIndex} voted twice, with the signatures of {@code signerIndex}. */
  void appendOffense(int accusedIndex, int signerIndex) {
    Epoch epoch = epochs.getLast();
    List<SignedClaim.OfVote> claims =
        Stream.of(1, 2)
            .map(word -> new Statement(VoteKind.NOTARIZE, 0, new Digest(word, 0, 0, 0)))
            .map(
                statement ->
                    new SignedClaim.OfVote(
                        statement,
                        new Attestation.Single(
                            accusedIndex,
                            keys.get(signerIndex)
                                .toEd25519Key()
                                .sign(statement.toSignedBytes(epoch.id())))))
            .toList();
    appendOffense(
        "node-" + accusedIndex,
        Evidence.create(epoch.number(), claims.getFirst(), claims.getLast()));
  }

  /** Returns two records of {@code nodeIndex} with different choices on one proposal. */
  Evidence.OfRecords signRecordPair(int nodeIndex, long proposalNumber) {
    long epoch = epochs.getLast().number();
    List<EpochRecord> records =
        Stream.of(Choice.YES, Choice.NO)
            .map(
                choice ->
                    RangeRecord.sign(
                        genesis.ledgerId(),
                        new Anchor(1, Digest.ZERO),
                        RangeChoices.of(Map.of(proposalNumber, choice)),
                        epochs.getLast().snapshot().getVoterNumber(nodeIndex),
                        keys.get(nodeIndex).toEd25519Key()))
            .map(record -> new EpochRecord(epoch, record))
            .toList();
    return new Evidence.OfRecords(
        epoch, nodeIndex, proposalNumber, records.getFirst(), records.getLast(), Optional.empty());
  }

  void appendOffense(String nodeId, Evidence evidence) {
    appendEntry(
        new Entry.Offense(nodeId, evidence.epoch(), evidence.kind(), evidence.computeHash()),
        null,
        evidence);
  }

  void appendConflict(String nodeId, Evidence evidence) {
    appendEntry(
        new Entry.Conflict(
            nodeId,
            evidence.epoch(),
            evidence.kind(),
            Entry.Conflict.Cause.FENCE,
            1,
            evidence.computeHash()),
        null,
        evidence);
  }

  MerkleTree createTree() {
    return new MerkleTree(items.stream().map(Event.FinalEntry::entry).toList());
  }

  Digest computeRoot(long size) {
    return createTree().computeRoot(size);
  }

  BlockHeader createHeader(Digest ledgerRoot, Digest nextSnapshotHash) {
    Epoch epoch = epochs.getLast();
    long size = items.size();
    return new BlockHeader(
        epoch.number(),
        epoch.snapshot().hash(),
        size,
        size,
        size - 1,
        Digest.ZERO,
        0,
        0,
        Digest.ZERO,
        0,
        Digest.ZERO,
        size,
        ledgerRoot,
        Digest.ZERO,
        nextSnapshotHash,
        Digest.ZERO,
        Optional.of(new HeaderExtension(nextProposalNumber, 0, Digest.ZERO, Digest.ZERO, true)));
  }

  /** Signs with the first {@code signerCount} nodes. */
  Head signHead(BlockHeader header, int signerCount) {
    byte[] message =
        new Statement(VoteKind.FINALIZE, header.view(), header.computeHash())
            .toSignedBytes(epochs.getLast().id());

    return new Head(
        header,
        NodeSet.of(keys.size(), IntStream.range(0, signerCount)),
        NativeSignatureScheme.INSTANCE
            .aggregate(
                keys.stream().limit(signerCount).map(key -> key.toBlsKey().sign(message)).toList())
            .orElseThrow());
  }

  Digest addHead(Head head) {
    Digest id = Digest.hash(head.encode());
    events.add(new Event.SeenHead(id, head));
    return id;
  }

  History toHistory() {
    return new History(
        ImmutableList.<Event>builder()
            .add(new Event.Start(Event.FORMAT_VERSION, 0, genesis))
            .addAll(events)
            .addAll(items)
            .add(new Event.End(transitions))
            .build());
  }
}
