package coop.cirrane.consensus.safety;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificateStoreTest {
  private static final Digest HASH = new Digest(0, 0, 0, 1);
  private static final Digest OTHER_HASH = new Digest(0, 0, 0, 2);

  private final SafetyFixture fixture = new SafetyFixture();
  private final CertificateStore store = fixture.certificates;

  @Test
  void startsAfterTheCommittedView() {
    CertificateStore restarted = new CertificateStore(40);

    assertEquals(41, restarted.getCurrentView());
    assertEquals(1, restarted.getCurrentWindow());
    assertEquals(40, restarted.getCommittedView());
    assertEquals(40, restarted.getNotarizedView());
    assertEquals(40, restarted.getFinalizedView());
    assertEquals(List.of(), restarted.getHighestCertificates());
  }

  @Test
  void theCurrentViewIsTheFirstAboveTheNotarizedOneThatNoNullificationCovers() {
    add(VoteKind.NOTARIZE, 3);
    assertEquals(4, store.getCurrentView());

    fixture.addNullification(5);
    fixture.addNullification(32);
    assertEquals(4, store.getCurrentView());
    assertTrue(store.isMissingCertificates());

    add(VoteKind.NOTARIZE, 4);
    assertEquals(64, store.getCurrentView());
    assertFalse(store.isMissingCertificates());
  }

  @Test
  void aGapIsNullifiedOnlyIfEachOfItsViewsIsCovered() {
    fixture.addNullification(5);
    fixture.addNullification(64);

    assertTrue(store.isGapNullified(4, 32));
    assertTrue(store.isGapNullified(63, 64));
    assertTrue(store.isGapNullified(63, 96));
    assertFalse(store.isGapNullified(3, 32));
    assertFalse(store.isGapNullified(30, 96));
    assertFalse(store.isGapNullified(62, 64));
  }

  @Test
  void keepsTheNullificationThatCoversTheMost() {
    fixture.addNullification(7);
    Certificate lowest = fixture.addNullification(5);
    fixture.addNullification(6);

    assertEquals(List.of(lowest), store.getHighestCertificates());
    assertTrue(store.isNeeded(Statement.createNullify(4)));
    assertFalse(store.isNeeded(Statement.createNullify(5)));
    assertFalse(store.isNeeded(Statement.createNullify(31)));
    assertTrue(store.isNeeded(Statement.createNullify(32)));
  }

  @Test
  void aFinalizationAlsoServesAsANotarization() {
    add(VoteKind.NOTARIZE, 3);
    assertFalse(store.isNeeded(new Statement(VoteKind.NOTARIZE, 3, HASH)));
    assertTrue(store.isNeeded(new Statement(VoteKind.FINALIZE, 3, HASH)));
    assertEquals(Views.BASE_VIEW, store.getFinalizedView());

    Certificate finalization = add(VoteKind.FINALIZE, 4);
    add(VoteKind.NOTARIZE, 4);
    assertEquals(Optional.of(finalization), store.findHighestNotarization());
    assertFalse(store.isNeeded(finalization.statement()));
    assertTrue(store.isNotarized(4, HASH));
    assertEquals(4, store.getFinalizedView());
  }

  @Test
  void aCertificateSaysNothingAboutAnotherBlock() {
    add(VoteKind.FINALIZE, 3);

    assertFalse(store.isNotarized(3, OTHER_HASH));
    assertFalse(store.isNotarized(2, HASH));
    assertTrue(store.isNeeded(new Statement(VoteKind.NOTARIZE, 3, OTHER_HASH)));
    assertTrue(store.isNeeded(new Statement(VoteKind.FINALIZE, 3, OTHER_HASH)));
  }

  @Test
  void aCommitKeepsOnlyTheCertificatesFromItsViewOn() {
    add(VoteKind.FINALIZE, 3);
    fixture.addNullification(4);
    Certificate committed = add(VoteKind.FINALIZE, 32);
    Certificate next = add(VoteKind.FINALIZE, 33);
    Certificate last = add(VoteKind.FINALIZE, 34);

    store.onCommitted(32);

    assertEquals(Optional.empty(), store.findNotarization(3));
    assertEquals(Optional.empty(), store.findFinalization(3));
    assertFalse(store.isGapNullified(3, 32));
    assertEquals(Optional.of(committed), store.findFinalization(32));
    assertEquals(List.of(last, next), List.copyOf(store.getUncommittedFinalizations()));
    assertFalse(store.isNeeded(new Statement(VoteKind.FINALIZE, 32, OTHER_HASH)));
  }

  @Test
  void aCommitWithoutACertificateMovesTheCurrentView() {
    store.onCommitted(9);

    assertEquals(10, store.getCurrentView());
  }

  @Test
  void theHighestCertificatesOmitANullificationBelowTheNotarizedView() {
    Certificate finalization = add(VoteKind.FINALIZE, 3);
    Certificate nullification = fixture.addNullification(4);
    Certificate notarization = add(VoteKind.NOTARIZE, 30);
    assertEquals(
        List.of(finalization, notarization, nullification), store.getHighestCertificates());

    Certificate lastOfWindow = add(VoteKind.NOTARIZE, 31);
    assertEquals(List.of(finalization, lastOfWindow), store.getHighestCertificates());
  }

  @Test
  void theFirstBlockOfAWindowTravelsWithTheCertificatesForItsParent() {
    fixture.addNullification(5);
    Certificate parent = add(VoteKind.NOTARIZE, 31);
    Certificate skipped = fixture.addNullification(32);
    Certificate highest = add(VoteKind.NOTARIZE, 64);

    assertEquals(
        List.of(parent, skipped),
        store.getJustification(fixture.forgeBlock(64, 31, HASH, 0).header()));
    assertEquals(
        List.of(highest), store.getJustification(fixture.forgeBlock(65, 64, HASH, 0).header()));
    assertEquals(
        List.of(highest), store.getJustification(fixture.forgeBlock(33, 32, HASH, 0).header()));
    assertEquals(List.of(parent, skipped, highest), store.getCertificatesFrom(31));
  }

  @ParameterizedTest
  @CsvSource({"23, false", "24, true"})
  void aFirstBlockTravelsWithTheFinalizationThatContinuesItsTerm(long view, boolean isIncluded) {
    add(VoteKind.FINALIZE, view);

    assertEquals(
        isIncluded ? List.of(store.findFinalization(view).orElseThrow()) : List.of(),
        store.getJustification(fixture.forgeBlock(32, 31, HASH, 0).header()));
  }

  @Test
  void theCertificatesForAPeerFitOneMessage() {
    add(VoteKind.FINALIZE, 0);
    add(VoteKind.NOTARIZE, 1);
    add(VoteKind.NOTARIZE, 2);
    LongStream.range(1, 200)
        .forEach(window -> fixture.addNullification(Views.getFirstView(window)));

    assertEquals(Message.MAX_CERTIFICATE_COUNT, store.getCertificatesFrom(1).size());
  }

  @ParameterizedTest
  @CsvSource({"13, 5, true", "12, 5, false", "13, 4, false"})
  void aNodeLagsIfManyViewsAndManyFinalizationsAreUncommitted(
      int viewCount, int finalizationCount, boolean expected) {
    store.onCommitted(100);
    for (int index = 0; index < finalizationCount; index++) {
      add(VoteKind.FINALIZE, 100 + viewCount - index);
    }

    assertEquals(expected, CatchUpRules.isLagging(store));
  }

  private Certificate add(VoteKind kind, long view) {
    return fixture.addCertificate(new Statement(kind, view, HASH));
  }
}
