package coop.cirrane.node.transport;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.LongAdder;

/** The counters of a transport. Thread-safe. */
final class TransportMetrics {
  final LongAdder sentByteCount = new LongAdder();
  final LongAdder receivedByteCount = new LongAdder();
  final LongAdder sentFrameCount = new LongAdder();
  final LongAdder receivedFrameCount = new LongAdder();
  final LongAdder invalidInputCount = new LongAdder();
  final LongAdder handshakeCount = new LongAdder();
  final LongAdder duplicateReportCount = new LongAdder();

  void register(MeterRegistry registry, OutboundQueue.Totals outboundTotals, PeerTable peers) {
    addCounter(registry, "sent.bytes", "Frame bytes sent, without TLS overhead", sentByteCount);
    addCounter(
        registry,
        "received.bytes",
        "Frame bytes received, without TLS overhead",
        receivedByteCount);
    addCounter(registry, "sent.frames", "Frames queued for peers", sentFrameCount);
    addCounter(registry, "received.frames", "Frames delivered from peers", receivedFrameCount);
    addCounter(
        registry,
        "dropped.frames",
        "Frames dropped for slow or absent peers",
        outboundTotals.droppedFrameCount);
    addCounter(registry, "invalid.inputs", "Refused keys, hellos and frames", invalidInputCount);
    addCounter(registry, "handshakes", "Connections established", handshakeCount);
    addCounter(
        registry,
        "duplicate.reports",
        "Reports from peers that two running processes use this node's keys",
        duplicateReportCount);
    Gauge.builder("cirrane.peer.queued.bytes", () -> outboundTotals.byteCount)
        .description("Bytes in the outbound queues")
        .register(registry);
    Gauge.builder("cirrane.peer.connected.nodes", peers.connectedCount::get)
        .description("Other nodes with an open connection")
        .register(registry);
    Gauge.builder("cirrane.peer.connected.weight", peers.connectedWeight::get)
        .description("The weight of the other nodes with an open connection")
        .register(registry);
  }

  private static void addCounter(
      MeterRegistry registry, String name, String description, LongAdder count) {
    FunctionCounter.builder("cirrane.peer." + name, count, LongAdder::sum)
        .description(description)
        .register(registry);
  }
}
