package coop.cirrane.core.receipt;

import static coop.cirrane.core.receipt.SigningQuorum.OTHER_HASH;
import static coop.cirrane.core.receipt.SigningQuorum.SCHEME;
import static coop.cirrane.core.receipt.SigningQuorum.createFirstEpoch;
import static coop.cirrane.core.receipt.SigningQuorum.createHeader;
import static coop.cirrane.core.receipt.SigningQuorum.createNextEpoch;
import static coop.cirrane.core.receipt.SigningQuorum.signAggregate;
import static coop.cirrane.core.receipt.SigningQuorum.signHead;
import static coop.cirrane.core.receipt.SigningQuorum.signTransition;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.epoch.UnsupportedRulesException;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class EpochChainTest {
  private final Epoch first = createFirstEpoch(RulesVersion.THIRD);
  private final Epoch second = createNextEpoch(first);
  private final Epoch rivalSecond =
      createNextEpoch(first, new SnapshotChange.SetWeight("node-0", 26));
  private final ReceiptVerifier verifier = new ReceiptVerifier(SCHEME, first.genesis());

  @Test
  void aHeadNeedsACommitQuorum() {
    BlockHeader header = createHeader(0, first.snapshot().hash());

    assertEquals(first, verifier.verifyHead(signHead(first, header), List.of()));
    assertRefused(
        "lacks a valid finalization",
        () -> verifier.verifyHead(signHead(first, header, 0, 1), List.of()));
  }

  @Test
  void aHeadMustNameTheNumberAndTheSnapshotOfItsEpoch() {
    Head otherSnapshot = signHead(first, createHeader(0, OTHER_HASH));
    Head otherNumber = signHead(first, createHeader(1, first.snapshot().hash()));

    for (Head head : List.of(otherSnapshot, otherNumber)) {
      assertFalse(head.verify(SCHEME, first));
      assertRefused(
          "does not name the snapshot",
          () -> new EpochChainVerifier(SCHEME, first).checkHead(first, head));
    }
  }

  @Test
  void theTransitionsMustEndInTheEpochOfTheHead() {
    assertRefused(
        "the transitions end in epoch 1",
        () -> verifier.verifyHead(signHead(first), List.of(signTransition(first, second))));
  }

  @Test
  void remembersThe64HighestEpochsAndTheFirst() {
    assertEquals(first, verifier.verifyTransitions(List.of()));
    Epoch last = first;
    while (last.number() < 66) {
      Epoch next = createNextEpoch(last);
      assertEquals(next, verifier.verifyTransitions(List.of(signTransition(last, next))));
      last = next;
    }

    assertEquals(last, verifier.getLatestEpoch());
    assertEquals(Optional.of(first), verifier.findEpoch(0));
    assertEquals(Optional.empty(), verifier.findEpoch(2));
    assertEquals(3, verifier.findEpoch(3).orElseThrow().number());
  }

  @Test
  void aKnownTransitionIsNotAppliedAgain() {
    List<EpochTransition> transitions = List.of(signTransition(first, second));

    assertSame(verifier.verifyTransitions(transitions), verifier.verifyTransitions(transitions));
  }

  @Test
  void refusesASecondSnapshotForAKnownEpoch() {
    verifier.verifyTransitions(List.of(signTransition(first, second)));

    assertRefused(
        "conflicts with the known snapshot",
        () -> verifier.verifyTransitions(List.of(signTransition(first, rivalSecond))));
    assertEquals(second, verifier.getLatestEpoch());
  }

  @Test
  void retiredKeysCannotReplaceTheTrustedEpoch() {
    ReceiptVerifier trusting = new ReceiptVerifier(SCHEME, second);

    assertRefused(
        "conflicts with the known snapshot",
        () -> trusting.verifyTransitions(List.of(signTransition(first, rivalSecond))));
    assertEquals(second, trusting.getLatestEpoch());
    assertEquals(Optional.of(second), trusting.findEpoch(1));
    assertEquals(Optional.empty(), trusting.findEpoch(2));
  }

  @Test
  void anEpochOfALaterRulesVersionGetsNoVerdict() {
    Epoch later =
        createNextEpoch(first, new SnapshotChange.SetRulesVersion(RulesVersion.LATEST + 1));
    Head head = signHead(later);

    assertThrows(
        UnsupportedRulesException.class,
        () -> verifier.verifyHead(head, List.of(signTransition(first, later))));
    assertThrows(UnsupportedRulesException.class, () -> verifier.verifyHead(head, List.of()));
  }

  @Test
  void aTransitionNeedsAClosingHeadAndTheCanonicalChanges() {
    EpochTransition transition = signTransition(first, rivalSecond);
    Head closingHead = transition.closingHead();
    SnapshotChange change = transition.changes().getFirst();
    int maxCount = EpochTransition.MAX_CHANGE_COUNT;

    assertEquals(transition, ByteReader.decode(transition.encode(), EpochTransition::read));
    assertThrows(
        IllegalArgumentException.class, () -> new EpochTransition(signHead(first), List.of()));
    assertThrows(
        IllegalArgumentException.class,
        () -> new EpochTransition(closingHead, Collections.nCopies(maxCount + 1, change)));
    assertRefused(
        "redundant",
        () ->
            verifier.verifyTransitions(
                List.of(new EpochTransition(closingHead, Collections.nCopies(maxCount, change)))));
    assertRefused(
        "do not produce",
        () -> verifier.verifyTransitions(List.of(new EpochTransition(closingHead, List.of()))));
  }

  @Test
  void aConsistencyPathMustLinkTheTwoLedgers() {
    List<Digest> leaves = List.of(OTHER_HASH, Digest.ZERO, OTHER_HASH);
    MerkleTree tree = new MerkleTree(leaves);
    BlockHeader empty = signTransition(first, second).closingHead().header();
    BlockHeader older = createHeader(0, OTHER_HASH, new MerkleTree(leaves.subList(0, 1)));
    BlockHeader newer = createHeader(0, OTHER_HASH, tree);
    List<Digest> path = tree.proveConsistency(1, 3);

    ConsistencyProof.checkPath(older, newer, path);
    ConsistencyProof.checkPath(empty, newer, List.of());
    assertRefused("does not link", () -> ConsistencyProof.checkPath(older, newer, List.of()));
    assertRefused("does not link", () -> ConsistencyProof.checkPath(empty, newer, path));
  }

  @Test
  void aHeadIsMadeOnlyOfItsOwnFinalization() {
    Head head = signHead(first);
    Certificate finalization = head.toCertificate();

    assertEquals(head, Head.create(head.header(), finalization));
    assertEquals(head.header().computeHash(), finalization.blockHash());
    assertThrows(
        IllegalArgumentException.class,
        () -> Head.create(createHeader(0, OTHER_HASH), finalization));
  }

  @Test
  void aCertificateIsACompressedAggregateOfVotesOfItsEpoch() {
    Statement statement = new Statement(VoteKind.NOTARIZE, 7, OTHER_HASH);
    Attestation.Aggregate aggregate = signAggregate(statement.toSignedBytes(first.id()), 0, 1, 2);
    NodeSet signers = aggregate.signers();
    BlsSignature uncompressed = BlsSignature.fromBytes(new byte[BlsSignature.UNCOMPRESSED_LENGTH]);
    Certificate certificate = new Certificate(statement, signers, aggregate.signature());

    assertTrue(certificate.verify(SCHEME, first));
    assertEquals(
        statement, new Statement(certificate.kind(), certificate.view(), certificate.blockHash()));
    assertFalse(
        new Certificate(statement, NodeSet.of(5, IntStream.of(0, 1, 4)), aggregate.signature())
            .verify(SCHEME, first));
    assertThrows(
        IllegalArgumentException.class, () -> new Certificate(statement, signers, uncompressed));
    assertThrows(
        IllegalArgumentException.class,
        () -> new Head(signHead(first).header(), signers, uncompressed));
    assertThrows(
        IllegalArgumentException.class,
        () ->
            new Certificate(
                new Statement(VoteKind.PROPOSE, 7, OTHER_HASH), signers, aggregate.signature()));
  }

  private Certificate signCertificate(long view, int... signerIndexes) {
    Statement statement = new Statement(VoteKind.NOTARIZE, view, OTHER_HASH);
    Attestation.Aggregate aggregate =
        signAggregate(statement.toSignedBytes(first.id()), signerIndexes);
    return new Certificate(statement, aggregate.signers(), aggregate.signature());
  }

  @Test
  void eachCertificateOfAListNeedsAQuorumAndItsOwnSignature() {
    Certificate valid = signCertificate(7, 0, 1, 2);
    Certificate next = signCertificate(8, 0, 1, 2);
    Certificate forged = new Certificate(next.statement(), next.signers(), valid.signature());

    assertTrue(Certificate.verifyAll(SCHEME, first, List.of(valid, next)));
    assertFalse(Certificate.verifyAll(SCHEME, first, List.of(valid, forged)));
    assertFalse(Certificate.verifyAll(SCHEME, first, List.of(valid, signCertificate(8, 0, 1))));
  }

  @Test
  void headersLinkToAHeadOnlyAsConsecutiveBlocksOfItsEpoch() {
    BlockHeader parent = createChild(0, OTHER_HASH, Digest.ZERO);
    BlockHeader child = createChild(0, parent.computeHash(), Digest.ZERO);
    BlockHeader tail = createChild(0, parent.computeHash(), parent.computeHash());
    BlockHeader childOfTail = createChild(0, tail.computeHash(), Digest.ZERO);
    BlockHeader nextEpoch = createChild(1, parent.computeHash(), Digest.ZERO);

    assertTrue(signHead(first, child).isLinkedTo(List.of(parent, child)));
    assertTrue(signHead(first, tail).isLinkedTo(List.of(parent)));
    assertFalse(signHead(first, child).isLinkedTo(List.of(parent)));
    assertFalse(signHead(first, child).isLinkedTo(List.of(child, child)));
    assertFalse(signHead(first, childOfTail).isLinkedTo(List.of(tail, childOfTail)));
    assertFalse(signHead(second, nextEpoch).isLinkedTo(List.of(parent, nextEpoch)));
  }

  private static BlockHeader createChild(long epochNumber, Digest parentHash, Digest boundaryHash) {
    Digest zero = Digest.ZERO;
    return new BlockHeader(
        epochNumber,
        zero,
        0,
        1,
        Views.BASE_VIEW,
        parentHash,
        0,
        0,
        zero,
        0,
        zero,
        0,
        zero,
        zero,
        zero,
        boundaryHash);
  }

  private static void assertRefused(String expectedCause, Executable verify) {
    String cause = assertThrows(VerificationException.class, verify).getMessage();
    assertTrue(cause.contains(expectedCause), cause);
  }
}
