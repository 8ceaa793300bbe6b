package coop.cirrane.client;

import java.net.URI;

/** An answer that no proof covers, and the node that gave it. */
public record Reported<T>(T answer, URI node) {}
