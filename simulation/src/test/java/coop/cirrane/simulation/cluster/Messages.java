package coop.cirrane.simulation.cluster;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.Message;
import coop.cirrane.consensus.Message.BarrierReply;
import coop.cirrane.consensus.Message.BlockProposal;
import coop.cirrane.consensus.Message.Certificates;
import coop.cirrane.consensus.Message.RecoveryReply;
import coop.cirrane.consensus.Message.Status;
import coop.cirrane.consensus.Message.Vote;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import java.util.List;

/** Inspects messages for network filters. */
public final class Messages {
  private Messages() {}

  /** Returns the statement of a vote, or those of the certificates in {@code message}. */
  public static List<Statement> listStatements(Message message) {
    return message instanceof Vote vote
        ? List.of(vote.statement())
        : Lists.transform(listCertificates(message), Certificate::statement);
  }

  private static List<Certificate> listCertificates(Message message) {
    return switch (message) {
      case Certificates certificates -> certificates.certificates();
      case Status status -> status.certificates();
      case BlockProposal proposal -> proposal.certificates();
      case RecoveryReply reply -> reply.certificates();
      case BarrierReply reply -> reply.certificate().stream().toList();
      default -> List.of();
    };
  }
}
