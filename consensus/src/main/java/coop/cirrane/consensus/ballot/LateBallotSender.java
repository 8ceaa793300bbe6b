package coop.cirrane.consensus.ballot;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.ExecutedBlock;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Records this node's choices on closed batches, one signed record at a time. */
final class LateBallotSender {
  private final EpochContext context;
  private final OwnBallots ballots;
  private final Map<Digest, DeferredChoice> choices;
  private @Nullable LateBallots record;
  private boolean isSigning;
  private long signedMs;
  private long sentWindow;
  private long resendMs;

  /** A refusal halves it, so that only the choice that causes the refusal is lost. */
  private int maxItemCount = LateBallots.MAX_ITEM_COUNT;

  LateBallotSender(EpochContext context, OwnBallots ballots) {
    this.context = context;
    this.ballots = ballots;
    choices = ballots.getLateChoices();
  }

  void signIfDue() {
    // Rules version 1 has no late records. It copies an open proposal, which is asked about again.
    if (isSigning || record != null || choices.isEmpty() || context.epoch.isVersion1()) {
      return;
    }
    List<DeferredChoice> items = new ArrayList<>();
    for (Iterator<DeferredChoice> due = choices.values().iterator();
        due.hasNext() && items.size() < maxItemCount; ) {
      DeferredChoice choice = due.next();
      if (isExpired(choice)) {
        due.remove();
      } else {
        items.add(choice);
      }
    }
    if (items.isEmpty()) {
      return;
    }
    int sequence = context.replica.getFinalizedState().getLateBallotSequence(context.selfIndex);
    isSigning = true;
    maxItemCount = LateBallots.MAX_ITEM_COUNT;
    var request = new SigningRequest.SignLateBallots(context.epoch.id(), sequence, items);
    context.sign(
        request,
        result -> {
          isSigning = false;
          record =
              new LateBallots(
                  context.selfIndex, sequence, request.items(), result.ed25519().orElseThrow());
          signedMs = context.getNowMs();
          resendMs = ReplicaContext.NEVER_MS;
          resendIfDue(context.getTargets());
        },
        () -> {
          isSigning = false;
          if (items.size() > 1) {
            maxItemCount = items.size() / 2;
          } else {
            choices.remove(items.getFirst().proposalId());
          }
          context.requestAdvance();
        });
  }

  void resendIfDue(LeaderTargets targets) {
    if (record == null) {
      return;
    }
    // An earlier process may have used the sequence number, and the member's quota may be spent.
    if (record.sequence()
            != context.replica.getFinalizedState().getLateBallotSequence(context.selfIndex)
        || record.items().stream().allMatch(item -> isExpired(choices.get(item.proposalId())))) {
      record = null;
      return;
    }
    if (context.getNowMs() >= resendMs) {
      sentWindow = -1;
    }
    if (sentWindow < targets.currentWindow()) {
      context.send(
          targets.streamLeadersAfter(sentWindow, context.schedule),
          new Message.LateVote(context.getEpochNumber(), record));
      sentWindow = targets.lastWindow();
      resendMs = context.getNowMs() + Tuning.MAX_RESEND_DELAY_MS;
    }
  }

  /** A record without dissent counts too, since no other one is signed before it is recorded. */
  Optional<LateBallots> findOverdueRecord(long signedBeforeMs) {
    return Optional.ofNullable(record).filter(_ -> signedMs < signedBeforeMs);
  }

  private boolean isExpired(@Nullable DeferredChoice choice) {
    return choice == null
        || choice.deadlineMs() < context.replica.getFinalizedState().timestampMs();
  }

  void onCommitted(ExecutedBlock executed) {
    if (executed.block().hasParts()) {
      return; // The upgrade holds no ballot.
    }
    for (LateBallots recorded : executed.block().getBody().lateBallots()) {
      if (recorded.signerIndex() == context.selfIndex) {
        recorded.items().forEach(item -> ballots.onLateChoiceRecorded(item.proposalId()));
        record = null;
      }
    }
  }
}
