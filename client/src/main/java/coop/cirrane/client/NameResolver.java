package coop.cirrane.client;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.netty.resolver.AbstractAddressResolver;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Looks up names off the I/O threads, since a lookup can block for many seconds. A name can have
 * several addresses, so a failed connection moves its host and port to the next one. Thread-safe.
 */
final class NameResolver extends AddressResolverGroup<InetSocketAddress> {
  private final Map<String, CompletableFuture<List<InetAddress>>> lookupsByHost =
      new ConcurrentHashMap<>();
  private final Map<HostAndPort, Integer> failureCountsByEndpoint = new ConcurrentHashMap<>();
  private final Lookup lookup;

  @FunctionalInterface
  interface Lookup {
    InetAddress[] findAddresses(String host) throws UnknownHostException;
  }

  NameResolver(Lookup lookup) {
    this.lookup = lookup;
  }

  int getFailureCount(HostAndPort endpoint) {
    return failureCountsByEndpoint.getOrDefault(endpoint, 0);
  }

  /**
   * {@code earlierCount} is the count at the start of the attempt, so concurrent attempts count
   * once.
   */
  void recordFailure(HostAndPort endpoint, int earlierCount) {
    failureCountsByEndpoint.merge(endpoint, earlierCount + 1, Math::max);
  }

  /** Concurrent calls share one lookup. */
  CompletableFuture<InetAddress> resolveHost(HostAndPort endpoint) {
    String host = endpoint.getHost();
    if (InetAddresses.isInetAddress(host)) {
      return CompletableFuture.completedFuture(InetAddresses.forString(host));
    }
    int failureCount = getFailureCount(endpoint);
    return lookupsByHost
        .compute(
            host, (_, running) -> running == null || running.isDone() ? startLookup(host) : running)
        .thenApply(addresses -> addresses.get(Math.floorMod(failureCount, addresses.size())));
  }

  private CompletableFuture<List<InetAddress>> startLookup(String host) {
    CompletableFuture<List<InetAddress>> result = new CompletableFuture<>();
    Thread.ofPlatform()
        .name("cirrane-resolver")
        .daemon()
        .start(
            () -> {
              try {
                result.complete(List.of(lookup.findAddresses(host)));
              } catch (UnknownHostException | RuntimeException e) {
                result.completeExceptionally(e);
              }
            });
    return result;
  }

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
    return new AbstractAddressResolver<>(executor, InetSocketAddress.class) {
      @Override
      protected boolean doIsResolved(InetSocketAddress address) {
        return !address.isUnresolved();
      }

      @Override
      protected void doResolve(InetSocketAddress address, Promise<InetSocketAddress> promise) {
        resolveHost(HostAndPort.fromParts(address.getHostString(), address.getPort()))
            .thenAccept(host -> promise.trySuccess(new InetSocketAddress(host, address.getPort())))
            .exceptionally(
                failure -> {
                  promise.tryFailure(failure);
                  return null;
                });
      }

      @Override
      protected void doResolveAll(
          InetSocketAddress address, Promise<List<InetSocketAddress>> promise) {
        promise.setFailure(new UnsupportedOperationException("a connection uses one address"));
      }
    };
  }
}
