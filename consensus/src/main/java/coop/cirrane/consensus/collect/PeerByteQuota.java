package coop.cirrane.consensus.collect;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;

/** A limit in bytes that peers share. Each has a reserve, whatever the others use. */
public final class PeerByteQuota {
  private final int reservedBytesPerPeer;
  private final int maxBytesPerPeer;
  private final int maxSharedBytes;
  private final Multiset<String> byteCountsByPeer = HashMultiset.create();

  public PeerByteQuota(int reservedBytesPerPeer, int maxBytesPerPeer, int maxSharedBytes) {
    this.reservedBytesPerPeer = reservedBytesPerPeer;
    this.maxBytesPerPeer = maxBytesPerPeer;
    this.maxSharedBytes = maxSharedBytes;
  }

  public boolean tryAcquire(String peerId, int byteCount) {
    int peerByteCount = byteCountsByPeer.count(peerId) + byteCount;
    boolean isAllowed =
        peerByteCount <= reservedBytesPerPeer
            || (peerByteCount <= maxBytesPerPeer
                && byteCountsByPeer.size() + byteCount <= maxSharedBytes);
    if (isAllowed) {
      byteCountsByPeer.add(peerId, byteCount);
    }
    return isAllowed;
  }

  public void releaseBytes(String peerId, int byteCount) {
    byteCountsByPeer.remove(peerId, byteCount);
  }

  public void releaseAll() {
    byteCountsByPeer.clear();
  }
}
