package coop.cirrane.node.storage;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.core.receipt.RecordedBlock;
import coop.cirrane.ledger.archive.ArchivedBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the proofs of rules version 4 need of one block. Thread-safe. */
final class DecodedBlock {
  private final BlockHeader header;
  private final List<SignedProposal> proposals;
  private final List<RangeRecord> records;
  private final Supplier<MerkleTree> batchTree;
  private final int estimatedByteCount;
  private @Nullable RecordedBlock recorded;

  DecodedBlock(ArchivedBlock archived) {
    header = archived.header();
    List<SignedProposal> batch = new ArrayList<>(archived.carriedProposals());
    batch.addAll(archived.block().listProposals());
    proposals = batch;
    records = archived.listRecords();
    batchTree = Suppliers.memoize(() -> new MerkleTree(Lists.transform(batch, SignedProposal::id)));
    long byteCount = 1_000L + archived.block().getBodyByteCount() + 400L * batch.size();
    for (RangeRecord record : records) {
      // A word takes 12 bytes in its record and 12 in the index, and a signer takes 4.
      byteCount += 300 + 24L * record.choices().wordCount();
      if (record.attestation() instanceof VoterAttestation.Aggregate aggregate) {
        byteCount += 4L * aggregate.signers().size();
      }
    }
    estimatedByteCount = Ints.saturatedCast(byteCount);
  }

  BlockHeader getHeader() {
    return header;
  }

  SignedProposal getProposal(int position) {
    return proposals.get(position);
  }

  List<RangeRecord> getRecords() {
    return records;
  }

  MerkleTree getBatchTree() {
    return batchTree.get();
  }

  int getEstimatedByteCount() {
    return estimatedByteCount;
  }

  synchronized RecordedBlock getRecordedBlock(LongFunction<Snapshot> getSnapshot) {
    if (recorded == null) {
      recorded = new RecordedBlock(header, getSnapshot.apply(header.epoch()), records);
    }
    return recorded;
  }
}
