package coop.cirrane.simulation.command;

import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Counts the bytes of the block records that node 0 would store, beyond the signed proposals. */
final class StorageReport {
  private boolean isCounting = true;
  private long singleRecordCount;

  private long aggregateCount;
  private long blockCount;
  private long decisionCount;
  private long byteCountWithHeads;
  private long byteCountWithoutHeads;

  StorageReport(SimulatedCluster cluster) {
    cluster.addCommitListener(
        (node, block, head) -> {
          if (node.getIndex() == 0 && isCounting) {
            countBlock(block, head);
          }
        });
  }

  private void countBlock(ExecutedBlock block, Optional<Head> head) {
    int proposalByteCount =
        block.block().listProposals().stream().mapToInt(proposal -> proposal.encode().length).sum();
    blockCount++;
    for (BodyPart part : block.block().getParts()) {
      if (part instanceof BodyPart.Records(List<RangeRecord> records)) {
        long singleCount =
            records.stream()
                .filter(each -> each.attestation() instanceof VoterAttestation.Single)
                .count();
        singleRecordCount += singleCount;
        aggregateCount += records.size() - singleCount;
      }
    }

    decisionCount += block.decisions().size();
    byteCountWithHeads += createArchived(block, head).encode().length - proposalByteCount;
    byteCountWithoutHeads +=
        createArchived(block, head.filter(_ -> block.block().header().closesEpoch()))
                .encode()
                .length
            - proposalByteCount;
  }

  private static ArchivedBlock createArchived(ExecutedBlock block, Optional<Head> head) {
    return new ArchivedBlock(
        block.block(), head, block.entries(), List.of(), block.snapshotChanges());
  }

  void stopCounting() {
    isCounting = false;
  }

  void printTotals() {
    System.out.printf(
        Locale.ROOT,
        "per_block single_records %.1f aggregates %.1f%n",
        (double) singleRecordCount / blockCount,
        (double) aggregateCount / blockCount);
    System.out.printf(
        Locale.ROOT,
        "blocks_per_decision %.3f%nrecord_bytes_per_decision with_heads %.0f without_heads %.0f%n",
        (double) blockCount / decisionCount,
        (double) byteCountWithHeads / decisionCount,
        (double) byteCountWithoutHeads / decisionCount);
  }
}
