package coop.cirrane.simulation.byzantine;

import com.google.common.collect.Maps;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.ledger.voter.Voter;
import coop.cirrane.simulation.cluster.Keys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/** The range records and fences that a faulty process can sign, bypassing its signer. */
public record RecordForger(Adversary adversary, EngineState state) {
  /** Returns empty before rules version 4, and after the node's removal. */
  public static Optional<RecordForger> find(Adversary adversary) {
    return adversary.process().getLedger().getFinalizedState() instanceof EngineState state
            && adversary.getIndex() >= 0
        ? Optional.of(new RecordForger(adversary, state))
        : Optional.empty();
  }

  private Digest getLedgerId() {
    return state.epoch().genesis().ledgerId();
  }

  public int getVoterNumber() {
    return state.epoch().snapshot().getVoterNumber(adversary.getIndex());
  }

  public List<PageView> listOpenPages() {
    return state.listOpenPages(0, 16);
  }

  /** Returns this node's own records in {@code message}. */
  public List<RangeRecord> listOwnRecords(Message message) {
    return message instanceof Message.Records sent
        ? sent.records().stream()
            .filter(submitted -> submitted.getVoterNumber() == getVoterNumber())
            .map(SubmittedRecord::record)
            .toList()
        : List.of();
  }

  public SubmittedRecord signRecord(Anchor anchor, RangeChoices choices) {
    return signRecord(anchor, choices, getVoterNumber(), adversary.process().getKeys());
  }

  public SubmittedRecord signRecord(
      Anchor anchor, RangeChoices choices, int voterNumber, Keys keys) {
    return signRecord(getLedgerId(), anchor, choices, voterNumber, keys);
  }

  public static SubmittedRecord signRecord(
      Digest ledgerId, Anchor anchor, RangeChoices choices, int voterNumber, Keys keys) {
    return new SubmittedRecord(
        RangeRecord.sign(ledgerId, anchor, choices, voterNumber, keys.ed25519()),
        Optional.of(keys.bls().sign(RangeRecord.toSignedBytes(ledgerId, anchor, choices))));
  }

  /** Returns the later of the page's opening and this node's fence. */
  public Anchor findAnchor(PageView page) {
    Voter voter = state.voters().getVoter(adversary.getIndex());
    long height = page.batch().openingHeader().height();
    return voter.hasSignedFence() && voter.fenceHeight() > height
        ? voter.getFenceAnchor()
        : new Anchor(height, page.batch().openingHash());
  }

  /** Requires that {@code getChoice} returns a ballot for some position. */
  public static RangeChoices createChoices(PageView page, IntFunction<Choice> getChoice) {
    Map<Long, Choice> choices = new HashMap<>();
    for (int position = 0; position < page.layout().size(); position++) {
      choices.put(page.layout().firstNumber() + position, getChoice.apply(position));
    }
    return RangeChoices.of(choices);
  }

  /** Returns a record that contradicts every ballot of {@code record}. */
  public SubmittedRecord signOpposite(RangeRecord record) {
    return signRecord(
        record.anchor(),
        RangeChoices.of(
            Maps.transformValues(
                record.choices().toMap(), choice -> choice == Choice.NO ? Choice.YES : Choice.NO)));
  }

  /** Returns a record whose anchor is on no branch, below or above the finalized block. */
  public SubmittedRecord signUnknownRecord(int voterNumber) {
    return signRecord(
        new Anchor(1 + adversary.drawInt((int) state.height() + 50), adversary.drawDigest()),
        RangeChoices.of(Map.of((long) adversary.drawInt((int) state.nextNumber() + 9), Choice.YES)),
        voterNumber,
        adversary.process().getKeys());
  }

  /** Returns the same ballots and BLS signature under an invalid Ed25519 signature. */
  public static SubmittedRecord invalidateSignature(Adversary adversary, SubmittedRecord valid) {
    return new SubmittedRecord(
        new RangeRecord(
            valid.record().anchor(),
            valid.record().choices(),
            new VoterAttestation.Single(
                valid.getVoterNumber(), adversary.process().getKeys().ed25519().sign(new byte[1]))),
        valid.blsSignature());
  }

  public Fence signFence() {
    return Fence.sign(
        getLedgerId(),
        getVoterNumber(),
        state.voters().getVoter(adversary.getIndex()).nonce(),
        adversary.drawDigest(),
        adversary.process().getKeys().ed25519());
  }

  public Message.Records createMessage(SubmittedRecord... records) {
    return new Message.Records(state.epoch().number(), false, List.of(records));
  }

  public Message.InputEscalation createEscalation(SubmittedRecord submitted) {
    return new Message.InputEscalation(state.epoch().number(), Inputs.ofRecord(submitted.record()));
  }

  /** Returns {@code message} with each record replaced. */
  public static Message.Records replaceRecords(
      Message.Records message, UnaryOperator<SubmittedRecord> replace) {
    return new Message.Records(
        message.epoch(), message.isForRelay(), message.records().stream().map(replace).toList());
  }
}
