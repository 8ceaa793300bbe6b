package coop.cirrane.consensus;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coop.cirrane.consensus.collect.PeerByteQuota;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Sender;
import coop.cirrane.core.codec.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Holds messages of the next epoch, which a faster node can send just before this node enters it.
 */
final class EarlyMessages {
  /** Covers the parts of a large first block, which can all come from one relay. */
  private static final int MAX_COUNT_PER_PEER = 32;

  /** Each peer may hold this much, whatever the others hold. It covers votes and small blocks. */
  static final int RESERVED_BYTES_PER_PEER = 4 << 10;

  /** A larger block is fetched in its epoch. */
  static final int MAX_BYTES_PER_PEER = 1 << 20;

  static final int MAX_BYTES = 8 << 20;

  /** Encoded, since a decoded message can be many times larger. */
  private record Held(Sender sender, byte[] encoded) {}

  private final List<Held> messages = new ArrayList<>();
  private final Multiset<String> countsByPeer = HashMultiset.create();
  private final PeerByteQuota quota =
      new PeerByteQuota(RESERVED_BYTES_PER_PEER, MAX_BYTES_PER_PEER, MAX_BYTES);

  /** Requires a peer of the current snapshot, which bounds the number of peers. */
  void add(Sender sender, Message message) {
    String peerId = sender.nodeId();
    if (countsByPeer.count(peerId) == MAX_COUNT_PER_PEER) {
      return;
    }
    countsByPeer.add(peerId);
    byte[] encoded = message.encode();
    if (quota.tryAcquire(peerId, encoded.length)) {
      messages.add(new Held(sender, encoded));
    }
  }

  void drain(BiConsumer<Sender, Message> deliver) {
    List<Held> drained = List.copyOf(messages);
    messages.clear();
    countsByPeer.clear();
    quota.releaseAll();
    drained.forEach(
        held -> deliver.accept(held.sender(), ByteReader.decode(held.encoded(), Message::read)));
  }
}
