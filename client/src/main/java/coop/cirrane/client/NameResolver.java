package coop.cirrane.client;

import com.google.common.net.InetAddresses;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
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
 * several addresses, so each failed connection moves it to its next one. Thread-safe.
 */
final class NameResolver extends AddressResolverGroup<InetSocketAddress> {
  private final Map<String, CompletableFuture<List<InetAddress>>> lookupsByHost =
      new ConcurrentHashMap<>();
  private final Map<String, Integer> failureCountsByHost = new ConcurrentHashMap<>();
  private final Lookup lookup;

  @FunctionalInterface
  interface Lookup {
    InetAddress[] findAddresses(String host) throws UnknownHostException;
  }

  NameResolver(Lookup lookup) {
    this.lookup = lookup;
  }

  void recordFailure(String host) {
    failureCountsByHost.merge(host, 1, Integer::sum);
  }

  /** Concurrent calls share one lookup. */
  CompletableFuture<InetAddress> resolveHost(String host) {
    if (InetAddresses.isUriInetAddress(host)) {
      return CompletableFuture.completedFuture(InetAddresses.forUriString(host));
    }
    return lookupsByHost
        .compute(
            host, (_, running) -> running == null || running.isDone() ? startLookup(host) : running)
        .thenApply(
            addresses ->
                addresses.get(
                    Math.floorMod(failureCountsByHost.getOrDefault(host, 0), addresses.size())));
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
    return new InetNameResolver(executor) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> promise) {
        resolveHost(host)
            .thenAccept(promise::trySuccess)
            .exceptionally(
                failure -> {
                  promise.tryFailure(failure);
                  return null;
                });
      }

      @Override
      protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        promise.setFailure(new UnsupportedOperationException("a connection uses one address"));
      }
    }.asAddressResolver();
  }
}
