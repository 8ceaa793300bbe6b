package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BarrierQuery;
import coop.cirrane.consensus.protocol.Message.ChainRequest;
import coop.cirrane.consensus.protocol.Message.ForwardedVotes;
import coop.cirrane.consensus.protocol.Message.RecoveryQuery;
import coop.cirrane.consensus.protocol.Message.Status;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Endless series of distinct messages, each of which a peer could hold or answer. */
public enum Flood {
  VOTES,
  RECORDS,
  RELAYED_RECORDS,
  ESCALATED_RECORDS,
  FORWARDED_VOTES,
  PROPOSALS,
  FENCES,
  CONSENTS,
  BLOCKS,
  BLOCK_ANNOUNCEMENTS,
  ANNOUNCEMENTS,
  QUERIES,
  NEXT_EPOCH;

  /** Requires that the adversary is in the current snapshot. */
  public Message createMessage(Adversary adversary) {
    NodeProcess process = adversary.process();
    Epoch epoch = adversary.getEpoch();
    long epochNumber = epoch.number();
    return switch (this) {
      case VOTES -> adversary.signVote(adversary.drawStatement());
      case RECORDS, RELAYED_RECORDS, ESCALATED_RECORDS, FENCES ->
          RecordForger.find(adversary)
              .map(this::createVoterMessage)
              .orElseGet(() -> CONSENTS.createMessage(adversary));
      case CONSENTS ->
          new Message.Consent(
              epochNumber, process.getKeys().bls().sign(adversary.drawDigest().toBytes()));
      case FORWARDED_VOTES ->
          new ForwardedVotes(
              epochNumber, List.of(SignedClaim.OfVote.fromCertificate(forgeVote(adversary))));
      case PROPOSALS ->
          new Message.InputSubmission(
              epochNumber, Inputs.ofProposals(List.of(process.createProposal("1", Duration.ZERO))));
      case BLOCKS -> {
        long view = adversary.findOwnView(adversary.drawStatement().view());
        yield adversary.signBlock(
            Block.create(
                List.<BodyPart>of(),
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

  private Message createVoterMessage(RecordForger forger) {
    Adversary adversary = forger.adversary();
    Epoch epoch = adversary.getEpoch();
    return switch (this) {
      case RELAYED_RECORDS ->
          new Message.Records(
              epoch.number(),
              adversary.drawBoolean(),
              List.of(
                  forger.signUnknownRecord(adversary.drawInt(epoch.snapshot().nextVoterNumber()))));
      case ESCALATED_RECORDS ->
          forger.createEscalation(forger.signUnknownRecord(forger.getVoterNumber()));
      case FENCES ->
          new Message.InputSubmission(epoch.number(), Inputs.ofFence(forger.signFence()));
      default -> forger.createMessage(forger.signUnknownRecord(forger.getVoterNumber()));
    };
  }

  /** Returns this node's vote in the name of a random node. */
  private static Certificate forgeVote(Adversary adversary) {
    int nodeCount = adversary.getEpoch().snapshot().nodeCount();
    Vote vote = adversary.signVote(adversary.drawStatement());
    return new Certificate(
        vote.statement(),
        NodeSet.of(nodeCount, IntStream.of(adversary.drawInt(nodeCount))),
        adversary.aggregate(List.of(vote.signature())));
  }
}
