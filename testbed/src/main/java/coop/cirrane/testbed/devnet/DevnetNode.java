package coop.cirrane.testbed.devnet;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * One element of {@code nodes.json}.
 *
 * @param dataDirectory absent in a layout for several hosts, each of which chooses it at start
 */
public record DevnetNode(
    String nodeId,
    String memberId,
    int weight,
    String region,
    String host,
    URI apiUrl,
    @Nullable String dataDirectory) {}
