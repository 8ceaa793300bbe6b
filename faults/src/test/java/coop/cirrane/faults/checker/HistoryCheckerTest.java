package coop.cirrane.faults.checker;

import static coop.cirrane.faults.checker.HistoryFixture.TYPE;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.faults.history.Answer;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.ExpectedChoices;
import coop.cirrane.faults.history.History;
import coop.cirrane.faults.history.HistoryWriter;
import coop.cirrane.testbed.votes.DelayedPattern;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test adds one fault to a valid history, and expects exactly the promises that it breaks. */
class HistoryCheckerTest {
  private static final Digest OTHER_HASH = new Digest(1, 2, 3, 4);

  private final HistoryFixture fixture = new HistoryFixture();
  private final Answer.Decided lastReceipt;

  /** The ledger: key=1, a weight change, the boundary, an offense, key=2. */
  HistoryCheckerTest() {
    fixture.passProposal(TYPE, "key", "1");
    fixture.decideProposal(
        fixture.createProposal(ProposalType.WEIGHT_CHANGE, "node-0", "30"),
        Outcome.PASSED,
        "yyyy",
        100);
    fixture.changeEpoch("node-0", 30);
    fixture.events.add(new Event.DoubleSign(0, "node-3", 1, OffenseKind.DOUBLE_NOTARIZE));
    fixture.appendOffense(3, 3);
    lastReceipt = fixture.passProposal(TYPE, "key", "2");
  }

  private void assertBroken(Promise... expected) {
    HistoryChecker.Report report = HistoryChecker.checkHistory(fixture.toHistory());
    assertEquals(
        Set.of(expected), report.violationCounts().keySet(), report.violations().toString());
  }

  /** Each was true before the last receipt. */
  private List<Answer> listOutdatedAnswers() {
    return List.of(
        new Answer.LatestHead(4, fixture.computeRoot(4), null),
        new Answer.Undecided(lastReceipt.proposalId()),
        new Answer.OpenProposals(List.of(OTHER_HASH, lastReceipt.proposalId())),
        new Answer.CurrentValue(TYPE, "key", 0, "1"),
        new Answer.CurrentValue(TYPE, "key", -1, ""),
        new Answer.CurrentEpoch(0, fixture.epochs.getFirst().snapshot().hash()),
        new Answer.Page(3, 1, Event.FinalEntry.hashAll(fixture.items.subList(3, 4)), true),
        new Answer.SizeNotReached(5));
  }

  @Test
  void acceptsCurrentAnswersAlsoFromAFile(@TempDir Path directory) throws IOException {
    List.of(
            new Answer.LatestHead(5, fixture.computeRoot(5), lastReceipt.headId()),
            new Answer.CurrentValue(TYPE, "key", 4, "2"),
            new Answer.CurrentEpoch(1, fixture.epochs.getLast().snapshot().hash()),
            new Answer.Page(0, 5, Event.FinalEntry.hashAll(fixture.items), true),
            new Answer.Inclusion(1, 5, fixture.createTree().proveInclusion(1)),
            new Answer.SizeNotReached(6),
            new Answer.Undecided(OTHER_HASH),
            new Answer.DeadlinePassed(OTHER_HASH),
            new Answer.Accusation(fixture.items.get(3).entry()),
            new Answer.Unavailable("/v1/head", "503"))
        .forEach(fixture::addReply);
    fixture.events.add(new Event.FinalRead("node-0", true));
    assertBroken();

    History history = fixture.toHistory();
    Path file = directory.resolve("history.jsonl");
    try (HistoryWriter writer = new HistoryWriter(file, fixture.epochs.getFirst().genesis())) {
      history.events().stream().skip(1).forEach(writer::append);
    }
    assertEquals(
        HistoryChecker.checkHistory(history), HistoryChecker.checkHistory(History.read(file)));
  }

  @Test
  void acceptsOutdatedAnswersToRequestsThatStartedEarlier() {
    listOutdatedAnswers()
        .forEach(
            answer ->
                fixture.events.add(new Event.Reply(0, fixture.advanceTime(), "node-1", answer)));
    assertBroken();
  }

  @Test
  void catchesAChangedChoiceOfAnHonestNode() {
    fixture.events.add(new Event.ChangedChoice("node-3", OTHER_HASH, 0, 1, Choice.YES, Choice.NO));
    assertBroken();
    fixture.events.add(new Event.ChangedChoice("node-2", OTHER_HASH, 0, 1, Choice.YES, Choice.NO));
    assertBroken(Promise.CHOSEN_ONCE);
  }

  @ParameterizedTest(name = "key={0}")
  @ValueSource(strings = {"constant", "delayed/varying/1"})
  void excusesASecondChoiceOnlyAfterALostJournalAndAVaryingAnswer(String key) {
    Proposal proposal = fixture.createProposal(TYPE, key, "1");
    fixture.advanceSecond();
    fixture.advanceSecond();
    Digest id = fixture.decideProposal(proposal, Outcome.EXPIRED, "----", 0).proposalId();
    fixture.events.add(new Event.ChangedChoice("node-2", id, 0, 1, Choice.YES, Choice.NO));
    fixture.events.add(new Event.LostJournal("node-1", null));
    assertBroken(Promise.CHOSEN_ONCE);
    fixture.events.add(new Event.LostJournal("node-2", null));
    if (key.equals("constant")) {
      assertBroken(Promise.CHOSEN_ONCE);
    } else {
      assertBroken();
    }
  }

  @ParameterizedTest(name = "lossIndex={0}")
  @CsvSource({"0, false", "1, true", "2, false"})
  void excusesASecondChoiceOnlyOnAProposalThatWasOpenAtTheLoss(int lossIndex, boolean isExcused) {
    Proposal proposal = fixture.createProposal(TYPE, "delayed/varying/1", "1");
    long[] lossTimesNs = new long[3];
    lossTimesNs[0] = fixture.advanceTime();
    fixture.events.add(
        new Event.Submission(fixture.advanceTime(), proposal.computeId(), TYPE, proposal.key()));
    lossTimesNs[1] = fixture.advanceTime();
    fixture.advanceSecond();
    fixture.advanceSecond();
    Digest id = fixture.decideProposal(proposal, Outcome.EXPIRED, "----", 0).proposalId();
    lossTimesNs[2] = fixture.advanceTime();
    fixture.events.add(new Event.ChangedChoice("node-2", id, 0, 1, Choice.YES, Choice.NO));
    fixture.events.add(new Event.LostJournal("node-2", lossTimesNs[lossIndex]));
    if (isExcused) {
      assertBroken();
    } else {
      assertBroken(Promise.CHOSEN_ONCE);
    }
  }

  @Test
  void readsALostJournalWithoutATime(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("history.jsonl");
    new HistoryWriter(file, fixture.epochs.getFirst().genesis()).close();
    Files.writeString(
        file, "{\"event\":\"LostJournal\",\"node_id\":\"node-2\"}\n", StandardOpenOption.APPEND);
    assertEquals(new Event.LostJournal("node-2", null), History.read(file).events().getLast());
  }

  @Test
  void catchesABallotOfANodeWhoseWebhookDoesNotAnswer() {
    // Under half of the weight answers an expiring proposal, so node-2 does not.
    Proposal proposal =
        IntStream.range(0, 10_000)
            .mapToObj(index -> fixture.createProposal(TYPE, "delayed/varying/" + index, "1"))
            .filter(
                candidate ->
                    DelayedPattern.classify(candidate.computeId().word0())
                        == DelayedPattern.Kind.EXPIRING)
            .findFirst()
            .orElseThrow();
    fixture.advanceSecond();
    fixture.advanceSecond();
    fixture.decideProposal(proposal, Outcome.EXPIRED, "--y-", 25);
    assertBroken(Promise.THRESHOLDS_MET);
  }

  @Test
  void refusalForOverloadDoesNotSettleASubmission() {
    fixture.events.add(new Event.Submission(0, OTHER_HASH, TYPE, "key"));
    fixture.addReply(new Answer.Overloaded(OTHER_HASH, true));
    assertBroken(Promise.RECOVERY);
  }

  @Test
  void catchesAnOutcomeAfterAFinalRefusalForOverload() {
    Digest id = fixture.passProposal(TYPE, "refused", "1").proposalId();
    fixture.addReply(new Answer.Overloaded(id, false));
    assertBroken();
    fixture.addReply(new Answer.Overloaded(id, true));
    assertBroken(Promise.ONE_CHAIN);
  }

  @Test
  void catchesEachKindOfStaleAnswer() {
    for (Answer answer : listOutdatedAnswers()) {
      fixture.addReply(answer);
      assertBroken(Promise.NO_STALE_READS);
      fixture.events.removeLast();
    }
  }

  @Test
  void catchesAHeadOlderThanAnotherReadersHead() {
    fixture.events.add(
        new Event.Reply(0, 1, "node-1", new Answer.LatestHead(2, fixture.computeRoot(2), null)));
    fixture.events.add(
        new Event.Reply(2, 3, "node-2", new Answer.LatestHead(1, fixture.computeRoot(1), null)));
    assertBroken(Promise.NO_STALE_READS);
  }

  @Test
  void catchesEachKindOfAnswerFromAnotherChain() {
    for (Answer answer :
        List.of(
            new Answer.LatestHead(5, OTHER_HASH, null),
            new Answer.CurrentValue(TYPE, "key", 4, "3"),
            new Answer.CurrentEpoch(1, OTHER_HASH),
            new Answer.Page(0, 2, OTHER_HASH, false),
            new Answer.Inclusion(1, 5, fixture.createTree().proveInclusion(2)),
            new Answer.Consistency(2, 5, List.of(OTHER_HASH, OTHER_HASH)),
            new Answer.DeadlinePassed(lastReceipt.proposalId()),
            new Answer.Decided(OTHER_HASH, 2, OTHER_HASH, "yyy-", lastReceipt.headId()))) {
      fixture.addReply(answer);
      assertBroken(Promise.ONE_CHAIN);
      fixture.events.removeLast();
    }
  }

  @Test
  void catchesALostCommit() {
    fixture.items.removeLast();
    assertBroken(Promise.ONE_CHAIN);
  }

  @Test
  void catchesABrokenHashLink() {
    Entry entry =
        new Entry(
            5,
            OTHER_HASH,
            1,
            0,
            new Entry.Decision(
                fixture.createProposal(TYPE, "a", "1").computeId(),
                Outcome.PASSED,
                "",
                Digest.ZERO,
                0,
                Digest.ZERO,
                105,
                0,
                0,
                0));
    fixture.items.add(new Event.FinalEntry(entry, fixture.createProposal(TYPE, "a", "1"), null));
    assertBroken(Promise.ONE_CHAIN);
  }

  @Test
  void catchesACertificateBelowTheQuorum() {
    fixture.addHead(fixture.signHead(fixture.createHeader(fixture.computeRoot(5), Digest.ZERO), 2));
    assertBroken(Promise.CERTIFIED_COMMITS);
  }

  @Test
  void catchesAForgedCertificate() {
    BlockHeader header = fixture.createHeader(fixture.computeRoot(5), Digest.ZERO);
    fixture.addHead(
        new Head(
            header,
            fixture.signHead(header, 4).signers(),
            fixture.signHead(header, 2).signature()));
    assertBroken(Promise.CERTIFIED_COMMITS);
  }

  @Test
  void catchesTwoCertificatesForOneHeight() {
    fixture.addHead(fixture.signHead(fixture.createHeader(OTHER_HASH, Digest.ZERO), 3));
    assertBroken(Promise.CERTIFIED_COMMITS, Promise.ONE_CHAIN);
  }

  @Test
  void catchesTwoReceiptsForOneSlot() {
    fixture.addReply(new Answer.Decided(OTHER_HASH, 4, OTHER_HASH, "yyy-", lastReceipt.headId()));
    assertBroken(Promise.CERTIFIED_COMMITS, Promise.ONE_CHAIN);
  }

  @Test
  void catchesAnUnverifiableAnswer() {
    fixture.addReply(new Answer.Invalid("/v1/proposals", "a ballot signature is invalid"));
    assertBroken(Promise.CERTIFIED_COMMITS);
  }

  @Test
  void catchesAnOffenseWithoutAnEntry() {
    fixture.events.add(new Event.DoubleSign(0, "node-3", 1, OffenseKind.CONFLICTING_BALLOTS));
    assertBroken(Promise.OFFENSES_PROVEN);
  }

  @Test
  void catchesARepeatedOffenseEntry() {
    fixture.appendOffense(3, 3);
    assertBroken(Promise.OFFENSES_PROVEN);
  }

  @Test
  void catchesForgedEvidence() {
    fixture.events.add(new Event.DoubleSign(0, "node-2", 1, OffenseKind.DOUBLE_NOTARIZE));
    fixture.appendOffense(2, 3);
    assertBroken(Promise.OFFENSES_PROVEN);
  }

  @Test
  void catchesAnHonestNodeThatIsAccused() {
    fixture.appendOffense(1, 1);
    assertBroken(Promise.NO_FALSE_ACCUSATION);
  }

  @Test
  void catchesAPassBelowTheThreshold() {
    fixture.passProposal(ProposalType.TARIFF_PARAMETER, "at 80 of 105", "1");
    assertBroken();
    fixture.decideProposal(
        fixture.createProposal(ProposalType.TARIFF_PARAMETER, "at 75 of 105", "1"),
        Outcome.PASSED,
        "-yyy",
        75);
    assertBroken(Promise.THRESHOLDS_MET);
  }

  @Test
  void catchesAPassAfterTheDeadline() {
    Proposal proposal = fixture.createProposal(TYPE, "late", "1");
    fixture.advanceSecond();
    fixture.advanceSecond();
    fixture.decideProposal(proposal, Outcome.PASSED, "yyy-", 80);
    assertBroken(Promise.THRESHOLDS_MET);
  }

  @Test
  void catchesBallotsCountedUnderOldWeights() {
    fixture.decideProposal(fixture.createProposal(TYPE, "other", "1"), Outcome.PASSED, "yyy-", 75);
    assertBroken(Promise.THRESHOLDS_MET);
  }

  @Test
  void catchesABallotThatTheNodeDidNotCast() {
    fixture.passProposal(TYPE, "reject/key", "1");
    assertBroken(Promise.THRESHOLDS_MET);
  }

  @Test
  void catchesAnEarlyRejectionOrExpiry() {
    fixture.decideProposal(fixture.createProposal(TYPE, "a", "1"), Outcome.REJECTED, "y---", 30);
    fixture.decideProposal(fixture.createProposal(TYPE, "b", "1"), Outcome.EXPIRED, "y---", 30);
    assertEquals(
        Map.of(Promise.THRESHOLDS_MET, 2L),
        HistoryChecker.checkHistory(fixture.toHistory()).violationCounts());
  }

  @ParameterizedTest(name = "hasVotedThroughout={0}")
  @ValueSource(booleans = {true, false})
  void catchesAnExpiryWithoutTheBallotOfAVotingNode(boolean hasVotedThroughout) {
    Proposal proposal = fixture.createProposal(TYPE, "expiring", "1");
    for (int second = 1; second <= 10; second++) {
      fixture.advanceSecond();
      if (second == 3) {
        fixture.events.add(
            new Event.Submission(
                fixture.advanceTime(), proposal.computeId(), TYPE, proposal.key()));
      }
      if (hasVotedThroughout || second != 6) {
        fixture.passProposal(TYPE, "other", "1");
      }
    }
    fixture.decideProposal(proposal, Outcome.EXPIRED, "yy--", 55);
    if (hasVotedThroughout) {
      assertBroken(Promise.NO_LOST_BALLOTS);
    } else {
      assertBroken();
    }
  }

  /**
   * A proposal is submitted to node-0 at 3 s, and expires at 13 s without the ballot of node-2,
   * which votes throughout. A null time or ID omits its event.
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          # case, first receiver, faulty node, fault start, fault end, failover, opening, violation
          no fault,                      node-0,       ,      ,      ,      , 12054, true
          no recorded receiver,                , node-0,  2500, 11000,  9500, 12054, true
          fault of another node,         node-0, node-1,  2500, 11000,  9500, 12054, true
          fault before the delivery,     node-0, node-0,  1000,  2900,  9500, 12054, true
          fault after the forwarding,    node-0, node-0,  4000, 11000,  9500, 12054, true
          short fault,                   node-0, node-0,  2500,  5000,      , 12054, true
          prompt failover,               node-0, node-0,  2500, 11000,  4000, 12054, true
          late failover,                 node-0, node-0,  2500, 11000, 10500, 12054, true
          no failover,                   node-0, node-0,  2500, 11000,      , 12054, true
          opening before the margin,     node-0, node-0,  2500, 11000,  9500,  3100, true
          failover within the margin,    node-0, node-0,  2500, 11000,  9500,  9600, false
          recovery within the margin,    node-0, node-0,  2500,  9500,      ,  9600, false
          """)
  void excusesALateOpeningOnlyByAFaultOfTheReceivingNode(
      String description,
      String receiverId,
      String faultyId,
      Long faultStartMs,
      Long faultEndMs,
      Long failoverMs,
      long openedMs,
      boolean isViolation) {
    Proposal proposal = fixture.createProposal(TYPE, "expiring", "1", 12_999);
    Digest id = proposal.computeId();
    fixture.events.add(new Event.Submission(toNanos(3_000), id, TYPE, proposal.key()));
    if (receiverId != null) {
      fixture.events.add(new Event.Delivery(toNanos(3_000), id, receiverId));
    }
    if (faultyId != null) {
      fixture.events.add(new Event.Isolation(toNanos(faultStartMs), toNanos(faultEndMs), faultyId));
    }
    if (failoverMs != null) {
      fixture.events.add(new Event.Delivery(toNanos(failoverMs), id, "node-2"));
    }
    for (int second = 1; second <= 13; second++) {
      fixture.advanceSecond();
      fixture.passProposal(TYPE, "other", "1");
    }
    fixture.decideProposal(proposal, Outcome.EXPIRED, "yy--", 55);
    fixture.addRecordedBallots(proposal, openedMs, "yy--");

    if (isViolation) {
      assertBroken(Promise.NO_LOST_BALLOTS);
    } else {
      assertBroken();
    }
  }

  private static long toNanos(long timeMs) {
    return TimeUnit.MILLISECONDS.toNanos(timeMs);
  }

  @ParameterizedTest(name = "boundarySecond={0}")
  @ValueSource(ints = {5, 6, 8})
  void expectsABallotHoweverLateTheBoundaryIs(int boundarySecond) {
    Proposal proposal = fixture.createProposal(TYPE, "expiring", "1", 9_000);
    for (int second = 1; second <= 10; second++) {
      fixture.advanceSecond();
      if (second == 3) {
        fixture.events.add(
            new Event.Submission(
                fixture.advanceTime(), proposal.computeId(), TYPE, proposal.key()));
      }
      if (second == boundarySecond) {
        fixture.decideProposal(
            fixture.createProposal(ProposalType.WEIGHT_CHANGE, "node-3", "26"),
            Outcome.PASSED,
            "yyyy",
            105);
        fixture.changeEpoch("node-3", 26);
      }
      fixture.passProposal(TYPE, "other", "1");
    }
    fixture.decideProposal(proposal, Outcome.EXPIRED, "-yy-", 50);
    assertBroken(Promise.NO_LOST_BALLOTS);
  }

  @ParameterizedTest(name = "timelyCount={0}")
  @ValueSource(ints = {2, 3})
  void countsALateEntryUnderTheWeightsAndBallotsOfItsDeadline(int timelyCount) {
    Proposal proposal = fixture.createProposal(TYPE, "late", "1");
    fixture.advanceSecond();
    fixture.advanceSecond();
    fixture.decideProposal(
        fixture.createProposal(ProposalType.WEIGHT_CHANGE, "node-1", "26"),
        Outcome.PASSED,
        "yyyy",
        105);
    fixture.changeEpoch("node-1", 26);
    fixture.decideProposal(proposal, Outcome.PASSED, "yyy-", 80);
    fixture.addRecordedBallots(proposal, 0, "y".repeat(timelyCount));
    if (timelyCount == 3) {
      assertBroken();
    } else {
      assertBroken(Promise.THRESHOLDS_MET);
    }
  }

  @Test
  void catchesALateBallotThatTheWeightOfAnUncountedOneReplaces() {
    Proposal proposal = fixture.createProposal(TYPE, "late", "1");
    fixture.advanceSecond();
    fixture.advanceSecond();
    fixture.decideProposal(proposal, Outcome.PASSED, "yyy-", 80);
    fixture.addRecordedBallots(proposal, 0, "yy-y");
    assertBroken(Promise.THRESHOLDS_MET);
  }

  @ParameterizedTest(name = "key={0}")
  @ValueSource(strings = {"constant", "delayed/varying/1"})
  void excusesAConflictEntryOnlyAfterALostJournalAndAVaryingAnswer(String key) {
    Proposal proposal = fixture.createProposal(TYPE, key, "1");
    fixture.appendConflict("node-1", fixture.signRecordPair(1, fixture.nextProposalNumber));
    fixture.advanceSecond();
    fixture.advanceSecond();
    fixture.decideProposal(proposal, Outcome.EXPIRED, "----", 0);
    assertBroken(Promise.CHOSEN_ONCE);
    fixture.events.add(new Event.LostJournal("node-1", null));
    if (key.equals("constant")) {
      assertBroken(Promise.CHOSEN_ONCE);
    } else {
      assertBroken();
    }
  }

  @Test
  void catchesAConflictEntryWithTheRecordsOfAnotherNode() {
    fixture.appendConflict("node-3", fixture.signRecordPair(1, 0));
    assertBroken(Promise.OFFENSES_PROVEN);
  }

  @ParameterizedTest(name = "isOpenedBeforeBoundary={0}")
  @ValueSource(booleans = {false, true})
  void acceptsAnOffenseEntryOfALaterEpochOnlyOnAProposalOfTheOffensesEpoch(
      boolean isOpenedBeforeBoundary) {
    fixture.events.add(new Event.DoubleSign(0, "node-3", 0, OffenseKind.CONFLICTING_BALLOTS));
    fixture.decideProposal(
        fixture.createProposal(ProposalType.WEIGHT_CHANGE, "node-3", "26"),
        Outcome.PASSED,
        "yyyy",
        105);
    fixture.changeEpoch("node-3", 26);
    fixture.appendOffense(
        "node-3",
        fixture.signRecordPair(3, isOpenedBeforeBoundary ? 0 : fixture.nextProposalNumber - 1));
    if (isOpenedBeforeBoundary) {
      assertBroken();
    } else {
      assertBroken(Promise.OFFENSES_PROVEN);
    }
  }

  @Test
  void catchesAContradictionWithoutAnotherChoiceInTheBlocks() {
    fixture.appendOffense(
        "node-3",
        new Evidence.OfContradiction(1, 3, 0, fixture.signRecordPair(3, 0).second().record()));
    assertBroken(Promise.OFFENSES_PROVEN);
    fixture.events.add(new Event.ChangedChoice("node-3", OTHER_HASH, 7, 1, Choice.YES, Choice.NO));
    assertBroken(Promise.OFFENSES_PROVEN);
    fixture.events.add(new Event.ChangedChoice("node-3", OTHER_HASH, 0, 1, Choice.YES, Choice.NO));
    assertBroken();
  }

  @ParameterizedTest(name = "counted={0}, recorded={2}")
  @CsvSource({"yy--, 55, yyy-", "y---, 30, yy--", "yyy-, 80, yyy-"})
  void catchesAnExpiryThatTheTimelyBallotsContradict(
      String counted, long yesWeight, String recorded) {
    Proposal proposal = fixture.createProposal(TYPE, "expiring", "1");
    fixture.advanceSecond();
    fixture.advanceSecond();
    fixture.decideProposal(proposal, Outcome.EXPIRED, counted, yesWeight);
    fixture.addRecordedBallots(proposal, 0, recorded);
    assertBroken(Promise.THRESHOLDS_MET);
  }

  /** Passes a proposal without the ballot of node-2, and ends with the given recorded ballots. */
  private Digest passWithoutNode2(String key, long lifetimeMs, String recorded) {
    Proposal proposal =
        IntStream.range(0, 100)
            .mapToObj(index -> fixture.createProposal(TYPE, key, "" + index, lifetimeMs))
            .filter(
                candidate ->
                    fixture.epochs.getLast().snapshot().nodes().stream()
                        .allMatch(
                            node ->
                                new ExpectedChoices(fixture.epochs.getFirst().genesis())
                                        .getChoice(node, candidate.computeId(), candidate)
                                    == Choice.YES))
            .findFirst()
            .orElseThrow();
    fixture.decideProposal(proposal, Outcome.PASSED, "yy-y", 80);
    fixture.addRecordedBallots(proposal, 0, recorded);
    fixture.events.add(new Event.FinalRead("node-2", true));
    return proposal.computeId();
  }

  @ParameterizedTest(name = "recorded={0}")
  @CsvSource({"yyyy,", "yy-y, NO_LOST_BALLOTS", "yyny, THRESHOLDS_MET"})
  void expectsTheLateBallotOfEachNodeOnALongLivedProposal(String recorded, Promise broken) {
    passWithoutNode2("lasting", 3_600_000, recorded);
    assertBroken(broken == null ? new Promise[0] : new Promise[] {broken});
  }

  @Test
  void expectsALateBallotBeforeAShortDeadlineOnlyOfANodeThatVotedThroughout() {
    passWithoutNode2("short", 10_000, "yy-y");
    for (long second = -2; second <= 12; second++) {
      assertBroken();
      fixture.events.add(new Event.PromptVoters(second, List.of("node-2")));
    }
    assertBroken(Promise.NO_LOST_BALLOTS);
  }

  @Test
  void expectsAnAcknowledgedManualVoteUnlessItsDiskWasLostAfterwards() {
    Digest id = passWithoutNode2("delayed/manual/1", 3_600_000, "yy-y");
    assertBroken();
    fixture.events.add(new Event.LostJournal("node-2", fixture.advanceTime()));
    fixture.events.add(new Event.ManualVote(fixture.advanceTime(), "node-2", id, "late"));
    assertBroken(Promise.NO_LOST_BALLOTS);
    fixture.events.add(new Event.LostJournal("node-2", fixture.advanceTime()));
    assertBroken();
  }

  @Test
  void catchesWeightFromAStoppedNode() {
    fixture.events.add(new Event.Outage(0, fixture.advanceTime(), "node-1"));
    assertBroken(Promise.THRESHOLDS_MET);
  }

  @Test
  void catchesAProposalThatIsDecidedTwice() {
    fixture.decideProposal(
        requireNonNull(fixture.items.getFirst().proposal()), Outcome.PASSED, "yyy-", 80);
    assertBroken(Promise.DECIDED_ONCE);
  }

  @Test
  void catchesAWeightChangeWithoutADecision() {
    fixture.changeEpoch("node-1", 26);
    assertBroken(Promise.WEIGHTS_BY_DECISION);
  }

  @Test
  void catchesAPassedWeightChangeWithoutEffect() {
    fixture.decideProposal(
        fixture.createProposal(ProposalType.WEIGHT_CHANGE, "node-1", "26"),
        Outcome.PASSED,
        "yyyy",
        105);
    assertBroken(Promise.WEIGHTS_BY_DECISION);
  }

  @Test
  void catchesAProposalWithoutAReceipt() {
    fixture.events.add(new Event.Submission(0, OTHER_HASH, TYPE, "key"));
    assertBroken(Promise.RECOVERY);
  }

  @Test
  void catchesANodeThatNeverRecovers() {
    fixture.events.add(new Event.FinalRead("node-1", false));
    assertBroken(Promise.RECOVERY);
  }

  @Test
  void refusesAHistoryWithoutItsEnd() {
    List<Event> events = fixture.toHistory().events();
    assertEquals(
        Set.of(Promise.RECOVERY),
        HistoryChecker.checkHistory(new History(events.subList(0, events.size() - 1)))
            .violationCounts()
            .keySet());
  }
}
