package coop.cirrane.consensus.mempool;

import coop.cirrane.core.codec.Digest;
import java.util.random.RandomGenerator;

/**
 * The nonces of rejoin records: the highest view that the signer knew to be final, and 192 random
 * bits. The ledger reads neither part. The view lets a leader tell a replayed record from a new
 * one.
 */
public final class RejoinNonces {
  private RejoinNonces() {}

  public static Digest createNonce(long finalizedView, RandomGenerator random) {
    return new Digest(finalizedView, random.nextLong(), random.nextLong(), random.nextLong());
  }

  static long getFinalizedView(Digest nonce) {
    return nonce.word0();
  }
}
