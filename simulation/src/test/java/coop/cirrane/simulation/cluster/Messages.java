package coop.cirrane.simulation.cluster;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.Vote;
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
      case Message.HeadAnnouncement announcement -> List.of(announcement.head().toCertificate());
      default -> message.certificates();
    };
  }
}
