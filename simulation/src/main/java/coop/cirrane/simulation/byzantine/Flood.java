package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BarrierQuery;
import coop.cirrane.consensus.protocol.Message.ChainRequest;
import coop.cirrane.consensus.protocol.Message.Claims;
import coop.cirrane.consensus.protocol.Message.RecoveryQuery;
import coop.cirrane.consensus.protocol.Message.Status;
import coop.cirrane.consensus.protocol.Message.Submission;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Endless series of distinct messages, each of which a peer could hold or answer. */
public enum Flood {
  VOTES,
  SHEETS,
  RELAYED_SHEETS,
  FORWARDED_CLAIMS,
  PROPOSALS,
  REJOINS,
  BLOCKS,
  BLOCK_ANNOUNCEMENTS,
  ANNOUNCEMENTS,
  QUERIES,
  NEXT_EPOCH;

  /** Requires that the adversary is in the current snapshot. */
  public Message createMessage(Adversary adversary) {
    return RecordForger.find(adversary)
        .flatMap(this::createInputMessage)
        .orElseGet(() -> createOtherMessage(adversary));
  }

  /** Returns the message of a series whose form is another from rules version 4 on. */
  private Optional<Message> createInputMessage(RecordForger forger) {
    Adversary adversary = forger.adversary();
    Epoch epoch = adversary.getEpoch();
    return Optional.ofNullable(
        switch (this) {
          case SHEETS -> forger.createMessage(forger.signUnknownRecord(forger.getVoterNumber()));
          case RELAYED_SHEETS ->
              new Message.Records(
                  epoch.number(),
                  adversary.drawBoolean(),
                  List.of(
                      forger.signUnknownRecord(
                          adversary.drawInt(epoch.snapshot().nextVoterNumber()))));
          case PROPOSALS ->
              new Message.InputSubmission(
                  epoch.number(),
                  Inputs.ofProposals(
                      List.of(adversary.process().createProposal("1", Duration.ZERO))));
          case REJOINS ->
              new Message.InputSubmission(epoch.number(), Inputs.ofFence(forger.signFence()));
          default -> null;
        });
  }

  private Message createOtherMessage(Adversary adversary) {
    NodeProcess process = adversary.process();
    Epoch epoch = adversary.getEpoch();
    long epochNumber = epoch.number();
    return switch (this) {
      case VOTES -> adversary.signVote(adversary.drawStatement());
      case SHEETS -> signUnknownSheet(adversary);
      case RELAYED_SHEETS ->
          new Message.Ballots(
              epochNumber,
              adversary.drawBoolean(),
              List.of(new SharedSet(forgeSet(adversary), List.of())));
      case FORWARDED_CLAIMS -> new Claims(epochNumber, List.of(), List.of(forgeSet(adversary)));
      case PROPOSALS ->
          new Submission(
              epochNumber,
              BlockBody.ofProposals(List.of(process.createProposal("1", Duration.ZERO))));
      case REJOINS -> {
        Digest nonce = adversary.drawRejoinNonce();
        Rejoin rejoin =
            new Rejoin(
                adversary.getIndex(),
                nonce,
                process.getKeys().ed25519().sign(Rejoin.toSignedBytes(epoch.id(), nonce)));
        yield new Submission(
            epochNumber,
            new BlockBody(0, List.of(), List.of(), List.of(), List.of(), List.of(rejoin)));
      }
      case BLOCKS -> {
        long view = adversary.findOwnView(adversary.drawStatement().view());
        yield adversary.signBlock(
            Block.create(
                BlockBody.EMPTY,
                bodyHash ->
                    adversary.createHeader(view, view - 1, adversary.drawDigest(), bodyHash)),
            List.of());
      }
      case BLOCK_ANNOUNCEMENTS ->
          new Message.BlockAnnouncement(
              epochNumber, adversary.drawStatement().view(), adversary.drawDigest(), List.of());
      case ANNOUNCEMENTS ->
          new Status(
              epochNumber,
              adversary.drawInt(Integer.MAX_VALUE),
              List.of(),
              Optional.of(
                  new Statement(
                      VoteKind.PROPOSE, adversary.drawStatement().view(), adversary.drawDigest())));
      case QUERIES ->
          switch (adversary.drawInt(4)) {
            case 0 -> new BarrierQuery(epochNumber, process.getRandom().nextLong());
            case 1 -> new RecoveryQuery(epochNumber, process.getRandom().nextLong(), false);
            case 2 -> new Message.CertificateRequest(epochNumber, adversary.drawInt(64));
            default -> new ChainRequest(epochNumber, adversary.drawInt(64), 1_024);
          };
      case NEXT_EPOCH -> {
        Vote vote = adversary.signVote(adversary.drawStatement());
        yield new Vote(epochNumber + 1 + adversary.drawInt(2), vote.statement(), vote.signature());
      }
    };
  }

  private static BallotSet forgeSet(Adversary adversary) {
    BallotSet own = signUnknownSheet(adversary).sets().getFirst().set();
    return new BallotSet(
        adversary.drawInt(adversary.getEpoch().snapshot().nodeCount()),
        own.leaves(),
        own.signature());
  }

  private static Message.Ballots signUnknownSheet(Adversary adversary) {
    return adversary.signSheet(
        adversary.getEpoch().id(),
        new Sheet(adversary.drawDigest(), ChoiceVector.create(1, _ -> Choice.YES)));
  }
}
