package coop.cirrane.node.transport;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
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
    Map.of(
            "sent.bytes", sentByteCount,
            "received.bytes", receivedByteCount,
            "sent.frames", sentFrameCount,
            "received.frames", receivedFrameCount,
            "dropped.frames", outboundTotals.droppedFrameCount,
            "invalid.inputs", invalidInputCount,
            "handshakes", handshakeCount)
        .forEach(
            (name, count) ->
                FunctionCounter.builder("cirrane.peer." + name, count, LongAdder::sum)
                    .register(registry));
    FunctionCounter.builder("cirrane.peer.duplicate.reports", duplicateReportCount, LongAdder::sum)
        .description("Reports from peers that two running processes use this node's keys")
        .register(registry);
    Gauge.builder("cirrane.peer.queued.bytes", () -> outboundTotals.byteCount).register(registry);
    Gauge.builder("cirrane.peer.connected.nodes", peers.connectedCount::get).register(registry);
    Gauge.builder("cirrane.peer.connected.weight", peers.connectedWeight::get).register(registry);
  }
}
