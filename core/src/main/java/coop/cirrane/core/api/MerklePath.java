package coop.cirrane.core.api;

import coop.cirrane.core.codec.Digest;
import java.util.List;

/** An inclusion proof or a consistency proof of RFC 9162. */
public record MerklePath(List<Digest> path) {}
