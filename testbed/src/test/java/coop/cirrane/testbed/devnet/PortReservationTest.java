package coop.cirrane.testbed.devnet;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortReservationTest {
  @Test
  void reservedPortAcceptsAListenerButNoClientSocket() throws IOException {
    try (PortReservation reservation = PortReservation.reserveEphemeral(1);
        Socket client = new Socket();
        ServerSocket listener = new ServerSocket()) {
      var address = new InetSocketAddress(Host.LOOPBACK, reservation.getPort(0));
      assertThrows(BindException.class, () -> client.bind(address));
      listener.bind(address);
      String message =
          assertThrows(
                  IllegalArgumentException.class,
                  () -> PortReservation.reserveRange(new PortRange(address.getPort()), 1))
              .getMessage();
      assertTrue(message.contains("port " + address.getPort()), message);
    }
  }

  @Test
  void defaultRangesOmitThePortsOfTheTutorialAndTheFixtures() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int portCount : new int[] {8, 1_200, 4_096}) {
      for (int count = 0; count < 10_000; count++) {
        int basePort = PortReservation.drawBasePort(random, portCount);
        for (int port : new int[] {7_401, 7_424, 12_770, 12_787, 15_731, 15_738}) {
          assertTrue(port < basePort || port >= basePort + portCount, "basePort=" + basePort);
        }
      }
    }
  }

  /** If nothing held these ranges, two would overlap with a probability above 99%. */
  @Test
  void rangesOfNetworksThatHaveNotStartedAreDisjoint() throws IOException {
    int networkCount = 100;
    Set<Integer> ports = new HashSet<>();
    try (Resources reservations = new Resources()) {
      for (int index = 0; index < networkCount; index++) {
        PortReservation reservation = reservations.add(PortReservation.reserveFreeRange(4));
        IntStream.range(0, 8).map(reservation::getPort).forEach(ports::add);
      }
    }
    assertEquals(networkCount * 8, ports.size());
  }
}
