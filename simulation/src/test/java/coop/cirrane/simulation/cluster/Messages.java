package coop.cirrane.simulation.cluster;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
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

  /** Returns the records that {@code message} submits or escalates. */
  public static List<RangeRecord> listRecords(Message message) {
    return switch (message) {
      case Message.Records sent -> Lists.transform(sent.records(), SubmittedRecord::record);
      case Message.InputEscalation escalation -> escalation.input().records();
      default -> List.of();
    };
  }

  /** Returns the proposals that {@code message} submits or escalates. */
  public static List<SignedProposal> listProposals(Message message) {
    return switch (message) {
      case Message.InputSubmission submission -> submission.inputs().proposals();
      case Message.InputEscalation escalation -> escalation.input().proposals();
      default -> List.of();
    };
  }

  private static List<Certificate> listCertificates(Message message) {
    return switch (message) {
      case Message.HeadAnnouncement announcement -> List.of(announcement.head().toCertificate());
      default -> message.certificates();
    };
  }
}
