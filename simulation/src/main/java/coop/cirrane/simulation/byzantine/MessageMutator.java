package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Views;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Adds decodable mutations of real messages, and correctly signed votes and records about nothing.
 */
public final class MessageMutator implements Behavior {
  private static final long[] EXTREME_VALUES = {
    -2, -1, 0, 1, Views.MAX_VIEW, Integer.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE
  };

  /**
   * Changes a few bytes of the encoding of {@code value}; returns empty if the result is
   * undecodable.
   */
  public static <T> Optional<T> mutate(
      Adversary adversary, Encodable value, Function<ByteReader, T> read) {
    byte[] bytes = value.encode();
    int offset =
        adversary.drawInt(adversary.drawBoolean() ? Math.min(bytes.length, 128) : bytes.length);
    if (adversary.drawBoolean() && offset + Long.BYTES <= bytes.length) {
      int alignedOffset = adversary.drawBoolean() && offset > 8 ? (offset - 1) / 8 * 8 + 1 : offset;
      ByteBuffer.wrap(bytes)
          .putLong(alignedOffset, EXTREME_VALUES[adversary.drawInt(EXTREME_VALUES.length)]);
    } else {
      bytes[offset] ^= (byte) (1 << adversary.drawInt(8));
    }
    try {
      return Optional.of(ByteReader.decode(bytes, read));
    } catch (DecodingException _) {
      return Optional.empty();
    }
  }

  @Override
  public void receive(NodeProcess process, String peerId, Message message) {
    Adversary adversary = new Adversary(process);
    if (!process.getFaultyKeys().containsKey(peerId) && adversary.drawInt(4) == 0) {
      mutate(adversary, message, Message::read).ifPresent(adversary::sendToSubset);
    }
    Behavior.super.receive(process, peerId, message);
  }

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    Adversary adversary = new Adversary(process);
    if (adversary.drawInt(4) == 0) {
      mutate(adversary, message, Message::read)
          .ifPresent(mutation -> process.transmit(peerIds, mutation));
    } else if (message instanceof Vote && adversary.drawInt(4) == 0) {
      process.transmit(peerIds, adversary.signVote(adversary.drawStatement()));
    } else if (message instanceof Message.Records sent
        && !sent.records().isEmpty()
        && adversary.drawBoolean()) {
      RecordForger.find(adversary)
          .ifPresent(
              forger ->
                  process.transmit(
                      peerIds, signNearbyRecord(forger, sent.records().getFirst().record())));
    }
    process.transmit(peerIds, message);
  }

  /** Abstains on numbers around those of {@code genuine}, which its anchor need not have opened. */
  private static Message signNearbyRecord(RecordForger forger, RangeRecord genuine) {
    Adversary adversary = forger.adversary();
    Map<Long, Choice> choices = new HashMap<>();
    for (int count = adversary.drawInt(9); count >= 0; count--) {
      choices.put(
          Math.clamp(
              genuine.choices().lastNumber() + adversary.drawInt(9) - 4,
              0,
              RangeChoices.MAX_NUMBER),
          Choice.ABSTAIN);
    }
    Anchor anchor =
        adversary.drawBoolean()
            ? genuine.anchor()
            : new Anchor(genuine.anchor().height(), adversary.drawDigest());
    return forger.createMessage(forger.signRecord(anchor, RangeChoices.of(choices)));
  }
}
