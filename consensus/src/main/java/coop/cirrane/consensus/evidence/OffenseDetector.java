package coop.cirrane.consensus.evidence;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.mempool.Outbox;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Sender;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.evidence.SignedClaim.OfVote;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.engine.BlockOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sees every vote, certificate and record that the replica receives, in any epoch, and gives the
 * outbox the evidence among them. docs/internals/evidence.md describes it.
 */
public final class OffenseDetector {
  private final ReplicaContext replica;
  private final Outbox outbox;
  private final RetentionClock clock = new RetentionClock();
  private final SignatureLog log;
  private final VoteTable votes;
  private final VoteForwarder forwarder;
  private final VoteReceiver receiver;
  private final EmbeddedSignatures embedded;
  private final RecordHolder records;

  /** A power loss can leave entries of an epoch that the ledger then lacks. */
  private List<LogEntry> laterEntries = new ArrayList<>();

  private @Nullable CurrentEpoch current;

  /**
   * {@code outbox} must pass each piece of evidence that it starts to hold to {@link #logEvidence}.
   */
  public OffenseDetector(ReplicaContext replica, Outbox outbox) {
    this.replica = replica;
    this.outbox = outbox;
    log = new SignatureLog(replica, clock);
    votes = new VoteTable(replica, clock, log, outbox::addOwnEvidence, this::getCurrent);
    forwarder = new VoteForwarder(clock, log, votes, this::getCurrent);
    receiver = new VoteReceiver(replica, clock, log, votes, forwarder, this::getCurrent);
    embedded = new EmbeddedSignatures(clock, votes, receiver, this::getCurrent);
    records = new RecordHolder(replica, clock, log, outbox, this::getCurrent);
  }

  private CurrentEpoch getCurrent() {
    return requireNonNull(current, "no epoch has started");
  }

  /** Follows the start of the outbox in that epoch. The first call reads the log. */
  public void onEpochStarted(CurrentEpoch started) {
    boolean isFirst = current == null;
    current = started;
    votes.updateFloor();
    if (isFirst) {
      log.replayEntries(this::restoreEntry);
      records.finishRestoring();
    } else {
      List<LogEntry> entries = laterEntries;
      laterEntries = new ArrayList<>();
      entries.forEach(this::restoreEntry);
    }
  }

  private void restoreEntry(LogEntry entry) {
    switch (entry) {
      case LogEntry.WindowEntry part when part.getEpochView().epoch() <= getCurrent().getNumber() ->
          votes.restoreEntry(part);
      case LogEntry.PendingEvidence(Evidence evidence)
          when evidence.epoch() <= getCurrent().getNumber() ->
          outbox.addOwnEvidence(evidence);
      case LogEntry.WindowEntry _, LogEntry.PendingEvidence _ -> laterEntries.add(entry);
      case LogEntry.DeferredVote(Sender sender, Message.Vote vote) ->
          receiver.deferMessage(sender, vote);
      case LogEntry.ForwardedVote vote -> forwarder.keepVote(vote);
      case LogEntry.StoredRecord record -> records.restoreEntry(record);
      case LogEntry.ReleasedRecord record -> records.restoreEntry(record);
    }
  }

  public void logEvidence(Evidence evidence) {
    log.addEntry(new LogEntry.PendingEvidence(evidence), true);
  }

  private boolean isAdmissible(String peerId, Message message) {
    return message.epoch() >= 0
        && message.epoch() <= Limits.MAX_JSON_INTEGER
        && getCurrent().getNodeIndex(peerId) >= 0;
  }

  /**
   * Follows {@link #onMessage}, and takes the signatures that consensus has not passed on since.
   */
  public void onMessageHandled(String peerId, Message message) {
    if (isAdmissible(peerId, message)) {
      embedded.onMessage(peerId, message);
    }
  }

  /** Takes the votes and records of any message, also from an ignored node or during a replay. */
  public void onMessage(String peerId, Message message) {
    if (!isAdmissible(peerId, message)) {
      return;
    }
    switch (message) {
      case Message.Vote vote -> receiver.onVote(getCurrent().getSender(peerId), vote);
      case Message.ForwardedVotes forwarded ->
          receiver.onForwardedVotes(getCurrent().getSender(peerId), forwarded);
      case Message.Records sent when !peerId.equals(replica.identity().nodeId()) ->
          sent.records().forEach(each -> records.addRecord(peerId, sent.epoch(), each));
      case Message.InputEscalation(long epochNumber, Inputs input)
          when input.records().size() == 1 && !peerId.equals(replica.identity().nodeId()) ->
          records.addRecord(peerId, epochNumber, new SubmittedRecord(input.records().getFirst()));
      default -> {}
    }
  }

  /** Returns whether votes of a window of the current epoch can still form a certificate. */
  public boolean isCollectable(long windowNumber) {
    long currentWindow = getCurrent().getWindow();
    if (windowNumber >= currentWindow - 1) {
      return windowNumber <= currentWindow + 1;
    }
    VoteWindow window =
        votes.findWindow(new EpochView(getCurrent().getNumber(), Views.getFirstView(windowNumber)));
    return window != null && window.knowsChain() && !clock.hasExpired(window.lastUsedMs);
  }

  /** Requires the verified signature of a block's leader in the current epoch. */
  public void addProposal(int leaderIndex, OfVote proposal) {
    EpochView view = new EpochView(getCurrent().getNumber(), proposal.statement().view());
    votes.addVote(votes.getWindow(view), leaderIndex, proposal, true);
  }

  /** Requires a verified certificate of the current epoch. */
  public void addCertificate(Certificate certificate) {
    long epochNumber = getCurrent().getNumber();
    votes.addChainEntry(
        new LogEntry.VerifiedVote(epochNumber, OfVote.fromCertificate(certificate)));
    if (certificate.kind() == VoteKind.NULLIFY) {
      replica.ledger().getVoteArchive().addNullification(epochNumber, certificate);
    }
  }

  public void onCommitted(ExecutedBlock executed) {
    BlockHeader header = executed.block().header();
    votes.addChainEntry(
        new LogEntry.Commit(
            header.epoch(), header.view(), executed.block().hash(), header.closesEpoch()));
    if (executed instanceof BlockOutcome outcome) {
      records.onCommitted(outcome);
    }
  }

  /** Takes blocks of the current epoch with valid signatures, which a commit has just excluded. */
  public void onAbandoned(List<Block> blocks) {
    records.holdRecords(
        blocks.stream().flatMap(block -> block.listRecords().stream()).toList(), false);
  }

  /**
   * Returns a node's highest vote of each kind in the current epoch, verified. It signs each kind
   * in ascending order of views, so a journal that holds these holds all that this node has seen.
   */
  public List<SignedClaim> listHighestVotes(int signerIndex) {
    return List.copyOf(votes.listHighestVotes(signerIndex));
  }

  /** Returns other voters' records that this node first forwarded before {@code sentBeforeMs}. */
  public Stream<RangeRecord> streamOverdueRecords(long sentBeforeMs) {
    return records.streamOverdueRecords(sentBeforeMs);
  }

  /** Follows a peer's start, or the loss of its connection or of messages to it. */
  public void scheduleResend(String peerId) {
    forwarder.scheduleResend(peerId);
  }

  /** Without {@code isFollowingQuorum}, no retention period advances. */
  public void runMaintenance(boolean isFollowingQuorum) {
    if (isFollowingQuorum) {
      clock.addElapsedTime(Tuning.MAINTENANCE_INTERVAL_MS);
    }
    receiver.runMaintenance();
    embedded.runMaintenance();
    if (!getCurrent().context().isReplaying()) {
      forwarder.runMaintenance();
    }
    votes.runMaintenance(
        window -> window.extras.getDue().isEmpty() && forwarder.isFinished(window));
    records.runMaintenance();
    log.rotateIfDue(
        votes.getByteCount() + records.getByteCount(),
        () ->
            Streams.concat(
                laterEntries.stream(),
                outbox.streamEvidence().map(LogEntry.PendingEvidence::new),
                votes.takeCarriedEntries(),
                receiver.streamCarriedEntries(),
                forwarder.streamKeptVotes(),
                records.streamCarriedEntries()));
  }

  public void onStepEnded() {
    log.writeIfDue();
  }

  public void prepareShutdown() {
    log.writeEntries();
  }
}
