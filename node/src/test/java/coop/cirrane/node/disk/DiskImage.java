package coop.cirrane.node.disk;

import static coop.cirrane.node.disk.PageReader.PAGE_BYTES;

import com.google.common.io.MoreFiles;
import coop.cirrane.node.storage.LedgerStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;

/** The contents of a directory's files by name, at one moment. */
record DiskImage(NavigableMap<String, byte[]> files) {
  record Page(String fileName, int offset) {}

  static DiskImage readDirectory(Path directory) throws IOException {
    NavigableMap<String, byte[]> files = new TreeMap<>();
    for (Path file : MoreFiles.listFiles(directory)) {
      files.put(file.getFileName().toString(), Files.readAllBytes(file));
    }
    return new DiskImage(files);
  }

  void replaceDirectory(Path directory) throws IOException {
    LedgerStorage.deleteDirectory(directory);
    Files.createDirectories(directory);
    for (var entry : files.entrySet()) {
      Files.write(directory.resolve(entry.getKey()), entry.getValue());
    }
  }

  /** Returns the pages that differ from {@code before}, in which zeros extend each file. */
  List<Page> listChangedPages(DiskImage before) {
    List<Page> pages = new ArrayList<>();
    files.forEach(
        (name, content) -> {
          byte[] old = Arrays.copyOf(before.files.getOrDefault(name, new byte[0]), content.length);
          for (int start = 0; start < content.length; start += PAGE_BYTES) {
            int end = Math.min(content.length, start + PAGE_BYTES);
            if (!Arrays.equals(old, start, end, content, start, end)) {
              pages.add(new Page(name, start));
            }
          }
        });
    return pages;
  }

  /** Returns what a power loss can leave of the writes since {@code before}. */
  DiskImage tearWrites(DiskImage before, Random random) {
    NavigableMap<String, byte[]> torn = new TreeMap<>();
    files.forEach(
        (name, content) ->
            torn.put(
                name, tearWrite(before.files.getOrDefault(name, new byte[0]), content, random)));
    return new DiskImage(torn);
  }

  /** Leaves each sector of the written pages old, new, zeroed, random or half written. */
  static byte[] tearWrite(byte[] before, byte[] after, Random random) {
    int sectorBytes = random.nextBoolean() ? 512 : PAGE_BYTES;
    byte[] oldContent = Arrays.copyOf(before, after.length);
    byte[] noise = new byte[after.length];
    random.nextBytes(noise);
    List<byte[]> sources = List.of(oldContent, after, new byte[after.length], noise);
    byte[] torn = after.clone();
    for (int start = 0; start < after.length; start += sectorBytes) {
      int pageStart = start - start % PAGE_BYTES;
      int pageEnd = Math.min(after.length, pageStart + PAGE_BYTES);
      if (pageEnd > before.length
          || !Arrays.equals(oldContent, pageStart, pageEnd, after, pageStart, pageEnd)) {
        int end = Math.min(after.length, start + sectorBytes);
        int offset = random.nextInt(4) == 0 ? (start + end) / 2 : start;
        System.arraycopy(sources.get(random.nextInt(4)), offset, torn, offset, end - offset);
      }
    }
    return Arrays.copyOf(torn, random.nextInt(before.length, after.length + 1));
  }
}
