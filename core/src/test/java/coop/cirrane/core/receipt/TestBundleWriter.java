package coop.cirrane.core.receipt;

import coop.cirrane.core.block.Head;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;

/** Writes all of a list of receipts for a reader that reports one known epoch. */
public final class TestBundleWriter {
  private final BundleWriter writer;
  private final long knownEpoch;

  public TestBundleWriter(ChainSource source, long knownEpoch) {
    writer = new BundleWriter(source, UnaryOperator.identity());
    this.knownEpoch = knownEpoch;
  }

  public List<byte[]> writeBundles(Head head, List<RecordSelection> selections) {
    List<byte[]> bundles = new ArrayList<>();
    for (Iterator<RecordSelection> rest = selections.iterator(); rest.hasNext(); ) {
      bundles.add(writer.writeBundle(head, knownEpoch, rest));
    }
    return bundles;
  }
}
