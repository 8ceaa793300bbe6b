package coop.cirrane.simulation.cluster;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningJournal;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.ledger.InMemoryLedgerStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A node's signing journal, stored blocks and ledger store. It outlives the node's processes. */
public final class SimulatedDisk implements SigningJournal {

  private List<JournalRecord> journalRecords = new ArrayList<>();
  private final Map<Digest, SignedBlock> blocks = new LinkedHashMap<>();
  private InMemoryLedgerStore store = new InMemoryLedgerStore();
  private final List<byte[]> signatureChunks = new ArrayList<>();
  private int previousChunkCount;
  private long lastDamagedHeight;
  private History history = History.COMPLETE;
  private long signatureWriteCount;
  private long blockReadCount;
  private SimulatedBallotJournal ballotJournal = new SimulatedBallotJournal();
  private int syncedRecordCount;
  private long writeCount;

  /** Returns the disk of a key that has never signed. The constructor yields a wiped disk. */
  static SimulatedDisk createInitialized() {
    SimulatedDisk disk = new SimulatedDisk();
    disk.replace(JournalRecord.NEW_JOURNAL);
    return disk;
  }

  /** Returns an image of this disk, as a volume snapshot would. */
  public SimulatedDisk copy() {
    SimulatedDisk image = new SimulatedDisk();
    image.replace(journalRecords);
    image.blocks.putAll(blocks);
    image.store = store.copy();
    image.ballotJournal = ballotJournal.copy();
    return image;
  }

  public long getWriteCount() {
    return writeCount + ballotJournal.getWriteCount();
  }

  SimulatedBallotJournal getBallotJournal() {
    return ballotJournal;
  }

  void setBallotJournal(SimulatedBallotJournal ballotJournal) {
    this.ballotJournal = ballotJournal;
  }

  public boolean hasBlock(Digest blockHash) {
    return blocks.containsKey(blockHash);
  }

  /** Makes the blocks up to {@code height} unavailable to comparisons, as before a repair. */
  public void setLastDamagedHeight(long height) {
    lastDamagedHeight = height;
  }

  boolean isBlockDamaged(long height) {
    return height <= lastDamagedHeight;
  }

  public long countStoredInputs() {
    return blocks.values().stream().mapToLong(each -> countInputs(each.block())).sum();
  }

  private static long countInputs(Block block) {
    return block.getParts().stream().mapToLong(part -> part.inputs().size()).sum();
  }

  public int getStoredBlockCount() {
    return blocks.size();
  }

  @Override
  public List<JournalRecord> load() {
    return journalRecords.stream()
        .map(record -> ByteReader.decode(record.encode(), JournalRecord::read))
        .toList();
  }

  @Override
  public void append(List<JournalRecord> records) {
    checkState(!journalRecords.isEmpty(), "append to a missing journal");
    writeCount++;
    journalRecords.addAll(records);
    syncJournal();
  }

  @Override
  public void replace(List<JournalRecord> records) {
    writeCount++;
    journalRecords = new ArrayList<>(records);
    syncedRecordCount = records.size();
  }

  private void syncJournal() {
    syncedRecordCount = journalRecords.size();
  }

  List<SignedBlock> loadBlocks() {
    return List.copyOf(blocks.values());
  }

  void storeBlock(SignedBlock block) {
    writeCount++;
    blocks.put(block.block().hash(), block);
  }

  void pruneBlocks(EpochView floor) {
    blocks.values().removeIf(block -> block.block().header().epochView().isBefore(floor));
  }

  List<byte[]> loadSignatures() {
    return List.copyOf(signatureChunks);
  }

  /** Writes and syncs the chunk. */
  void appendSignatures(byte[] chunk, boolean startsGeneration) {
    signatureWriteCount++;
    if (startsGeneration) {
      signatureChunks.subList(0, previousChunkCount).clear();
      previousChunkCount = signatureChunks.size();
    }
    signatureChunks.add(chunk);
  }

  public long getSignatureWriteCount() {
    return signatureWriteCount;
  }

  void countBlockRead() {
    blockReadCount++;
  }

  /** Returns how many stored blocks the comparisons of held records have read. */
  public long getBlockReadCount() {
    return blockReadCount;
  }

  /** Unless it is complete, no comparison of a held record finds a stored block. */
  public enum History {
    COMPLETE,
    BACKFILLING,
    PRUNED
  }

  public void setHistory(History history) {
    this.history = history;
  }

  History getHistory() {
    return history;
  }

  public long countSignatureBytes() {
    return loadSignatures().stream().mapToLong(chunk -> chunk.length).sum();
  }

  public void deleteSignatures() {
    signatureChunks.clear();

    previousChunkCount = 0;
  }

  void countLedgerWrite() {
    writeCount++;
  }

  void syncLedger() {
    writeCount++;
    store.sync();
  }

  public int getUnsyncedCommitCount() {
    return store.getUnsyncedWriteCount();
  }

  /** Keeps a prefix of the unsynced commits, as a write-ahead log does. */
  void dropUnsyncedWrites(int survivingCommitCount) {
    journalRecords.subList(syncedRecordCount, journalRecords.size()).clear();
    store = store.copyAfterPowerLoss(survivingCommitCount);
  }

  public InMemoryLedgerStore getStore() {
    return store;
  }
}
