package coop.cirrane.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Sender;
import coop.cirrane.consensus.safety.SafetyFixture;
import coop.cirrane.core.codec.Digest;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlyMessagesTest {
  private final SafetyFixture fixture = new SafetyFixture();
  private final EarlyMessages earlyMessages = new EarlyMessages();

  @Test
  void limitsEachPeerInBytesAndInCount() {
    earlyMessages.add(
        new Sender("oversized", Digest.ZERO), createProposal(EarlyMessages.MAX_BYTES_PER_PEER));
    for (int index = 0; index < 40; index++) {
      earlyMessages.add(
          new Sender("large", Digest.ZERO), createProposal(EarlyMessages.MAX_BYTES_PER_PEER / 3));
      earlyMessages.add(new Sender("small", Digest.ZERO), createProposal(0));
    }

    Multiset<String> senders = drainSenders();
    assertEquals(0, senders.count("oversized"));
    assertEquals(2, senders.count("large"));
    assertEquals(32, senders.count("small"));
    assertEquals(0, drainSenders().size());
  }

  @Test
  void peersThatFillTheSharedSpaceLeaveEachOtherPeerItsReserve() {
    int overheadBytes = createProposal(1 << 19).encode().length - (1 << 19);
    Message filler = createProposal(EarlyMessages.MAX_BYTES_PER_PEER - overheadBytes);
    for (int index = 0; index < 20; index++) {
      earlyMessages.add(new Sender("faulty-" + index, Digest.ZERO), filler);
    }
    earlyMessages.add(new Sender("honest", Digest.ZERO), createProposal(1_000));

    Multiset<String> senders = drainSenders();
    assertEquals(1, senders.count("honest"));
    assertEquals(EarlyMessages.MAX_BYTES / EarlyMessages.MAX_BYTES_PER_PEER + 1, senders.size());
  }

  private Message createProposal(int byteCount) {
    return new Message.BlockProposal(
        1, fixture.signBlock(fixture.forgeBlock(0, -1, Digest.ZERO, byteCount)), List.of());
  }

  private Multiset<String> drainSenders() {
    Multiset<String> senders = HashMultiset.create();
    earlyMessages.drain((sender, _) -> senders.add(sender.nodeId()));
    return senders;
  }
}
