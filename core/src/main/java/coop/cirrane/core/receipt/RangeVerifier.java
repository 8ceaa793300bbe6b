package coop.cirrane.core.receipt;

import static coop.cirrane.core.receipt.VerificationException.check;

import com.google.common.collect.Lists;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.merkle.PartialMerkleTree;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.crypto.SignatureScheme;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Verifies the receipts of rules version 4, as docs/reference/protocol.md specifies. Thread-safe.
 */
final class RangeVerifier {
  private final SignatureScheme scheme;
  private final Digest ledgerId;
  private final EpochChainVerifier epochChain;
  private final SignatureCache signatures;

  RangeVerifier(
      SignatureScheme scheme,
      Digest ledgerId,
      EpochChainVerifier epochChain,
      SignatureCache signatures) {
    this.scheme = scheme;
    this.ledgerId = ledgerId;
    this.epochChain = epochChain;
    this.signatures = signatures;
  }

  List<VerifiedRangeReceipt> verifyBundle(RangeBundle bundle) {
    List<RangeBundle.Item> items = new ArrayList<>();
    Set<Long> epochNumbers = new HashSet<>();
    Set<Digest> openingSnapshotHashes = new HashSet<>();
    for (RangeBundle.Group group : bundle.groups) {
      openingSnapshotHashes.add(group.opening().header().snapshotHash());
      for (RangeBundle.Item item : group.items()) {
        check(
            item.entry().content() instanceof Entry.Decision decision
                && decision.count().isPresent(),
            "entry %s is not a decision of rules version 4",
            item.entry().index());
        addEpochNumbers(item, epochNumbers);
        items.add(item);
      }
    }
    var epochs = new ProofEpochs(epochChain, bundle.base, epochNumbers, openingSnapshotHashes);
    PartialMerkleTree ledger = verifyEntries(items, bundle);
    verifySignatures(bundle.newRecords, epochs);
    List<VerifiedRangeReceipt> receipts = new ArrayList<>(items.size());
    // The bundle that brought a record may be unverified yet, or may have been refused.
    Set<SharedRecord> unverifiedRecords = Collections.newSetFromMap(new IdentityHashMap<>());
    for (RangeBundle.Group group : bundle.groups) {
      receipts.addAll(verifyGroup(bundle.base, ledger, group, epochs, unverifiedRecords));
    }
    verifySignatures(unverifiedRecords, epochs);
    check(
        SignedProposal.verifyAll(
            scheme, ledgerId, Lists.transform(items, RangeBundle.Item::proposal)),
        "a member signature is invalid");
    return receipts;
  }

  static void addEpochNumbers(RangeBundle.Item item, Set<Long> epochNumbers) {
    long weightEpoch = item.count().weightEpoch();
    epochNumbers.add(weightEpoch);
    for (SharedRecord record : item.records()) {
      if (record.epochNumber != weightEpoch) {
        epochNumbers.add(record.epochNumber);
      }
    }
    item.lateRecords().forEach(record -> epochNumbers.add(record.epochNumber));
  }

  private static PartialMerkleTree verifyEntries(List<RangeBundle.Item> items, RangeBundle bundle) {
    BlockHeader head = bundle.base.head().header();
    List<Entry> entries =
        items.stream()
            .map(RangeBundle.Item::entry)
            .sorted(Comparator.comparingLong(Entry::index))
            .toList();
    return PartialMerkleTree.create(
            entries.stream().mapToLong(Entry::index).toArray(),
            Lists.transform(entries, Entry::computeHash),
            head.ledgerSize(),
            bundle.inclusionHashes)
        .filter(tree -> tree.root().equals(head.ledgerRoot()))
        .orElseThrow(
            () ->
                new VerificationException(
                    "inclusion_path does not lead to the head's ledger_root"));
  }

  private void verifySignatures(Collection<SharedRecord> records, ProofEpochs epochs) {
    Map<Long, List<SharedRecord>> recordsByEpoch =
        records.stream().collect(Collectors.groupingBy(record -> record.epochNumber));
    recordsByEpoch.forEach(
        (number, epochRecords) -> {
          Epoch epoch = epochs.getRangeEpoch(number);
          List<SharedRecord> unverified =
              epochRecords.stream().filter(record -> !record.isVerifiedIn(epoch)).toList();
          Digest epochKey = epoch.id().startMessage(Domain.RANGE_RECORD).toDigest();
          check(
              signatures.verifyAll(
                  Lists.transform(unverified, SharedRecord::toRecord),
                  (record, writer) -> writer.write(epochKey).write(record),
                  chunk -> RangeRecord.verifyAll(scheme, epoch, chunk)),
              "the signature of a record is invalid in epoch %s",
              number);
          unverified.forEach(record -> record.markVerified(epoch));
        });
  }

  private static List<VerifiedRangeReceipt> verifyGroup(
      ProofBase base,
      PartialMerkleTree ledger,
      RangeBundle.Group group,
      ProofEpochs epochs,
      Set<SharedRecord> unverifiedRecords) {
    BlockHeader opening = group.opening().header();
    var context =
        new VerifiedRangeReceipt.Context(base, ledger, verifyBatch(group), opening, group.links());
    AnchorChain anchors = new AnchorChain(group, getFirstNumber(group));
    List<VerifiedRangeReceipt> receipts = new ArrayList<>(group.items().size());
    int usedLinkCount = 0;
    for (RangeBundle.Item item : group.items()) {
      long requiredWeight = OutcomeRules.checkCount(item, opening, epochs);
      Epoch weightEpoch = epochs.getEpoch(item.count().weightEpoch());
      int linkCount = verifyColumn(item, weightEpoch, anchors, epochs, unverifiedRecords);
      for (SharedRecord record : item.lateRecords()) {
        linkCount = Math.max(linkCount, anchors.countLinksTo(record.anchor));
      }
      ChoiceVector allChoices = addLateChoices(item, weightEpoch.snapshot(), epochs);
      receipts.add(
          new VerifiedRangeReceipt(
              context, item, linkCount, weightEpoch.snapshot(), requiredWeight, allChoices));
      usedLinkCount = Math.max(usedLinkCount, linkCount);
    }
    check(usedLinkCount == group.links().size(), "the last of the anchors is that of no record");
    return receipts;
  }

  private static PartialMerkleTree verifyBatch(RangeBundle.Group group) {
    for (RangeBundle.Item item : group.items()) {
      check(
          item.decision().proposalId().equals(item.proposal().id())
              && item.decision().openingHash().equals(group.opening().anchor().hash()),
          "entry %s does not name the proposal and the opening header",
          item.entry().index());
    }
    BlockHeader opening = group.opening().header();
    return PartialMerkleTree.create(
            group.items().stream().mapToLong(item -> item.decision().position()).toArray(),
            Lists.transform(group.items(), item -> MerkleHashes.hashLeaf(item.proposal().id())),
            opening.batchSize(),
            group.batchHashes())
        .filter(tree -> tree.root().equals(opening.batchRoot()))
        .orElseThrow(
            () ->
                new VerificationException(
                    "batch_path does not lead to the opening header's batch_root"));
  }

  /** Returns the number of position 0. For a carried batch, the first anchor's log confirms it. */
  private static long getFirstNumber(RangeBundle.Group group) {
    RangeBundle.Item first = group.items().getFirst();
    long firstNumber =
        group
            .opening()
            .header()
            .extension()
            .map(HeaderExtension::firstProposalNumber)
            .orElse(first.count().proposalNumber() - first.decision().position());
    for (RangeBundle.Item item : group.items()) {
      check(
          firstNumber >= 0
              && item.count().proposalNumber() == firstNumber + item.decision().position(),
          "proposal_number %s is not that of the entry's position",
          item.count().proposalNumber());
    }
    return firstNumber;
  }

  /** Returns the number of links to the highest anchor of a counted record. */
  private static int verifyColumn(
      RangeBundle.Item item,
      Epoch weightEpoch,
      AnchorChain anchors,
      ProofEpochs epochs,
      Set<SharedRecord> unverifiedRecords) {
    Snapshot weights = weightEpoch.snapshot();
    ColumnProof column = new ColumnProof(item.column(), weights, item.decision());
    long number = item.count().proposalNumber();
    int linkCount = 0;
    Epoch epoch = weightEpoch;
    for (SharedRecord record : item.records()) {
      if (record.epochNumber != epoch.number()) {
        epoch = epochs.getRangeEpoch(record.epochNumber);
      }
      if (!record.isVerifiedIn(epoch)) {
        unverifiedRecords.add(record);
      }
      linkCount = Math.max(linkCount, anchors.countLinksTo(record.anchor));
      Choice choice = record.choices.get(number);
      if (choice == Choice.BLANK
          || record.epochNumber > weights.epoch()
          || !column.addSigners(record.getSigners(epoch.snapshot(), weights), choice)) {
        throw new VerificationException(
            "a record of epoch %s signs no counted ballot on proposal_number %s"
                .formatted(record.epochNumber, number));
      }
    }
    column.checkComplete();
    return linkCount;
  }

  /** Only a stand-alone receipt has late records, so they are among its new records. */
  private static ChoiceVector addLateChoices(
      RangeBundle.Item item, Snapshot weights, ProofEpochs epochs) {
    if (item.lateRecords().isEmpty()) {
      return item.column();
    }
    Choice[] choices = new Choice[weights.nodeCount()];
    Arrays.setAll(choices, item.column()::get);
    for (SharedRecord record : item.lateRecords()) {
      Snapshot recording = epochs.getRangeEpoch(record.epochNumber).snapshot();
      Choice choice = record.choices.get(item.count().proposalNumber());
      boolean addsBallot = false;
      for (int signerIndex : record.toRecord().attestation().listNodeIndexes(recording)) {
        int nodeIndex = SharedRecord.findSameVoter(recording, signerIndex, weights);
        if (nodeIndex >= 0 && choices[nodeIndex] == Choice.BLANK) {
          choices[nodeIndex] = choice;
          addsBallot = choice != Choice.BLANK;
        }
      }
      check(
          addsBallot && record.epochNumber >= weights.epoch(),
          "a late record of epoch %s adds no ballot",
          record.epochNumber);
    }
    return ChoiceVector.create(choices.length, index -> choices[index]);
  }
}
