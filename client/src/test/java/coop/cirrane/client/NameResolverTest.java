package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NameResolverTest {
  @Test
  void returnsBeforeTheLookupEndsAndMovesToTheNextAddressAfterAFailure() {
    InetAddress[] addresses = {InetAddress.ofLiteral("::1"), InetAddress.ofLiteral("127.0.0.1")};
    CompletableFuture<InetAddress[]> answer = new CompletableFuture<>();
    try (NameResolver resolver = new NameResolver(_ -> answer.join())) {
      CompletableFuture<InetAddress> first = resolver.resolveHost("node.test");
      assertFalse(first.isDone());
      assertEquals(addresses[0], resolver.resolveHost("[::1]").getNow(null));
      answer.complete(addresses);
      assertEquals(addresses[0], first.join());
      assertEquals(addresses[0], resolver.resolveHost("node.test").join());
      resolver.recordFailure("node.test");
      assertEquals(addresses[1], resolver.resolveHost("node.test").join());
    }
  }
}
