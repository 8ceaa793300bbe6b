package coop.cirrane.consensus;

import coop.cirrane.consensus.protocol.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Holds messages of the next epoch, which a faster node can send just before this node enters it.
 */
final class EarlyMessages {
  private static final int MAX_COUNT_PER_PEER = 8;
  private static final long MAX_BYTES = 8 << 20;

  private record Held(String peerId, Message message) {}

  private final List<Held> messages = new ArrayList<>();
  private final Map<String, Integer> countsByPeer = new HashMap<>();
  private long byteCount;

  void add(String peerId, Message message) {
    if (byteCount < MAX_BYTES
        && countsByPeer.merge(peerId, 1, Integer::sum) <= MAX_COUNT_PER_PEER) {
      byteCount += message.encode().length;
      messages.add(new Held(peerId, message));
    }
  }

  void drain(BiConsumer<String, Message> deliver) {
    List<Held> drained = List.copyOf(messages);
    messages.clear();
    countsByPeer.clear();
    byteCount = 0;
    drained.forEach(held -> deliver.accept(held.peerId(), held.message()));
  }
}
