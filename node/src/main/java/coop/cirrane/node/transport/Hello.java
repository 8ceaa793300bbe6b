package coop.cirrane.node.transport;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Release;

/**
 * The first frame of each side of a connection. Rolling upgrades need its layout to stay as it is.
 *
 * @param incarnation a random number that changes when the sender restarts
 * @param isBootstrap whether the dialer uses this connection only to fetch the chain
 */
record Hello(Digest ledgerId, long incarnation, boolean isBootstrap, Release release)
    implements Encodable {
  static Hello read(ByteReader reader) {
    return new Hello(
        Digest.read(reader), reader.readLong(), reader.readBoolean(), Release.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(ledgerId).writeLong(incarnation).writeBoolean(isBootstrap).write(release);
  }
}
