package coop.cirrane.core.receipt;

import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.block.TransitionRange;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.crypto.SignatureScheme;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The signed ballots on a proposal that has no outcome at a {@link ReadPoint}. It proves that the
 * chain opened the proposal, and that each record means it. It does not prove that the chain holds
 * these records and no others. Before rules version 4 it has neither anchors nor records, since the
 * upgrade voids the ballots on open proposals.
 *
 * @param proposalNumber 0 before rules version 4
 * @param anchors the links from {@code openingHeader}, through each record's anchor, to the block
 *     of the read
 * @param records in chain order
 * @param transitions from an epoch that the reader knows, and that no record precedes, to the epoch
 *     of the read
 */
public record OpenBallots(
    SignedProposal proposal,
    BlockHeader openingHeader,
    int position,
    List<Digest> batchPath,
    long proposalNumber,
    List<AnchorLink> anchors,
    List<EpochRecord> records,
    List<EpochTransition> transitions) {

  /** The choice of each node index of {@code epoch}. */
  public record Count(Epoch epoch, ChoiceVector choicesByNode) {}

  public OpenBallots {
    batchPath = List.copyOf(batchPath);
    anchors = List.copyOf(anchors);
    records = List.copyOf(records);
    transitions = TransitionRange.copyList(transitions);
  }

  public OpenBallots withTransitions(List<EpochTransition> replacement) {
    return new OpenBallots(
        proposal,
        openingHeader,
        position,
        batchPath,
        proposalNumber,
        anchors,
        records,
        replacement);
  }

  Count verify(SignatureScheme scheme, EpochChainVerifier epochChain, ReadPoint point) {
    checkOpening(point);
    Counter counter = new Counter(scheme);
    Epoch epoch = epochChain.followTransitions(transitions, point.epoch(), counter::addEpoch);
    check(
        Arrays.stream(counter.recordIndexes).filter(index -> index >= 0).distinct().count()
            == records.size(),
        "a record adds no ballot, is out of order, or lacks its epoch");
    check(
        SignedProposal.verifyAll(scheme, epoch.genesis().ledgerId(), List.of(proposal)),
        "the member signature is invalid");
    return new Count(epoch, ChoiceVector.create(epoch.snapshot().nodeCount(), counter::getChoice));
  }

  private void checkOpening(ReadPoint point) {
    check(
        MerkleProofs.verifyInclusion(
            MerkleHashes.hashLeaf(proposal.id()),
            position,
            openingHeader.batchSize(),
            batchPath,
            openingHeader.batchRoot()),
        "batch_path does not lead from position %s to the opening header's batch_root",
        position);
    if (!point.hasRecords()) {
      check(
          openingHeader.height() <= point.height() && records.isEmpty(),
          "height %s has no such opening, and no records",
          point.height());
      return;
    }
    long firstNumber = proposalNumber - position;
    check(
        firstNumber
            == openingHeader
                .extension()
                .map(HeaderExtension::firstProposalNumber)
                .orElse(Math.max(0, firstNumber)),
        "proposal_number %s is not that of position %s",
        proposalNumber,
        position);
    List<RangeBundle.Link> links =
        anchors.stream()
            .map(link -> new RangeBundle.Link(new SharedHeader(link.header()), link.logPath()))
            .toList();
    AnchorChain chain =
        new AnchorChain(
            new RangeBundle.Group(new SharedHeader(openingHeader), links, List.of(), List.of()),
            firstNumber);
    check(
        chain.countLinksTo(new Anchor(point.height(), point.blockHash())) == links.size(),
        "the anchors do not end at height %s",
        point.height());
    records.forEach(signed -> chain.countLinksTo(signed.record().anchor()));
  }

  /** Counts each voter's first ballot, and drops it when the voter leaves or changes a key. */
  private final class Counter {
    private final SignatureScheme scheme;
    private @Nullable Snapshot previous;

    /** By node index, the index of the record that counts, or -1. */
    int[] recordIndexes = {};

    int recordCount;

    Counter(SignatureScheme scheme) {
      this.scheme = scheme;
    }

    void addEpoch(Epoch epoch) {
      Snapshot snapshot = epoch.snapshot();
      int[] carried = new int[snapshot.nodeCount()];
      for (int index = 0; index < carried.length; index++) {
        int previousIndex =
            previous == null || recordCount == 0
                ? -1
                : SharedRecord.findSameKeys(snapshot, index, previous);
        carried[index] = previousIndex < 0 ? -1 : recordIndexes[previousIndex];
      }
      recordIndexes = carried;
      previous = snapshot;
      List<RangeRecord> epochRecords =
          records.stream()
              .skip(recordCount)
              .takeWhile(signed -> signed.epoch() == epoch.number())
              .map(EpochRecord::record)
              .toList();
      check(
          epochRecords.isEmpty() || RangeRecord.verifyAll(scheme, epoch, epochRecords),
          "the signature of a record is invalid in epoch %s",
          epoch.number());
      for (RangeRecord record : epochRecords) {
        for (int nodeIndex : record.attestation().listNodeIndexes(snapshot)) {
          if (recordIndexes[nodeIndex] < 0
              && record.choices().get(proposalNumber) != Choice.BLANK) {
            recordIndexes[nodeIndex] = recordCount;
          }
        }
        recordCount++;
      }
    }

    Choice getChoice(int nodeIndex) {
      int recordIndex = recordIndexes[nodeIndex];
      return recordIndex < 0
          ? Choice.BLANK
          : records.get(recordIndex).record().choices().get(proposalNumber);
    }
  }
}
