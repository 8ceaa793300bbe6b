package coop.cirrane.client;

import static coop.cirrane.core.receipt.VerificationException.check;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.EpochResponse;
import coop.cirrane.core.api.HeadProof;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.api.MerklePath;
import coop.cirrane.core.api.OpenBallots;
import coop.cirrane.core.api.OpenProposalList;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.api.SubmissionResult;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.api.TallyResponse;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.ConsistencyProof;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Checks that a node's answers are authentic and that they answer the question. Thread-safe. */
final class AnswerVerifier {
  private static final SignatureScheme SCHEME = NativeSignatureScheme.INSTANCE;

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

  Epoch verifyCurrentEpoch(EpochResponse response, long minNumber) {
    check(
        response.snapshot().epoch() >= minNumber,
        "epoch %s is before the verified epoch %s",
        response.snapshot().epoch(),
        minNumber);
    return verifyEpoch(response);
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

  TallyResponse verifyTally(TallyResponse response, Digest proposalId) {
    Tally tally = response.tally();
    Tally expected =
        response.receipt() == null
            ? recountOpenBallots(
                requireNonNull(response.openBallots(), "open_ballots is missing"), tally.epoch())
            : recountReceipt(verifyReceipt(response.receipt(), proposalId), response);
    check(
        tally.equals(expected) && tally.proposalId().equals(proposalId),
        "the tally differs from the ballots on proposal %s",
        proposalId);
    return response;
  }

  private Tally recountReceipt(VerifiedReceipt receipt, TallyResponse response) {
    ChoiceVector lateChoices = verifier.verifyLateBallots(receipt, response.lateBallots());
    return Tally.create(
        new Epoch(verifier.genesis(), receipt.snapshot()),
        receipt.proposal(),
        receipt.entry(),
        receipt.choicesByNode(),
        lateChoices);
  }

  /** Requires verified transitions. The verifier remembers only the recent epochs. */
  private Epoch getEpoch(long number, List<EpochTransition> transitions) {
    Epoch epoch =
        verifier
            .findEpoch(number)
            .orElseGet(
                () ->
                    verifier.verifyTransitions(
                        transitions.stream()
                            .filter(
                                transition -> transition.closingHead().header().epoch() < number)
                            .toList()));
    check(epoch.number() == number, "the transitions to epoch %s are missing", number);
    return epoch;
  }

  private Tally recountOpenBallots(OpenBallots open, long epochNumber) {
    BlockHeader header = open.openingHeader();
    Digest openingHash = header.computeHash();
    checkSignatures(List.of(open.proposal()));
    verifier.verifyTransitions(open.transitions());
    Epoch epoch = getEpoch(epochNumber, open.transitions());
    check(
        MerkleProofs.verifyInclusion(
            MerkleHashes.hashLeaf(open.proposal().id()),
            open.position(),
            header.batchSize(),
            open.batchPath(),
            header.batchRoot()),
        "batch_path does not lead from position %s to the opening header's batch_root",
        open.position());
    check(
        open.ballots().stream()
            .allMatch(
                record ->
                    record.fitsBatchSize(header.batchSize())
                        && record.verify(SCHEME, epoch, openingHash)),
        "a ballot signature is invalid");
    return open.toTally(epoch);
  }

  void verifyOpenProposals(OpenProposalList list, EntryQuery query) {
    check(
        list.proposals().size() <= query.pageSize(), "the page exceeds limit %s", query.pageSize());
    check(
        list.proposals().stream()
            .allMatch(
                item ->
                    item.proposal().id().equals(item.proposalId())
                        && query.matchesProposal(item.proposal().proposal())),
        "the list does not match the query");
    checkSignatures(Lists.transform(list.proposals(), OpenProposalList.Item::proposal));
  }

  private void checkSignatures(List<SignedProposal> proposals) {
    check(
        SignedProposal.verifyAll(SCHEME, verifier.genesis().ledgerId(), proposals),
        "a member signature is invalid");
  }

  EntryList verifyEntries(EntryList list, PageRules rules) {
    EntryQuery query = rules.query();
    rules.checkOrder(list);
    for (ProvenEntry item : list.entries()) {
      check(query.matches(item), "entry %s does not match the query", item.entry().index());
      check(
          !query.hasBallots() || item.proposal() == null || item.ballots() != null,
          "entry %s lacks its ballots",
          item.entry().index());
    }
    if (!list.entries().isEmpty()) {
      HeadProof proof = requireNonNull(list.proof(), "proof is missing");
      verifier.verifyHead(proof.head(), proof.transitions());
      list.checkEntries(SCHEME, verifier.genesis().ledgerId(), proof.head().header());
      context.recordVerifiedHead(proof.head());
    }
    return list;
  }
}
