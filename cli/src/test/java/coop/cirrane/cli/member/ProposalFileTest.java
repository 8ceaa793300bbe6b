package coop.cirrane.cli.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.node.config.MemberKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProposalFileTest {
  @TempDir private Path directory;

  private CommandResult signFile(String name, String content, String... options)
      throws IOException {
    Path genesisFile = directory.resolve("genesis.json");
    Path keyFile = directory.resolve("member.key");
    Json.writeFile(genesisFile, TestNetwork.createNative(1, 1, 1, 1).genesis());
    MemberKey.generate("member").write(keyFile);
    return CommandResult.runCommand(
        "sign",
        "--genesis",
        genesisFile,
        "--member-key",
        keyFile,
        "--added-type",
        "curtailment",
        "--file",
        Files.writeString(directory.resolve(name), content),
        "--output",
        directory.resolve("signed.jsonl"),
        List.of(options));
  }

  private CommandResult signObject(String key, String value, String... options) throws IOException {
    return signFile(
        "a.jsonl",
        Json.MAPPER.writeValueAsString(Map.of("type", "dispatch_rule", "key", key, "value", value)),
        options);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "8.71686E+17",
        "8,71686E+17",
        "871686000012345000",
        "12345678.0",
        "#N/A",
        "#REF!",
        "=A1",
        "Zu\u0308rich",
        "peak\u200Bprice",
        "peak\u00A0price",
        "\u201Cpeak\u201D"
      })
  void refusesAnAlteredKeyInATableUnlessItIsLiteral(String key) throws IOException {
    String table = "type;key;value\ndispatch_rule;" + key + ";0,5\n";
    signFile("a.csv", table).assertBadInput("line 2: key");
    Files.delete(directory.resolve("member.key"));
    assertEquals(key, signFile("a.csv", table, "--literal").getJson().at("/0/key").asText());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "peak ",
        " peak",
        "peak\t",
        "8.71686E+17",
        "8.71686E17",
        "871686000012345000",
        "#N/A"
      })
  void refusesAnAlteredKeyInJsonAndAsAnOption(String key) throws IOException {
    signObject(key, "summer").assertBadInput("line 1: key");
    CommandResult.runCommand(
            List.of("sign", "--genesis", directory.resolve("genesis.json")),
            List.of(
                "--member-key",
                directory.resolve("member.key"),
                "--output",
                directory.resolve("b.jsonl")),
            List.of("--type", "dispatch_rule", "--key", key, "--value", "1"))
        .assertBadInput("--literal");
  }

  @Test
  void readsKeysThatOnlyResembleAlteredOnes() throws IOException {
    List<String> keys =
        List.of(
            "871686000012345678",
            "871686000012345000",
            "1.0",
            "#12",
            "Z\u00FCrich",
            "l'est",
            "a b");
    String table =
        keys.stream()
            .map(key -> "dispatch_rule;" + key + ";1\n")
            .collect(Collectors.joining("", "type;key;value\n", ""));
    assertEquals(keys, signFile("a.csv", table).getJson().findValuesAsText("key"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\u201CAUTO\u201D",
        "\u201Esummer\u201C",
        "\u00ABsummer\u00BB",
        "\u2018summer\u2019",
        "'summer'"
      })
  void refusesQuotesThatAreNotJsons(String cell) throws IOException {
    signFile("a.csv", "type;key;value\ndispatch_rule;a;" + cell + "\n")
        .assertBadInput("straight double quotes");
  }

  @Test
  void refusesAnErrorCodeAsARationale() throws IOException {
    signFile("a.csv", "type;key;value;rationale\ndispatch_rule;a;1;#REF!\n")
        .assertBadInput("line 2: rationale");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0,16",
        "0.16",
        "15",
        "TRUE",
        "null",
        "",
        "{\"max\": 5}",
        "1.234,50",
        "12%",
        "#N/A"
      })
  void refusesAConvertedCellAsAJsonStringUnlessItIsLiteral(String cell) throws IOException {
    signObject("a", cell).assertBadInput("looks like a converted cell");
    Files.delete(directory.resolve("member.key"));
    assertEquals(
        Json.MAPPER.writeValueAsString(cell),
        signObject("a", cell, "--literal").getJson().at("/0/value").asText());
  }

  @ParameterizedTest
  @ValueSource(strings = {"AUTO", "2027-04-01", "007", "15 kWh", "10.0.0.1"})
  void readsAJsonStringThatIsNoOtherValueAndIgnoresEmptyFields(String text) throws IOException {
    signFile(
            "a.json",
            "[{\"type\": \"dispatch_rule\", \"key\": \"a\", \"value\": \"%s\", \"effective\": \"\", \"expected_version\": \"\"}]"
                .formatted(text))
        .assertExitCode(0);
  }

  @Test
  void refusesATableFromADeviceByName() throws IOException {
    Files.createSymbolicLink(directory.resolve("a.csv"), Path.of("/dev/null"));
    signFile("a.csv", "").assertBadInput("is a pipe or a device");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Deadline (days)", "Version", "expected_verison"})
  void refusesAColumnThatResemblesAnOptionalOne(String header) throws IOException {
    signFile("a.csv", "type,key,value,Notes," + header + "\ndispatch_rule,a,1,text,3\n")
        .assertBadInput("column 5 resembles");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          type,key,value,effective_from/T,a,1,2027-04-01 => line 1: column 4
          type,key,value,valid until/T,a,1,2027-04-01 => line 1: column 4 "valid until" is unknown
          type,key,value,unit/T,a,1,EUR => line 1: column 4 "unit" is unknown
          type,key,value,/T,a,1,/T,b,0,15 => line 3: column 4 has no header
          type;key;value/T;a;1.250 => line 2: value "1.250" is ambiguous
          type|key|value/T|a|1.250 => line 2: value "1.250" is ambiguous
          type,key,value,notes/T,a,1.5,old/T,b,0,15 => line 3: value "0" and the next cell "15"
          type,key,value,notes/T,a,1,250.5 => line 2: value "1" and the next cell "250.5"
          type,key,value,notes,comment/T,a,-0,02 EUR,text => line 2: value "-0" and the next cell
          type,key,value,expected_version/T,a,1.5/T,b,0,15 => line 3: value "0" and the next cell
          type,key,value,notes/T,a,1.5,/T,north,peak,2 => line 3: value "peak" is text
          type,key,value/T,a,0.12/T,b,O.15 => line 3: value "O.15"
          type,key,value/T,a,0.12/T,b,TBD => line 3: value "TBD"
          type,key,value/T,a,ask the board/T,b,12 => line 2: value "ask the board" is text
          type,key,value/T,a,O.15 => line 2: value "O.15"
          type,key,value/T,a,TRUE/T,b,benar => line 3: value "benar" is text
          type,key,value/T,a,15 kWh => line 2: value "15 kWh"
          type,key,value,effective/T,a,1,01/04/2027 => line 2: effective must be a date
          type,key,value,effective/T,a,1,2027-04-01 00:00 => line 2: effective must be a date
          type,key,value,effective/T,a,1,46478 => serial date
          type,key,value,effective/T,a,1,1-Apr-27 => line 2: effective must be a date
          type,key,value,effective/T,a,1,31 April 2027 => line 2: effective must be a date
          type,key,value,expected_version/T,a,1.5,1.2E+03 => may be rounded
          type,key,value,expected_version/T,a,1.5,1.25E+01 => must be an integer
          type,key,value,rationale/T,a,0,15 => line 2: value "0" and the next cell "15"
          type,key,value,expected_version/T,a,1,current => line 2: the expected version "current" needs a node
          type,key,value,effective/W,a,1,2027-04-01 => line 2: a weight_change applies at the next epoch
          type,key,value/W,a,1/W,a,2 => line 3: line 2 of the same proposal already sets
          type,key,value,deadline/W,a,1,1d/W,b,2,2d => line 3: deadline differs from line 2
          type,key,value,expected_version/T,a,2,1 => line 2: value "2" and the next cell "1"
          type,key,value,rationale/T,a,1,500 MW => line 2: value "1" and the next cell "500 MW"
          type,key,value,notes/T,a,0,15 ct per kWh => line 2: value "0" and the next cell
          type,key,value,notes/T,a,1.5,"/T,b,2.5," => a lone double quote
          type,key,value,notes,comment/T,a,1.5,",x/T,b,2.5,",y => a lone double quote
          type,key,value,notes/T,a,1.5,"old price/T,b,2.5,/T,c,3.5,pipe 5" => resemble rows
          type,key,value,rationale/T,a,1.5,"as agreed/T,b,2.5,as agreed" => resemble rows
          type,notes,key,value/T,"old,a,1.5/T,pipe 5",b,2.5 => resemble rows
          type,key,value/T,"a,1.5/T,b",2.5 => resemble rows
          type,key,value,expected_version,notes/T,a,2,1, => line 2: value "2" and the next cell "1"
          type,key,value,expected_version,notes/T,a,2,1,current => line 2: value "2" and the next cell "1"
          type,key,value,expected_version,notes/T,a,2,1,3 => line 2: value "2" and the next cell "1"
          type,key,value,expected_version/T,a,2,1,/T,b,30, => line 2: the row has 5 cells
          type,key,value,notes/T,a,north,south, => line 2: the row has 5 cells
          notes,type,key,value/T,dispatch_rule,x,"1,5,dispatch_rule,a,1.5/T,b,2" => resemble rows
          type,key,value,notes/T,a,1.5,"old/T,b,,pipe 5" => resemble rows
          type,key,value/T,a,- => line 2: value "-"
          """)
  void refusesATableThatCanBeMisread(String table, String expectedMessage) throws IOException {
    CommandResult result =
        signFile(
            "a.csv", table.replace("/T", "\ntariff_parameter").replace("/W", "\nweight_change"));
    result.assertExitCode(2);
    assertTrue(result.stderr().contains(expectedMessage), result.stderr());
    assertFalse(Files.exists(directory.resolve("signed.jsonl")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027/04/01",
        "2027/4/1",
        "2027.04.01",
        "1 April 2027",
        "01 apr 2027",
        "April 1, 2027",
        "Apr 1 2027",
        "1-Apr-2027",
        "Thursday, April 1, 2027",
        "1. April 2027",
        "2027-04-01T02:00+0200",
        "2027-04-01 02:00:00 +02:00",
        "2027-04-01 02:00:00+02",
        "2027-04-01 00:00:00 UTC"
      })
  void readsAnUnambiguousTimeAndAnExactExponent(String cell) throws IOException {
    signFile(
            "a.csv",
            "type;key;value;effective;expected_version\ndispatch_rule;a;1;" + cell + ";1.200E+03\n")
        .assertExitCode(0);
    JsonNode proposal = Json.readFile(directory.resolve("signed.jsonl"), JsonNode.class);
    assertEquals(
        Instant.parse("2027-04-01T00:00:00Z").toEpochMilli(),
        proposal.get("effective_ms").longValue());
    assertEquals(1_200, proposal.get("expected_version").longValue());
  }

  @Test
  void readsTheUnambiguousNeighborsOfThoseTables() throws IOException {
    String table =
        """
        type,key,value,expected_version,Notes,# owner,
        tariff_parameter,a,1.250,,2027 budget,north,
        tariff_parameter,b,0.0,15,,,
        tariff_parameter,c,\"\"\"TBD\"\"\",,,,
        dispatch_rule,season,summer,,,,
        """;
    assertEquals(
        List.of("1.250", "0.0", "\"TBD\"", "\"summer\""),
        signFile("a.csv", table).assertExitCode(0).findValuesAsText("value"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "€0.15/kWh",
        "$15/MWh",
        "0.15 EUR / kWh",
        "EUR 0.15 per kWh",
        "1 500 kWh",
        "1,500.00 kWh",
        "-20 °C",
        "15 m³",
        "15 m3/h",
        "Err:502",
        "kr 0,15",
        "kr 15",
        "R$ 0,15",
        "US$0.15",
        "Fr. 0.15",
        "Rs. 15",
        "R0.15",
        "lei 0,15",
        "EUR0.15",
        "lei 15",
        "BENAR",
        "-kr 0,15",
        "(US$15)",
        "kr 0,15/kWh",
        "#¡VALOR!",
        "#ЗНАЧ!",
        "#Н/Д",
        "Jan-15",
        "Mrz 25",
        "01. Mrz 27",
        "gen-01",
        "Out-24",
        "15-GEN-27",
        "FALSCH",
        "WAHR",
        "Wahr",
        "Falsch",
        "None",
        "Ложь",
        "Euro 0.15",
        "euro 0,15",
        "Euro 1.500,00",
        "Forint 15",
        "VRAI",
        "ЛОЖЬ",
        "1.23457E+11",
        "-1E+11",
        "Okt 15",
        "févr.-15",
        "15. Okt 2027",
        "15-DIC-27",
        "окт.15",
        "15 Jan 2027",
        "TBD",
        "N/A",
        "nan",
        "-inf",
        "EUR15",
        "OKT-15",
        "janv-15",
        "March-25",
        "October 2027"
      })
  void refusesANumberWithAUnitAsTheOnlyValue(String cell) throws IOException {
    signFile("a.csv", "type,key,value\ndispatch_rule,a,\"" + cell + "\"\n")
        .assertBadInput("line 2: value");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"wahr", "faux", "ложь", "forint 15", "swiss francs 1'500", "Rp15000", "tier 10"})
  void refusesAnAmbiguousLowerCaseValueUnlessItHasJsonQuotes(String cell) throws IOException {
    signFile("a.csv", "type,key,value\ndispatch_rule,a," + cell + "\n")
        .assertBadInput("put text in double quotes");
    Files.delete(directory.resolve("member.key"));
    assertEquals(
        List.of('"' + cell + '"'),
        signFile("a.csv", "type,key,value\ndispatch_rule,a,\"\"\"" + cell + "\"\"\"\n")
            .assertExitCode(0)
            .findValuesAsText("value"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"pending", "None", "Rp15000", "forint 15"})
  void refusesAnyBareTextBesideANumber(String cell) throws IOException {
    signFile("a.csv", "type,key,value\ndispatch_rule,a," + cell + "\ndispatch_rule,b,15")
        .assertBadInput("line 2: value");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "v1.10",
        "Q1",
        "CO2",
        "ISO9001",
        "#ff00aa",
        "May",
        "GEN-01",
        "SET-10",
        "OUT-24",
        "sand",
        "zone-15",
        "plan-2027",
        "unit-12"
      })
  void readsAShortNameAsText(String cell) throws IOException {
    assertEquals(
        List.of('"' + cell + '"'),
        signFile("a.csv", "type,key,value\ndispatch_rule,a," + cell + "\n")
            .assertExitCode(0)
            .findValuesAsText("value"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "type,key,value,deadline,expected_version\ndispatch_rule,a,40,,3",
        "type,key,expected_version,value\ndispatch_rule,a,3,40",
        "type;key;value;expected_version\ndispatch_rule;a;40;3"
      })
  void readsAnIntegerValueAndVersionThatCannotBeOneNumber(String table) throws IOException {
    signFile("a.csv", table).assertExitCode(0);
    JsonNode proposal = Json.readFile(directory.resolve("signed.jsonl"), JsonNode.class);
    assertEquals("40", proposal.get("value").asText());
    assertEquals(3, proposal.get("expected_version").longValue());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "type,key,value,notes\ndispatch_rule,a,on,\"old\ndispatch,b,off,pipe 5\"",
        "type;key;value;notes\ndispatch_rule;a;on;\"old\nDispatch rule;b;off;pipe 5\"",
        "notes,type,key,value\n\"old,dispatch_rule,a,on\nsee above\",Dispatch rule,b,off"
      })
  void refusesAStrayQuoteThatHidesARowOfAnyWords(String table) throws IOException {
    signFile("a.csv", table).assertBadInput("resemble rows");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "dispatch_rule,a,on,,,\"old\ndispatch,b,off,pipe 5\"",
        "dispatch_rule,a,on,,,\"old\nDispatch rule,b,off\"",
        "dispatch_rule, a, on,,,\"old\ndispatch, b, off, pipe 5\""
      })
  void refusesAStrayQuoteThatHidesAShortRowOfAnUnknownType(String rows) throws IOException {
    signFile("a.csv", "type,key,value,rationale,deadline,notes\n" + rows)
        .assertBadInput("resemble rows");
  }

  /** The author can mean the price 2,15 without a version. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "rationale\ntariff_parameter,a,2,15,Higher costs",
        "deadline\ntariff_parameter,a,2,15,14d",
        "effective\ntariff_parameter,a,2,15,2027-04-01",
        "notes\ntariff_parameter,a,2,15,\ntariff_parameter,b,2.5,3,"
      })
  void refusesAnIntegerValueDirectlyBeforeAVersion(String tail) throws IOException {
    signFile("a.csv", "type,key,value,expected_version," + tail)
        .assertBadInput("line 2: value \"2\" and the next cell \"15\"");
  }

  @Test
  void readsANoteOfSeveralLinesInTheFirstColumn() throws IOException {
    signFile("a.csv", "notes,type,key,value\n\"first\nsecond\",dispatch_rule,a,on")
        .assertExitCode(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.5,,,\"Prices rose.\nHowever, demand fell, so we ask for less.\"",
        "1.5,,,\"Applies to:\nNorth, South, East\"",
        "\"{\n\"\"max\"\": 5\n}\",14d,3,",
        "\"[\n[1, 2, 3],\n4, 5, 6\n]\",,,"
      })
  void readsACellOfSeveralLinesWithDelimiters(String cells) throws IOException {
    signFile(
            "a.csv", "type,key,value,deadline,expected_version,rationale\ndispatch_rule,a," + cells)
        .assertExitCode(0);
  }

  @Test
  void refusesAStrayQuoteWhoseNoteMovesAnAddedTypeToTheRight() throws IOException {
    signFile(
            "a.csv",
            "notes,type,key,value\n\"old, late,curtailment,b,off\npipe 5\",dispatch_rule,a,on")
        .assertBadInput("resemble rows");
  }

  @Test
  void refusesAStrayQuoteThatHidesATextRowOfAnAddedType() throws IOException {
    signFile("a.csv", "type,key,value,notes\ndispatch_rule,a,on,\"old\nCurtailment,b,off,pipe 5\"")
        .assertBadInput("resemble rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1e6", "1E-05", "1.200E+03"})
  void readsAnExponentThatHidesNoSpreadsheetDigits(String cell) throws IOException {
    signFile("a.csv", "type,key,value\ndispatch_rule,a," + cell).assertExitCode(0);
  }

  @Test
  void refusesADittoMarkBeforeATab() throws IOException {
    signFile("a.csv", "type,key,value,notes\ndispatch_rule,a,1.5,\"\t\ndispatch_rule,b,2.5,\"\n")
        .assertBadInput("a lone double quote");
  }

  @Test
  void readsTextWithDigitsAndANoteOfSeveralLines() throws IOException {
    String table =
        """
        type,key,value,notes
        dispatch_rule,a,2027 winter plan,"first, second
        third, fourth
        and the fifth, sixth, seventh"
        dispatch_rule,b,2027-Q1,
        dispatch_rule,c,zone 3 east,
        """;
    assertEquals(
        List.of("\"2027 winter plan\"", "\"2027-Q1\"", "\"zone 3 east\""),
        signFile("a.csv", table).assertExitCode(0).findValuesAsText("value"));
  }

  @Test
  void refusesADataRowAboveTheHeader() throws IOException {
    signFile("a.csv", "dispatch_rule,a,1\ntype,key,value\ndispatch_rule,b,2\n")
        .assertBadInput("line 1: the row is above the header");
  }

  @Test
  void readsATableAsASpreadsheetSavesIt() throws IOException {
    String table =
        "\ufeffTariffs 2027;;\r\n\r\nType;Key;Value\r\nTariff_Parameter;peak;0,150\r\n;;\r\ndispatch_rule;on;TRUE\r\ncurtailment;season;summer\r\ndispatch_rule;limits;\"{\"\"max\"\": 5}\"\r\n";
    assertEquals(
        List.of("0.150", "true", "\"summer\"", "{\"max\": 5}"),
        signFile("proposals.csv", table).assertExitCode(0).findValuesAsText("value"));
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "3.0, 0", "\"3\", 0", "3.5, 2", "-3, 2", "\"3.000\", 2", "[3], 2"})
  void readsAJsonVersionThatIsAnIntegerInAnotherForm(String version, int expectedExitCode)
      throws IOException {
    signFile(
            "a.jsonl",
            "{\"type\":\"dispatch_rule\",\"key\":\"a\",\"value\":1,\"expected_version\":"
                + version
                + "}")
        .assertExitCode(expectedExitCode);
    if (expectedExitCode == 0) {
      JsonNode proposal = Json.readFile(directory.resolve("signed.jsonl"), JsonNode.class);
      assertEquals(3, proposal.get("expected_version").longValue());
    }
  }

  @Test
  void keepsEveryDigitOfAJsonNumber() throws IOException {
    String lines =
        "\ufeff{\"type\":\"dispatch_rule\",\"key\":\"a\",\"value\":0.12345678901234567890}\r\n\r\n{\"type\":\"dispatch_rule\",\"key\":\"b\",\"value\":null,\"deadline\":\"14d\"}";
    assertEquals(
        List.of("0.12345678901234567890", "null"),
        signFile("proposals.jsonl", lines).assertExitCode(0).findValuesAsText("value"));
  }

  @Test
  void namesEveryInvalidRowAndSignsNothing() throws IOException {
    CommandResult result =
        signFile(
            "proposals.csv",
            "type;key;value;deadline\ndispatch_rule;a;1;\nunknown;b;1;\ndispatch_rule;c;1,234;\ndispatch_rule;d;1;soon\nweight_change;node;1.5;\n");
    result.assertExitCode(2);
    for (String expected :
        List.of(
            "line 3: type must be",
            "line 4: value \"1,234\" is ambiguous",
            "line 5: deadline",
            "line 6: value of a weight_change")) {
      assertTrue(result.stderr().contains(expected), result.stderr());
    }
    assertFalse(Files.exists(directory.resolve("signed.jsonl")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,234",
        "1.234",
        "1.234,5",
        "1,234.5",
        "1 234",
        "12%",
        "€5",
        "5 EUR",
        "(5)",
        "+5",
        ".5",
        "007",
        "5-",
        "\u22125",
        "1,5E+3",
        "01/02/2027",
        "=A1",
        "#N/A"
      })
  void neverGuessesANumber(String cell) throws IOException {
    signFile(
            "a.csv",
            "type,key,value\ndispatch_rule,a,\"" + cell + "\"\ntariff_parameter,b,\"0,5\"\n")
        .assertBadInput("line 2: value");
  }
}
