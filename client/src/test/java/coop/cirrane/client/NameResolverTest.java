package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.google.common.net.HostAndPort;
import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NameResolverTest {
  @Test
  void returnsBeforeTheLookupEndsAndMovesToTheNextAddressAfterAFailure() {
    InetAddress[] addresses = {InetAddress.ofLiteral("::1"), InetAddress.ofLiteral("127.0.0.1")};
    CompletableFuture<InetAddress[]> answer = new CompletableFuture<>();
    HostAndPort endpoint = HostAndPort.fromParts("node.test", 1);
    try (NameResolver resolver = new NameResolver(_ -> answer.join())) {
      CompletableFuture<InetAddress> first = resolver.resolveHost(endpoint);
      assertFalse(first.isDone());
      assertEquals(
          addresses[0], resolver.resolveHost(HostAndPort.fromParts("[::1]", 1)).getNow(null));
      answer.complete(addresses);
      assertEquals(addresses[0], first.join());
      assertEquals(addresses[0], resolver.resolveHost(endpoint).join());
      resolver.recordFailure(endpoint, 0);
      resolver.recordFailure(endpoint, 0);
      assertEquals(
          addresses[0], resolver.resolveHost(HostAndPort.fromParts("node.test", 2)).join());
      assertEquals(addresses[1], resolver.resolveHost(endpoint).join());
    }
  }
}
