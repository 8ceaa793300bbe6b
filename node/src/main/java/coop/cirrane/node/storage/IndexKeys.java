package coop.cirrane.node.storage;

import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import java.nio.ByteBuffer;
import java.util.List;

/** The keys of the index table. {@link BlockIndexer} writes their values. */
final class IndexKeys {
  static final byte[] MANIFEST = {'M'};
  static final byte[] EMPTY_VALUE = {};

  /** A collision of two prefixes costs 2^80 hashes, and would hide only the attacker's proposal. */
  private static final int PROPOSAL_PREFIX_BYTES = 20;

  private IndexKeys() {}

  /** Names the ledger index of a decision. */
  static byte[] forProposal(Digest proposalId) {
    return ByteBuffer.allocate(1 + PROPOSAL_PREFIX_BYTES)
        .put((byte) 'P')
        .putLong(proposalId.word0())
        .putLong(proposalId.word1())
        .putInt((int) (proposalId.word2() >>> 32))
        .array();
  }

  /** Names the block whose entries end before {@code ledgerSize}. */
  static byte[] forEntries(long ledgerSize) {
    return createKey('E', ledgerSize);
  }

  /**
   * Names a block that opens a batch or records ballots for it. A collision adds a block to read.
   */
  static byte[] forBatchBlock(Digest openingHash, long height) {
    return createKey('B', openingHash.word0(), height);
  }

  /** Names the row in which a block lists the ballots that it adds to many recent batches. */
  static byte[] forCrowdedBlock(long height) {
    return createKey('C', height);
  }

  /** Says that rows of {@link #forCrowdedBlock} soon after {@code openingHeight} list the batch. */
  static byte[] forSharedItems(Digest openingHash, long openingHeight) {
    return createKey('O', openingHash.word0(), openingHeight);
  }

  /** Names a block with a late ballot. Its signer chooses the ID, so the key holds all of it. */
  static byte[] forLateBallot(Digest id, long epoch, long signerIndex, long height) {
    return createKey(
        'R', id.word0(), id.word1(), id.word2(), id.word3(), epoch, signerIndex, height);
  }

  /** The key that index version 2 wrote in place of {@link #forLateBallot}. */
  static byte[] forVersion2LateBallot(
      Digest proposalId, long epoch, long signerIndex, long height) {
    return createKey('D', proposalId.word0(), proposalId.word1(), epoch, signerIndex, height);
  }

  /** The keys under which releases up to 0.3.0 listed a block's ballots for a search. */
  static List<byte[]> listReleasedCheckKeys(long height) {
    return List.of(createKey('U', 0, height), createKey('U', 1, height));
  }

  /** Names a page of rules version 4, so that a scan from any of its numbers finds it. */
  static byte[] forPage(long lastNumber) {
    return createKey('Q', lastNumber);
  }

  static byte[] forCarriedPage(long openingHeight) {
    return createKey('K', openingHeight);
  }

  /** Names the runs of numbers of the pages on which a block records a ballot. */
  static byte[] forVotedRuns(long height) {
    return createKey('G', height);
  }

  /** Names the positions of an old page that gain a ballot in a block, unless all of them do. */
  static byte[] forPartialVote(long firstNumber, long height) {
    return createKey('Y', firstNumber, height);
  }

  /** Names a window of blocks with a ballot on a page that starts in a bucket of numbers. */
  static byte[] forVotedBucket(long bucket, long window) {
    return createKey('W', bucket, window);
  }

  static byte[] forMerkleNode(int level, long index) {
    return createKey('N', level, index);
  }

  /** Names a chunk of entries in which a search term occurs. */
  static byte[] forPosting(long term, long chunk) {
    return createKey('L', term, chunk);
  }

  /** Names an entry that set a key with an effective time. A key's newest entry sorts first. */
  static byte[] forDatedVersion(String type, String key, long ledgerIndex) {
    Digest hash = new ByteWriter().writeString(type).writeString(key).toDigest();
    return createKey('V', hash.word0(), hash.word1(), hash.word2(), Long.MAX_VALUE - ledgerIndex);
  }

  static long readDatedIndex(byte[] key) {
    return Long.MAX_VALUE - readLastLong(key);
  }

  static byte[] forTransition(long epochNumber) {
    return createKey('T', epochNumber);
  }

  /** Returns the number that ends a key or a value. */
  static long readLastLong(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getLong(bytes.length - Long.BYTES);
  }

  /** The lowercase prefixes belong to the {@link QueryIndexes} of a mirror. */
  static byte[] createKey(char prefix, long... numbers) {
    ByteBuffer key = ByteBuffer.allocate(1 + Long.BYTES * numbers.length).put((byte) prefix);
    for (long number : numbers) {
      key.putLong(number);
    }
    return key.array();
  }
}
