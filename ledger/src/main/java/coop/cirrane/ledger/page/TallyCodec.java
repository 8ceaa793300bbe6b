package coop.cirrane.ledger.page;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.range.WordCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Encodes rows of words by voter number. Consecutive voters with equal rows form one run, so a
 * unanimous page takes a few bytes. The result is hashed, so it is part of the ledger format.
 */
final class TallyCodec {
  private static final int BLANK_FORM = WordCodec.FORM_COUNT;

  private TallyCodec() {}

  static void writeRows(ByteWriter writer, SortedMap<Integer, long[]> rows) {
    List<Map.Entry<Integer, long[]>> entries = List.copyOf(rows.entrySet());
    int nextNumber = 0;
    for (int start = 0, end = 1; start < entries.size(); start = end++) {
      int firstNumber = entries.get(start).getKey();
      long[] row = entries.get(start).getValue();
      while (end < entries.size()
          && entries.get(end).getKey() == firstNumber + end - start
          && Arrays.equals(entries.get(end).getValue(), row)) {
        end++;
      }
      writer.writeCount(end - start).writeCount(firstNumber - nextNumber);
      nextNumber = firstNumber + end - start;
      for (long word : row) {
        int form = word == 0 ? BLANK_FORM : WordCodec.getForm(word);
        writer.writeByte(form);
        if (word != 0) {
          WordCodec.writeWord(writer, word, form);
        }
      }
    }
    writer.writeCount(0);
  }

  /** Reads a row of the state, which execution has written or the state hash has verified. */
  static SortedMap<Integer, long[]> readRows(ByteReader reader, int wordCount) {
    SortedMap<Integer, long[]> rows = new TreeMap<>();
    int voterNumber = 0;
    for (int runLength; (runLength = reader.readCount(Integer.MAX_VALUE)) > 0; ) {
      voterNumber += reader.readCount(Integer.MAX_VALUE);
      long[] row = new long[wordCount];
      for (int word = 0; word < wordCount; word++) {
        int form = reader.readTag(BLANK_FORM + 1);
        row[word] = form == BLANK_FORM ? 0 : WordCodec.readWord(reader, form);
      }
      for (int index = 0; index < runLength; index++) {
        rows.put(voterNumber++, row);
      }
    }
    return rows;
  }
}
