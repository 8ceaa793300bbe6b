package coop.cirrane.ledger.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Byte strings in pages outside the heap, which the garbage collector neither copies nor counts. It
 * grows to the highest use, and reuses freed pages. Not thread-safe.
 */
final class PageStore {
  static final int PAGE_BYTES = 4 << 10;

  private static final int PAGES_PER_SLAB = 16;

  private final List<ByteBuffer> slabs = new ArrayList<>();
  private int[] freePages = new int[PAGES_PER_SLAB];
  private int freeCount;

  long getUsedByteCount() {
    return (long) PAGE_BYTES * (PAGES_PER_SLAB * slabs.size() - freeCount);
  }

  /** Returns the pages for {@code byteCount} bytes. */
  int[] allocate(int byteCount) {
    int pageCount = Math.ceilDiv(byteCount, PAGE_BYTES);
    while (freeCount < pageCount) {
      addSlab();
    }
    freeCount -= pageCount;
    return Arrays.copyOfRange(freePages, freeCount, freeCount + pageCount);
  }

  private void addSlab() {
    int firstPage = PAGES_PER_SLAB * slabs.size();
    slabs.add(ByteBuffer.allocateDirect(PAGES_PER_SLAB * PAGE_BYTES));
    if (freePages.length < firstPage + PAGES_PER_SLAB) {
      freePages = Arrays.copyOf(freePages, 2 * firstPage);
    }
    for (int index = 0; index < PAGES_PER_SLAB; index++) {
      freePages[freeCount++] = firstPage + index;
    }
  }

  void free(int[] pages) {
    System.arraycopy(pages, 0, freePages, freeCount, pages.length);
    freeCount += pages.length;
  }

  void write(int[] pages, int offset, byte[] source, int byteCount) {
    copy(pages, offset, source, byteCount, true);
  }

  void read(int[] pages, int offset, byte[] target, int byteCount) {
    copy(pages, offset, target, byteCount, false);
  }

  private void copy(int[] pages, int offset, byte[] bytes, int byteCount, boolean isWrite) {
    for (int copiedCount = 0; copiedCount < byteCount; ) {
      int page = pages[(offset + copiedCount) / PAGE_BYTES];
      int pageOffset = (offset + copiedCount) % PAGE_BYTES;
      int count = Math.min(byteCount - copiedCount, PAGE_BYTES - pageOffset);
      ByteBuffer slab = slabs.get(page / PAGES_PER_SLAB);
      int slabOffset = page % PAGES_PER_SLAB * PAGE_BYTES + pageOffset;
      if (isWrite) {
        slab.put(slabOffset, bytes, copiedCount, count);
      } else {
        slab.get(slabOffset, bytes, copiedCount, count);
      }
      copiedCount += count;
    }
  }
}
