package coop.cirrane.client;

import static coop.cirrane.core.receipt.VerificationException.check;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.api.EpochResponse;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.api.MerklePath;
import coop.cirrane.core.api.SubmissionResult;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.api.TallyResponse;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.receipt.ConsistencyProof;
import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.core.receipt.OpenBallots;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.receipt.VerifiedLegacyReceipt;
import coop.cirrane.core.receipt.VerifiedRangeReceipt;
import coop.cirrane.core.receipt.VerifiedReceipt;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Checks that a node's answers are authentic and that they answer the question. Thread-safe. */
final class AnswerVerifier {

  private final ClientContext context;
  private final ReceiptVerifier verifier;

  AnswerVerifier(ClientContext context) {
    this.context = context;
    verifier = context.getVerifier();
  }

  @CanIgnoreReturnValue
  static HeadResponse verifyFinalization(HeadResponse response, ReceiptVerifier verifier) {
    Head head = response.head();
    check(
        response.equals(
            head == null ? HeadResponse.EMPTY : HeadResponse.create(head, response.transitions())),
        "the fields of the response differ from its head");
    if (head != null) {
      verifier.verifyHead(head, response.transitions());
    }
    return response;
  }

  /** {@code minLedgerSize} is the greatest size that was verified before the request. */
  HeadResponse verifyHead(HeadResponse response, long minLedgerSize) {
    Optional.ofNullable(verifyFinalization(response, verifier).head())
        .ifPresent(context::recordVerifiedHead);
    check(
        response.ledgerSize() >= minLedgerSize,
        "ledger_size %s is below the size %s that this client has verified",
        response.ledgerSize(),
        minLedgerSize);
    return response;
  }

  VerifiedReceipt verifyReceipt(Receipt receipt, Digest proposalId) {
    VerifiedReceipt verified = verifier.verify(receipt);
    check(
        verified.proposalId().equals(proposalId),
        "the receipt is of proposal %s, expected %s",
        verified.proposalId(),
        proposalId);
    context.recordVerifiedHead(verified.head());
    return verified;
  }

  static SubmissionResult verifyAcknowledgment(
      SubmissionResult result, @Nullable Digest proposalId) {
    check(
        result.equals(SubmissionResult.create(proposalId, Optional.empty())),
        "the answer does not acknowledge the submission");
    return result;
  }

  static Receipt checkSelfContained(Receipt receipt) {
    check(
        receipt.transitions().size() == receipt.head().header().epoch(),
        "the receipt's transitions do not start at genesis");
    return receipt;
  }

  static List<Digest> verifyInclusion(MerklePath proof, Entry entry, BlockHeader header) {
    check(
        MerkleProofs.verifyInclusion(
            entry.computeHash(),
            entry.index(),
            header.ledgerSize(),
            proof.path(),
            header.ledgerRoot()),
        "the proof does not lead from entry %s to the head's ledger_root",
        entry.index());
    return proof.path();
  }

  static List<Digest> verifyConsistency(MerklePath proof, BlockHeader first, BlockHeader second) {
    ConsistencyProof.checkPath(first, second, proof.path());
    return proof.path();
  }

  static ChainSegment decodeBlocks(byte[] body, long fromHeight) {
    ChainSegment segment =
        ByteReader.decode(
            body,
            reader -> {
              check(
                  reader.readByte() == Domain.FORMAT_VERSION,
                  "the blocks have an unknown format version");
              return ChainSegment.read(reader);
            });
    check(
        segment.blocks().getFirst().header().height() == fromHeight,
        "the first block is not at height %s",
        fromHeight);
    return segment;
  }

  Epoch verifyNumberedEpoch(EpochResponse response, long number, long knownEpoch) {
    check(
        response.snapshot().epoch() == number
            && response.transitions().size() == number - knownEpoch,
        "the response is not of epoch %s",
        number);
    return verifyEpoch(response);
  }

  private Epoch verifyEpoch(EpochResponse response) {
    long number = response.snapshot().epoch();
    List<EpochTransition> transitions = response.transitions();
    Optional<Epoch> epoch =
        transitions.isEmpty()
            ? verifier.findEpoch(number)
            : Optional.of(verifier.verifyTransitions(transitions));
    return epoch
        .filter(derived -> derived.snapshot().equals(response.snapshot()))
        .orElseThrow(
            () ->
                new VerificationException(
                    "the transitions do not lead to the snapshot of epoch " + number));
  }

  TallyResponse verifyTally(TallyResponse response, Digest proposalId, ReadPoint point) {
    Tally expected;
    long openingHeight;
    if (response.receipt() == null) {
      OpenBallots open = requireNonNull(response.openBallots(), "open_ballots is missing");
      OpenBallots.Count count = verifier.verify(open, point);
      expected =
          Tally.create(
              count.epoch(), open.proposal(), null, count.choicesByNode(), count.choicesByNode());
      openingHeight = open.openingHeader().height();
    } else {
      expected =
          recountReceipt(
              verifyReceipt(response.receipt(), proposalId), response.lateBallots(), point);
      openingHeight = response.receipt().openingHeader().height();
    }
    check(
        response.tally().equals(expected) && expected.proposalId().equals(proposalId),
        "the tally differs from the ballots on proposal %s",
        proposalId);
    List<Long> heights = response.recordHeights();
    check(
        response.height() == point.height()
            && heights.size() == response.listUncountedRecords().size()
            && Comparators.isInOrder(heights, Comparator.naturalOrder())
            && heights.stream()
                .allMatch(height -> height > openingHeight && height <= point.height()),
        "the tally is not of height %s, or its record_heights are invalid",
        point.height());
    return response;
  }

  private Tally recountReceipt(
      VerifiedReceipt receipt, List<LateBallot> lateBallots, ReadPoint point) {
    check(
        receipt.entry().index() < point.ledgerSize(),
        "entry %s is after height %s",
        receipt.entry().index(),
        point.height());
    ChoiceVector allChoices =
        switch (receipt) {
          case VerifiedLegacyReceipt legacy -> verifier.verifyLateBallots(legacy, lateBallots);
          case VerifiedRangeReceipt range -> {
            check(
                lateBallots.isEmpty(),
                "a receipt of rules version 4 holds its late ballots itself");
            yield range.allChoicesByNode();
          }
        };
    return Tally.create(
        new Epoch(verifier.genesis(), receipt.snapshot()),
        receipt.proposal(),
        receipt.entry(),
        receipt.choicesByNode(),
        allChoices);
  }
}
