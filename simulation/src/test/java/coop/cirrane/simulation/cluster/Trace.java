package coop.cirrane.simulation.cluster;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BarrierReply;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.consensus.protocol.Message.Certificates;
import coop.cirrane.consensus.protocol.Message.ChainResponse;
import coop.cirrane.consensus.protocol.Message.RecoveryReply;
import coop.cirrane.consensus.protocol.Message.Status;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningRequest.SignVote;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A readable log of one run, with hashes abbreviated. It formats nothing unless it has a sink. */
public final class Trace {
  private static final Pattern LONG_HEX = Pattern.compile("([0-9a-f]{6})[0-9a-f]{58,}");

  private final EventQueue events;
  private final Optional<Consumer<String>> sink;

  Trace(EventQueue events, Optional<Consumer<String>> sink) {
    this.events = events;
    this.sink = sink;
  }

  public void log(Object source, Supplier<String> description) {
    if (sink.isPresent()) {
      String text = LONG_HEX.matcher(description.get()).replaceAll("$1");
      sink.get()
          .accept(
              String.format(Locale.ROOT, "%10.3f %s %s", events.getTimeUs() / 1e3, source, text));
    }
  }

  static String describe(Message message) {
    String details =
        switch (message) {
          case BlockProposal proposal ->
              describe(proposal.block().block()) + describe(proposal.certificates());
          case Vote vote -> describe(vote.statement());
          case Certificates certificates -> describe(certificates.certificates());

          case Status status ->
              "height "
                  + status.finalizedHeight()
                  + describe(status.certificates())
                  + status.proposal().map(proposal -> " " + describe(proposal)).orElse("");
          case ChainResponse response ->
              response
                  .segment()
                  .map(
                      segment ->
                          segment.blocks().size()
                              + " blocks from height "
                              + segment.blocks().getFirst().header().height())
                  .orElse("empty");
          case Message.HeadAnnouncement announcement ->
              describe(announcement.head().toCertificate().statement());
          case BarrierReply reply -> describe(reply.certificate().stream().toList());
          case RecoveryReply reply ->
              "isReady "
                  + reply.isReady()
                  + describe(reply.certificates())
                  + ", "
                  + reply.claims().size()
                  + " claims";
          default -> message.toString().substring(message.getClass().getSimpleName().length());
        };
    return message.getClass().getSimpleName() + " e" + message.epoch() + " " + details;
  }

  static String describe(SigningRequest request) {
    return switch (request) {
      case SignVote vote -> "e" + vote.epochId().epoch() + " " + describe(vote.statement());

      case SigningRequest.SignStreamKey _ -> "stream key";

      default -> request.toString();
    };
  }

  static String describe(Block block) {
    BlockHeader header = block.header();
    return "%s[e%d view %d parent %d height %d batch %d entries %d%s]"
        .formatted(
            block.hash(),
            header.epoch(),
            header.view(),
            header.parentView(),
            header.height(),
            header.batchSize(),
            header.ledgerSize(),
            header.isTail() ? " tail" : header.closesEpoch() ? " boundary" : "");
  }

  private static String describe(Statement statement) {
    return statement.kind()
        + "("
        + statement.view()
        + (statement.blockHash().isZero() ? "" : " " + statement.blockHash())
        + ")";
  }

  private static String describe(List<Certificate> certificates) {
    return certificates.stream()
        .map(certificate -> " " + describe(certificate.statement()))
        .collect(Collectors.joining());
  }
}
