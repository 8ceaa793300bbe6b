package coop.cirrane.core.json;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.receipt.EpochChain;
import coop.cirrane.core.receipt.EvidenceProof;
import coop.cirrane.core.receipt.Receipt;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JsonFuzzTest {
  private static final Path VECTORS = Path.of(System.getProperty("cirrane.root"), "test-vectors");

  /** An accepted document must also survive being written and parsed again. */
  private static void fuzzForm(Object value, Class<?> type) {
    Fuzzer.fuzzDocument(
        Json.toBytes(value),
        new Random(1),
        500,
        input -> {
          byte[] written = Json.toBytes(Json.parse(input, type));
          assertArrayEquals(
              written, assertDoesNotThrow(() -> Json.toBytes(Json.parse(written, type))));
        });
  }

  @Test
  void parsesOrRefusesMutatedProofs() throws IOException {
    for (Map.Entry<String, Class<?>> file :
        Map.<String, Class<?>>of(
                "genesis.json", Genesis.class,
                "valid/receipt-epoch-2.json", Receipt.class,
                "valid/receipt-shared-signature.json", Receipt.class,
                "valid/receipt-withdrawn.json", Receipt.class,
                "valid/receipt-several-changes.json", Receipt.class,
                "valid/evidence-conflicting-ballots.json", EvidenceProof.class,
                "valid/evidence-finalize-and-nullify.json", EvidenceProof.class,
                "valid/epoch-chain-epoch-2.json", EpochChain.class)
            .entrySet()) {
      fuzzForm(Json.readFile(VECTORS.resolve(file.getKey()), file.getValue()), file.getValue());
    }
  }

  @Test
  void parsesOrRefusesTheFormsThatNoProofHolds() {
    RandomValues values = new RandomValues(new Random(1));
    fuzzForm(values.nextProposal().proposal(), Proposal.class);
    fuzzForm(values.nextWithdrawal(), Withdrawal.class);
    Snapshot snapshot = values.nextSnapshot();
    fuzzForm(new Snapshot(1, snapshot.members(), snapshot.nodes()), Snapshot.class);
    fuzzForm(values.nextNumberedSnapshot(), Snapshot.class);
    fuzzForm(values.nextExtendedHeader(), BlockHeader.class);
    for (int index = 0; index < 4; index++) {
      fuzzForm(values.nextRecordEvidence(), Evidence.class);
    }
    fuzzForm(values.nextCountedEntry(), Entry.class);
    fuzzForm(values.nextConflictEntry(), Entry.class);
  }

  @Test
  void anErrorAlwaysHasACode() {
    Fuzzer.fuzzDocument(
        Json.toBytes(new ApiError(ErrorCode.UNAVAILABLE, "message", 1L, 2L, 3L)),
        new Random(1),
        500,
        input -> assertNotNull(Json.parse(input, ApiError.class).code()));
  }
}
