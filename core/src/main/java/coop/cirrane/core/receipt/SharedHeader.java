package coop.cirrane.core.receipt;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.range.Anchor;

/** A header that the bundles of a connection share, so that it is hashed once. */
record SharedHeader(BlockHeader header, Anchor anchor) {
  SharedHeader(BlockHeader header) {
    this(header, new Anchor(header.height(), header.computeHash()));
  }
}
