package coop.cirrane.core.receipt;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.reads.ReadRequest;
import coop.cirrane.core.reads.SavedRead;
import coop.cirrane.core.values.KeyLeaf;
import coop.cirrane.core.values.RangePath;
import coop.cirrane.core.values.ValueHashes;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueProof;
import coop.cirrane.core.values.ValueQuery;
import coop.cirrane.core.values.ValueVersion;
import coop.cirrane.core.values.ValueWitness;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Reads of a weight that no snapshot holds. In the forged ones, the retired keys of epoch 2 sign
 * another header for the end of their epoch.
 */
final class OverrideVectors {
  private static final ValueKey KEY = new ValueKey(ProposalType.WEIGHT_CHANGE, "node-0006");
  private static final String VALUE = "77";
  private static final Map<String, Object> OVERRIDDEN = Map.of("/status", "overridden");

  private OverrideVectors() {}

  /** Requires that the last block of {@code chain} is in epoch 3. */
  static void addCases(RangeVectors vectors, RangeChain chain, String trust2, String trust3) {
    BlockHeader closing = chain.getHeaderOfEpoch(2);
    ValueProof proof = createProof(chain, closing.timestampMs());
    vectors.addFile("trusted/value-overridden.json", proof);
    vectors.addCase(0, "an overridden weight", "trusted/value-overridden.json", OVERRIDDEN);
    vectors.addFile(
        "trusted/value-forged-size.json", forgeClosingHeader(chain, proof, "ledger_size", 0));
    vectors.addCase(
        0,
        "retired keys claim that the weight's entry follows their epoch",
        "trusted/value-forged-size.json" + trust3,
        OVERRIDDEN);

    long pastMs = closing.timestampMs();
    vectors.addFile("trusted/value-past.json", createPastRead(proof, pastMs));
    vectors.addCase(
        0,
        "a time after the end of the trusted epoch",
        "trusted/value-past.json" + trust2,
        OVERRIDDEN);
    vectors.addCase(
        2, "only retired keys tell when the epoch began", "trusted/value-past.json" + trust3);

    vectors.addFile(
        "trusted/value-pending.json", createProof(chain, proof.head().header().timestampMs()));
    vectors.addCase(
        2,
        "only retired keys tell whether an entry of the head's time precedes the epoch",
        "trusted/value-pending.json" + trust3);
  }

  /** The map has one key, whose entry is the first. */
  private static ValueProof createProof(RangeChain chain, long changedMs) {
    var version =
        new ValueVersion(1, 0, changedMs, OptionalLong.empty(), ValueHashes.hashValue(VALUE));
    var leaf =
        new KeyLeaf(
            KEY, version, false, 0, Digest.ZERO, Optional.of(VALUE), Optional.empty(), List.of());
    BlockHeader header = chain.getHeader(chain.height());
    HeaderExtension extension = header.extension().orElseThrow();
    Head head =
        chain.signHead(
            header.withExtension(
                Optional.of(
                    new HeaderExtension(
                        extension.firstProposalNumber(),
                        extension.headerCount(),
                        extension.headerRoot(),
                        new ValueHashes().hashLeaf(KEY.toBytes(), version, false, 0, Digest.ZERO),
                        true))));
    return new ValueProof(
        new ValueQuery.Value(KEY, OptionalLong.empty()),
        new ValueWitness(new RangePath(".", List.of(), List.of()), List.of(leaf), List.of()),
        head,
        new ProofAssembler(chain).listTransitions(0, head));
  }

  private static SavedRead createPastRead(ValueProof proof, long timeMs) {
    return new SavedRead(
        SavedRead.FORMAT_VERSION,
        new ReadRequest(ReadRequest.Kind.VALUE, KEY.type(), KEY.key(), timeMs, null),
        List.of(proof.withTransitions(List.of())),
        proof.transitions());
  }

  private static ValueProof forgeClosingHeader(
      RangeChain chain, ValueProof proof, String fieldName, long number) {
    BlockHeader forged =
        Json.parse(
            Json.toBytes(
                RangeVectors.edit(chain.getHeaderOfEpoch(2), tree -> tree.put(fieldName, number))),
            BlockHeader.class);
    return proof.withTransitions(
        List.of(
            chain.getTransition(0),
            chain.getTransition(1),
            new EpochTransition(chain.signHead(forged), chain.getTransition(2).changes())));
  }
}
