package coop.cirrane.cli.weights;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WeightTableTest {
  private static final List<WeightTable.Row> EXPECTED_ROWS =
      List.of(
          new WeightTable.Row("a", "m", 9000, "north"), new WeightTable.Row("b", "n", 7, "east"));

  @TempDir Path directory;

  private WeightTable readTable(byte[] bytes) throws IOException {
    return WeightTable.read(Files.write(directory.resolve("weights.csv"), bytes));
  }

  private WeightTable readTable(String text) throws IOException {
    return readTable(text.getBytes(StandardCharsets.UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "node_id,member_id,weight,region\na,m,9000,north\nb,n,7,east",
        "\ufeffnode_id;member_id;weight;region\r\na;m;9000,00;north\r\nb;n;7;east\r\n",
        "Node ID\tMember-ID\tWEIGHT\tRegion\ra\tm\t9 000\tnorth\rb\tn\t7.0\teast\r",
        "sep=;\nWeights, 2027;;;\n\nnode_id;member_id;weight;region\n;;;\na;m;9000;north\n\nb;n;7;east\n;;;",
        ",region,note,weight,member_id,node_id,\n,north,\"x,\ny\",\"9,000.00\",m,a,\n, east ,,7,n,\u00a0b,",
      })
  void readsSpreadsheetForms(String text) throws IOException {
    assertEquals(EXPECTED_ROWS, readTable(text).rows());
  }

  @Test
  void readsUtf16WithByteOrderMark() throws IOException {
    String text = "\ufeffnode_id\tmember_id\tweight\tregion\na\tm\t9000\tnorth\nb\tn\t7\teast\n";
    assertEquals(EXPECTED_ROWS, readTable(text.getBytes(StandardCharsets.UTF_16LE)).rows());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a,m,"9,000",north | line 4: weight "9,000" is ambiguous
          a,m,9.000,north   | line 4: weight "9.000" is ambiguous
          a,m,9,000,north   | line 4: the row has 5 cells and the header 4
          a,m,1.5,north     | line 4: weight must be an integer in 1..10000, got "1.5"
          a,m,10001,north   | line 4: weight must be an integer in 1..10000
          b,m,1,north       | line 4: node_id b is already on line 2
          a,m,1,East        | line 4: region "East" differs from "east"
          a,m,1             | line 4: region is empty
          Total,,7,         | line 4: member_id is empty
          ../a,m,1,north    | line 4: node_id must be 1 to 64 ASCII
          a,"m,1,north      | invalid quoting
          """)
  void namesLineAndCause(String row, String expectedMessage) {
    String text = "node_id,member_id,weight,region\nb,n,7,east\n\n" + row + "\n";
    var error = assertThrows(IllegalArgumentException.class, () -> readTable(text));
    assertTrue(error.getMessage().contains(expectedMessage), error.getMessage());
  }

  @ParameterizedTest
  @CsvSource({
    "node_id;weight, missing: member_id",
    "node_id;member_id;weight;Weight, column weight appears more than once",
    "node_id;member_id;weight, no data row follows the header"
  })
  void namesHeaderFault(String header, String expectedMessage) {
    var error = assertThrows(IllegalArgumentException.class, () -> readTable(header));
    assertTrue(error.getMessage().contains(expectedMessage), error.getMessage());
  }

  @Test
  void mutatedFilesAreReadOrRefusedWithTheFileName() throws IOException {
    var random = new SplittableRandom(1);
    byte[] alphabet = "\",;\t\r\n 0a.\u00e9".getBytes(StandardCharsets.UTF_8);
    for (int iteration = 0; iteration < 2_000; iteration++) {
      byte[] bytes = "node_id,member_id,weight\na,m,9000\nb,n,7\n".getBytes(StandardCharsets.UTF_8);
      for (int mutation = 0; mutation < 2; mutation++) {
        bytes[random.nextInt(bytes.length)] = alphabet[random.nextInt(alphabet.length)];
      }
      try {
        assertTrue(readTable(bytes).computeTotalWeight() > 0);
      } catch (IllegalArgumentException e) {
        assertTrue(e.getMessage().contains("weights.csv"), e.getMessage());
      }
    }
  }
}
