package coop.cirrane.ledger.values;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.values.ValueAnswer;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueProof;
import coop.cirrane.core.values.ValueQuery;
import coop.cirrane.core.values.ValueVerifier;
import coop.cirrane.core.values.ValueWitness;
import coop.cirrane.core.values.VersionEntry;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.table.KeyValue;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The entries and the head for the finalized map of a {@link ValueModel}. Every other proposal has
 * a second change before the key's, and the first third of the entries name no predecessor.
 */
final class ProvedLedger implements EntrySource {
  private static final Digest HASH = new Digest(1, 2, 3, 4);

  final TestNetwork network;
  final ValueProver prover;
  int lookupCount;
  private final ValueModel model;
  private final Epoch epoch;
  private final Entry[] entries;
  private final Proposal[] proposals;
  private final MerkleTree entryTree;

  ProvedLedger(ValueModel model) {
    this(model, TestNetwork.createModelled(25, 25, 25, 25));
  }

  ProvedLedger(ValueModel model, TestNetwork baseNetwork) {
    this.model = model;
    network = baseNetwork.withRulesVersion(RulesVersion.FOURTH);
    epoch = Epoch.createFirst(network.genesis());
    prover = model.store.findProver(model.rows.openSnapshot()).orElseThrow();
    entries = new Entry[(int) model.nextLedgerIndex];
    proposals = new Proposal[entries.length];
    model.versionsByKey.forEach((key, versions) -> versions.forEach(value -> addEntry(key, value)));
    entryTree = new MerkleTree(Arrays.asList(entries));
  }

  private void addEntry(ValueKey key, KeyValue value) {
    int index = (int) value.ledgerIndex();
    boolean isAtomic = index % 2 == 1;
    KeyChange change = new KeyChange(key.type(), key.key(), value.value());
    proposals[index] =
        new Proposal(
            TestNetwork.getMemberId(0),
            network.getEd25519Signer(TestNetwork.getMemberId(0)).getPublicKey(),
            isAtomic ? List.of(new KeyChange("other", "k" + index, "0"), change) : List.of(change),
            "",
            value.effectiveMs(),
            1_000_000,
            0);
    long previousIndex =
        value.version() == 1
            ? -1
            : model.versionsByKey.get(key).get((int) value.version() - 2).ledgerIndex();
    Entry.Decision.Count count =
        new Entry.Decision.Count(
            index,
            0,
            value.changedMs(),
            isAtomic ? List.of(-1L, previousIndex) : List.of(previousIndex));
    entries[index] =
        new Entry(
            index,
            HASH,
            0,
            value.changedMs(),
            new Entry.Decision(
                proposals[index].computeId(),
                Outcome.PASSED,
                "",
                HASH,
                0,
                HASH,
                100,
                0,
                0,
                isAtomic ? 1 : value.version(),
                isAtomic ? List.of(value.version()) : List.of(),
                Optional.of(count).filter(_ -> index >= entries.length / 3)));
  }

  @Override
  public VersionEntry proveEntry(long ledgerIndex) {
    int index = (int) ledgerIndex;
    return new VersionEntry(entries[index], proposals[index], entryTree.proveInclusion(index));
  }

  @Override
  public long getLedgerIndex(ValueKey key, long version) {
    lookupCount++;
    return model.versionsByKey.get(key).get((int) version - 1).ledgerIndex();
  }

  BlockHeader createHeader(boolean isMapComplete) {
    return new BlockHeader(
        0,
        epoch.snapshot().hash(),
        0,
        1,
        Views.BASE_VIEW,
        HASH,
        0,
        model.timestampMs,
        HASH,
        0,
        HASH,
        entries.length,
        entryTree.computeRoot(),
        HASH,
        Digest.ZERO,
        Digest.ZERO,
        Optional.of(new HeaderExtension(0, 0, HASH, prover.root(), isMapComplete)));
  }

  ValueWitness prove(ValueQuery query) {
    return switch (query) {
      case ValueQuery.Value value -> prover.proveValue(value, model.timestampMs);
      case ValueQuery.Keys keys -> prover.proveKeys(keys, model.timestampMs);
      case ValueQuery.History history -> prover.proveHistory(history, this);
    };
  }

  ValueAnswer verify(ValueQuery query, ValueWitness witness) {
    return ValueVerifier.verifyAnswer(createHeader(true), query, witness);
  }

  ValueAnswer read(ValueQuery query) {
    return verify(query, prove(query));
  }

  ValueProof createProof(ValueQuery query, ValueWitness witness, boolean isMapComplete) {
    return new ValueProof(
        query, witness, network.signHead(epoch, createHeader(isMapComplete)), List.of());
  }
}
