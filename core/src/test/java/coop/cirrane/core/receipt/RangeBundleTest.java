package coop.cirrane.core.receipt;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.EncodedBody;
import coop.cirrane.core.block.PartsBody;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RangeBundleTest {
  private static final SignatureScheme SCHEME = ModelledSignatureScheme.INSTANCE;
  private static final KeyChange CHANGE = new KeyChange(ProposalType.DISPATCH_RULE, "key", "1");

  private final RangeChain chain =
      new RangeChain(
          SCHEME, RulesVersion.FOURTH, IntStream.range(0, 40).map(index -> 60 - index).toArray());
  private final RecordSelector selector = new RecordSelector(chain);
  private final CountingScheme scheme = new CountingScheme(SCHEME);
  private final ReceiptVerifier verifier = new ReceiptVerifier(scheme, chain.genesis());
  private final BundleReader reader = new BundleReader();
  private TestBundleWriter writer = new TestBundleWriter(chain, 0);

  private List<byte[]> writeBundles(List<Entry> entries) {
    return writer.writeBundles(
        chain.signHead(),
        entries.stream().map(entry -> chain.selectRecords(selector, entry, false)).toList());
  }

  @CanIgnoreReturnValue
  private List<VerifiedRangeReceipt> sendReceipts(List<Entry> entries) {
    List<VerifiedRangeReceipt> receipts = new ArrayList<>();
    writeBundles(entries)
        .forEach(bundle -> receipts.addAll(verifier.verify(reader.readBundle(bundle))));
    assertEquals(
        Set.copyOf(entries), Set.copyOf(Lists.transform(receipts, VerifiedReceipt::entry)));
    return receipts;
  }

  /** Changes a weight, gives a node one of two pairs of keys, replaces a node, or admits one. */
  private void closeEpoch(Random random) {
    NodeInfo node = chain.epoch().snapshot().getNode(random.nextInt(3));
    var putNode =
        new SnapshotChange.PutNode(
            chain.keys.createNode(node.nodeId(), node.weight(), random.nextInt(2)));
    switch (random.nextInt(6)) {
      case 0 ->
          chain.closeEpoch(new SnapshotChange.SetWeight(node.nodeId(), random.nextInt(1, 200)));
      case 1 -> chain.closeEpoch(new SnapshotChange.RemoveNode(node.nodeId()), putNode);
      case 2 ->
          chain.closeEpoch(
              new SnapshotChange.PutNode(
                  chain.keys.createNode("node-0010-" + chain.height(), 5, 0)));
      default -> chain.closeEpoch(putNode);
    }
  }

  @ParameterizedTest
  @EnumSource
  void provesEachDecisionThroughBoundariesInABundleAndAlone(RangeTraffic.Pattern pattern) {
    Random random = new Random(1);
    var traffic = new RangeTraffic(chain, pattern, 5, 1);
    var assembler = new ProofAssembler(chain);
    int receiptCount = 0;
    while (chain.height() < 400) {
      for (VerifiedRangeReceipt receipt : sendReceipts(traffic.commitBlock())) {
        RangeReceipt exported =
            receipt.toReceipt().withTransitions(assembler.listTransitions(0, receipt.head()));
        assertEquals(receipt.toSummary(), verifier.verify(exported).toSummary());
        if (receiptCount++ % 20 == 0) {
          RangeReceipt alone = chain.createReceipt(receipt.entry(), chain.epoch().number());
          RangeReceipt parsed = Json.parse(Json.toBytes(alone), RangeReceipt.class);
          assertEquals(
              receipt.choicesByNode(),
              new ReceiptVerifier(SCHEME, chain.epoch()).verify(parsed).choicesByNode());
        }
      }
      if (random.nextInt(12) == 0) {
        closeEpoch(random);
      }
    }
    assertTrue(receiptCount > 1_000, "receiptCount " + receiptCount);
  }

  @Test
  void splitsABacklogIntoBundlesBelowHalfARegionOfTheCollector() {
    var traffic = new RangeTraffic(chain, RangeTraffic.Pattern.DELAYED, 40, 2);
    List<Entry> backlog = new ArrayList<>();
    while (chain.height() < 150) {
      backlog.addAll(traffic.commitBlock());
    }
    int receiptCount = 0;
    for (byte[] encoding : writeBundles(backlog)) {
      assertTrue(encoding.length < 512 << 10, "byteCount " + encoding.length);
      receiptCount += verifier.verify(reader.readBundle(encoding)).size();
    }
    assertEquals(backlog.size(), receiptCount);
  }

  @Test
  void sendsAndVerifiesEachRecordOnce() {
    var traffic = new RangeTraffic(chain, RangeTraffic.Pattern.DELAYED, 40, 2);
    Set<EncodedRecord> records = Collections.newSetFromMap(new IdentityHashMap<>());
    List<List<Entry>> decisionsByBlock = new ArrayList<>();
    int sentCount = 0;
    while (chain.height() < 150) {
      List<Entry> decisions = traffic.commitBlock();
      decisions.forEach(
          entry -> chain.selectRecords(selector, entry, false).records.forEach(records::add));
      for (byte[] encoding : writeBundles(decisions)) {
        RangeBundle bundle = reader.readBundle(encoding);
        sentCount += bundle.newRecords.size();
        verifier.verify(bundle);
        decisionsByBlock.add(decisions);
      }
    }
    int receiptCount = decisionsByBlock.stream().mapToInt(List::size).sum();
    long expectedCount = (long) records.size() + receiptCount + decisionsByBlock.size();

    assertEquals(records.size(), sentCount);
    assertEquals(expectedCount, scheme.ed25519Count.sum() + scheme.blsCount.sum());

    // Another connection repeats only the members' signatures.
    List<Entry> last = decisionsByBlock.getLast();
    writer = new TestBundleWriter(chain, 0);
    verifier.verify(new BundleReader().readBundle(writeBundles(last).getFirst()));
    assertEquals(expectedCount + last.size(), scheme.ed25519Count.sum() + scheme.blsCount.sum());
  }

  /** Returns two decisions that share two records. {@code alterRecord} gets that of node 0. */
  private List<Entry> decideTwo(UnaryOperator<RangeRecord> alterRecord) {
    long first = chain.openProposal(60_000, CHANGE);
    long second = chain.openProposal(60_000, CHANGE);
    BlockHeader opening = chain.commitBlock();
    RangeChoices choices = RangeChoices.of(Map.of(first, Choice.YES, second, Choice.YES));
    chain.addRecord(alterRecord.apply(chain.signRecord(opening, choices, 0)));
    chain.addRecord(chain.signRecord(opening, choices, IntStream.range(1, 40).toArray()));
    List<Entry> entries =
        List.of(
            chain.addDecision(first, Outcome.PASSED), chain.addDecision(second, Outcome.PASSED));
    chain.commitBlock();
    return entries;
  }

  @Test
  void refusesAForgedRecordThatAnUnverifiedBundleBrought() {
    var forged = new VoterAttestation.Single(0, chain.keys.deriveSigner("other").sign(new byte[1]));
    List<Entry> entries =
        decideTwo(record -> new RangeRecord(record.anchor(), record.choices(), forged));
    RangeBundle first = reader.readBundle(writeBundles(entries.subList(0, 1)).getFirst());
    RangeBundle second = reader.readBundle(writeBundles(entries.subList(1, 2)).getFirst());

    assertEquals(List.of(), second.newRecords);
    for (RangeBundle bundle : List.of(second, first, second)) {
      assertEquals(
          "the signature of a record is invalid in epoch 0",
          assertThrows(VerificationException.class, () -> verifier.verify(bundle)).getMessage());
    }
  }

  @Test
  void sendsARecordAgainAfterBothEndsHaveDroppedIt() {
    List<Entry> entries = decideTwo(record -> record);
    sendReceipts(entries.subList(0, 1));
    chain.advanceTime(11_000);
    chain.commitBlock();

    RangeBundle bundle = reader.readBundle(writeBundles(entries.subList(1, 2)).getFirst());

    assertEquals(2, bundle.newRecords.size());
    assertEquals(entries.getLast(), verifier.verify(bundle).getFirst().entry());
  }

  @Test
  void continuesAfterAFailureInTheMiddleOfABundle() {
    List<Entry> entries = new ArrayList<>(decideTwo(record -> record));
    BundleWriter failing = new BundleWriter(chain, UnaryOperator.identity());
    Function<Entry, RecordSelection> select = entry -> chain.selectRecords(selector, entry, false);
    verifier.verify(
        reader.readBundle(
            failing.writeBundle(chain.signHead(), 0, entries.stream().map(select).iterator())));
    entries.addAll(decideTwo(record -> record));
    for (int count = 0; count < 2; count++) {
      Iterator<RecordSelection> broken =
          Iterators.transform(List.of(2, 4).iterator(), index -> select.apply(entries.get(index)));
      assertThrows(
          IndexOutOfBoundsException.class, () -> failing.writeBundle(chain.signHead(), 0, broken));
    }
    // A record's epoch is relative to the head's, so one that the failed bundle encoded is now
    // wrong.
    chain.closeEpoch();
    chain.commitBlock();
    RangeBundle bundle =
        reader.readBundle(
            failing.writeBundle(chain.signHead(), 0, entries.stream().map(select).iterator()));
    assertEquals(entries, Lists.transform(verifier.verify(bundle), VerifiedReceipt::entry));
    assertEquals(
        List.of(0L, 0L, 0L, 0L), Lists.transform(bundle.newRecords, record -> record.epochNumber));
  }

  @Test
  void startsAtAnEpochThatTheReaderHasLearnedElsewhere() {
    BundleWriter idle = new BundleWriter(chain, UnaryOperator.identity());
    for (int epochCount : List.of(1, 100)) {
      IntStream.range(0, epochCount).forEach(_ -> chain.closeEpoch());
      Entry entry = decideTwo(record -> record).getFirst();
      verifier.verify(chain.createReceipt(entry, verifier.getLatestEpoch().number()));
      RangeBundle bundle =
          reader.readBundle(
              idle.writeBundle(
                  chain.signHead(),
                  verifier.getLatestEpoch().number(),
                  List.of(chain.selectRecords(selector, entry, false)).iterator()));
      assertEquals(List.of(), bundle.transitions());
      assertEquals(entry, verifier.verify(bundle).getFirst().entry());
    }
  }

  @Test
  void theReadersOfAVerifierShareEqualRecordsAndNoOthers() {
    long number = chain.openProposal(60_000, CHANGE);
    BlockHeader opening = chain.commitBlock();
    RangeRecord record = chain.signRecord(opening, RangeChoices.of(Map.of(number, Choice.YES)), 0);
    var interner = new RecordInterner();
    var first = new SharedRecord(new EpochRecord(0, record));
    for (EpochRecord other :
        List.of(
            new EpochRecord(1, record),
            new EpochRecord(
                0,
                new RangeRecord(
                    new Anchor(opening.height(), Digest.ZERO),
                    record.choices(),
                    record.attestation())),
            new EpochRecord(
                0,
                new RangeRecord(
                    record.anchor(),
                    RangeChoices.of(Map.of(number, Choice.NO)),
                    record.attestation())))) {
      assertSame(first, interner.intern(first));
      assertEquals(other, interner.intern(new SharedRecord(other)).toEpochRecord());
    }
    byte[] encoding = writeBundles(decideTwo(UnaryOperator.identity())).getFirst();
    RangeBundle bundle = verifier.createBundleReader().readBundle(encoding);
    assertSame(
        bundle.newRecords.getFirst(),
        verifier.createBundleReader().readBundle(encoding).newRecords.getFirst());
  }

  /** Returns 200 yes choices, one per word, of which the last is replaced. */
  private static RangeChoices createLongChoices(Choice lastChoice) {
    Map<Long, Choice> choices = new HashMap<>();
    IntStream.range(0, 200).forEach(index -> choices.put(32L * index, Choice.YES));
    choices.put(32L * 199, lastChoice);
    return RangeChoices.of(choices);
  }

  @Test
  void decodesChoicesOnlyIfTheirBytesDifferFromKnownOnes() {
    var interner = new RecordInterner();
    byte[] encoding = createLongChoices(Choice.YES).encode();
    RangeChoices known = ByteReader.decode(encoding, interner::readChoices);
    assertSame(known, ByteReader.decode(encoding.clone(), interner::readChoices));

    byte[] truncated = Arrays.copyOf(encoding, encoding.length - 1);
    assertThrows(
        DecodingException.class, () -> ByteReader.decode(truncated, interner::readChoices));
    RangeChoices other = createLongChoices(Choice.NO);
    assertEquals(other, ByteReader.decode(other.encode(), interner::readChoices));
  }

  @Test
  void sendsAnOldSnapshotOnceAndNoOldTransition() {
    List<Entry> entries = decideTwo(record -> record);
    for (int count = 0; count < 100; count++) {
      chain.closeEpoch();
    }
    chain.commitBlock();
    writer = new TestBundleWriter(chain, 100);
    var trusting = new ReceiptVerifier(SCHEME, chain.epoch());
    int snapshotBytes = chain.getSnapshot(0).encode().length;

    byte[] first = writeBundles(entries.subList(0, 1)).getFirst();
    byte[] second = writeBundles(entries.subList(1, 2)).getFirst();

    assertTrue(
        first.length < snapshotBytes + 4_000 && second.length < 2_000,
        first.length + " and " + second.length);
    assertEquals(0, trusting.verify(reader.readBundle(first)).getFirst().snapshot().epoch());
    assertEquals(0, trusting.verify(reader.readBundle(second)).getFirst().snapshot().epoch());
  }

  /** Each of 40 nodes casts each of its ballots in a record of 4,096 words. */
  @Test
  void splitsABacklogOfTheLargestRecordsAndKeepsTheTableWithinItsLimit() {
    List<Entry> entries = new ArrayList<>();
    List<RecordSelection> selections = new ArrayList<>();
    for (int count = 0; count < 130; count++) {
      long number = chain.openProposal(60_000, CHANGE);
      BlockHeader opening = chain.commitBlock();
      var builder = new RangeChoices.Builder();
      long wordIndex = ChoiceWords.getWordIndex(number);
      while (builder.tryAddWord(wordIndex, ChoiceWords.ALL_MARKS)) {
        wordIndex++;
      }
      RangeChoices choices = builder.build();
      List<RangeRecord> records =
          IntStream.range(0, 40)
              .mapToObj(index -> chain.signRecord(opening, choices, index))
              .toList();
      chain.addBallot(number, Choice.YES, IntStream.range(0, 40).toArray());
      entries.add(chain.addDecision(number, Outcome.PASSED));
      var block = new RecordedBlock(chain.commitBlock(), chain.epoch().snapshot(), records);
      selections.add(
          selector.selectRecords(
              chain.getProposal(number), entries.getLast(), opening, List.of(block), false));
    }
    long totalSize = 130L * 40 * selections.getFirst().records.getFirst().tableSize;
    assertTrue(totalSize > SharedTable.MAX_SIZE, "totalSize " + totalSize);

    List<Entry> received = new ArrayList<>();
    for (byte[] bundle : writer.writeBundles(chain.signHead(), selections)) {
      verifier.verify(reader.readBundle(bundle)).forEach(receipt -> received.add(receipt.entry()));
    }

    assertEquals(entries, received);
  }

  @Test
  void refusesValuesBeyondTheLimitOfTheTable() {
    chain.commitBlock();
    int count = (int) (SharedTable.MAX_SIZE / SharedTable.getSize(chain.getSnapshot(0))) + 1;
    ByteWriter encoding =
        new ByteWriter()
            .writeByte(RangeBundle.FORMAT_VERSION)
            .writeCount(0)
            .write(chain.signHead());
    encoding.writeCount(0).writeCount(count);
    for (; count > 0; count--) {
      encoding.writeByte(SharedTable.SNAPSHOT_TAG).write(chain.getSnapshot(0));
    }

    String message =
        assertThrows(DecodingException.class, () -> reader.readBundle(encoding.toBytes()))
            .getMessage();

    assertTrue(String.valueOf(message).contains("shared values"), message);
  }

  @Test
  void aMutatedBundleIsRefusedOrProvesTheSameEntries() {
    var traffic = new RangeTraffic(chain, RangeTraffic.Pattern.DELAYED, 3, 3);
    List<Entry> entries = new ArrayList<>();
    while (entries.size() < 4) {
      entries.addAll(traffic.commitBlock());
    }
    chain.closeEpoch();
    chain.commitBlock();
    writer = new TestBundleWriter(chain, 1);
    var trusting = new ReceiptVerifier(SCHEME, chain.epoch());
    byte[] original = writeBundles(entries).getFirst();

    Fuzzer.fuzzBinary(
        original,
        new Random(1),
        4_000,
        input -> {
          RangeBundle bundle = new BundleReader().readBundle(input);
          List<VerifiedRangeReceipt> receipts;
          try {
            receipts = trusting.verify(bundle);
          } catch (VerificationException | IllegalArgumentException e) {
            assertFalse(Arrays.equals(original, input));
            return;
          }
          assertEquals(
              Set.copyOf(entries), Set.copyOf(Lists.transform(receipts, VerifiedReceipt::entry)));
        });
  }

  @Test
  void aBallotStaysRetiredWhenItsVoterReturnsToItsKeys() {
    long number = chain.openProposal(60_000, CHANGE);
    chain.commitBlock();
    chain.addBallot(number, Choice.NO, 0);
    chain.commitBlock();
    chain.closeEpoch(
        new SnapshotChange.PutNode(chain.keys.createNode(RangeChain.getNodeId(0), 60, 1)));
    chain.closeEpoch(
        new SnapshotChange.PutNode(chain.keys.createNode(RangeChain.getNodeId(0), 60, 0)));
    chain.addBallot(number, Choice.YES, IntStream.range(0, 40).toArray());
    Entry entry = chain.addDecision(number, Outcome.PASSED);
    chain.commitBlock();

    assertEquals(
        "y".repeat(40), sendReceipts(List.of(entry)).getFirst().choicesByNode().toString());
  }

  @Test
  void theSelectorRefusesBlocksThatLackACountedBallot() {
    Entry entry = decideTwo(record -> record).getFirst();

    assertThrows(
        IllegalArgumentException.class,
        () ->
            selector.selectRecords(
                chain.getProposal(0), entry, chain.getOpening(0), List.of(), false));
  }

  @Test
  void theWordIndexAndTheTrackerFindTheBallotsThatASearchFinds() {
    Random random = new Random(1);
    BlockHeader header = chain.commitBlock();
    List<RangeRecord> records = new ArrayList<>();
    List<Long> numbers = random.longs(400, 0, 1_000_000).boxed().toList();
    for (int index = 0; index < 40; index++) {
      Map<Long, Choice> choices = new HashMap<>();
      random
          .ints(50, 0, numbers.size())
          .forEach(item -> choices.put(numbers.get(item), Choice.values()[1 + random.nextInt(3)]));
      records.add(chain.signRecord(header, RangeChoices.of(choices), index));
    }
    BallotTracker tracker = new BallotTracker();
    Map<Long, BallotList> listsByNumber = new HashMap<>();
    for (long number : Set.copyOf(numbers)) {
      // One list in four has a deadline before the block, and one is no longer tracked.
      long deadlineMs = header.timestampMs() - (number % 4 == 0 ? 1 : 0);
      listsByNumber.put(number, tracker.trackNumber(number, deadlineMs, 10));
      if (number % 4 == 1) {
        tracker.untrackNumber(number);
      }
    }
    List<BodyPart> parts = Lists.transform(Lists.partition(records, 15), BodyPart.Records::new);
    var _ =
        tracker.addBlock(
            header, chain.epoch().snapshot(), new EncodedBody(PartsBody.encode(parts)));
    var block = new RecordedBlock(header, chain.epoch().snapshot(), records);
    for (long number : Iterables.concat(numbers, List.of(0L, 1_000_031L, 1L << 40))) {
      assertEquals(
          Lists.transform(records, record -> record.choices().get(number)),
          listChoices(block, number));
    }
    listsByNumber.forEach(
        (number, ballots) -> {
          Choice[] found = new Choice[40];
          Arrays.fill(found, Choice.BLANK);
          for (int index = 0; index < ballots.size(); index++) {
            EncodedRecord record = ballots.getRecord(index);
            assertEquals(records.get(record.index), record.decode().record());
            assertEquals(
                SharedTable.getSize(records.get(record.index).choices()), record.tableSize);
            found[record.index] = ballots.getChoice(index);
          }
          assertEquals(
              number % 4 < 2 ? Collections.nCopies(40, Choice.BLANK) : listChoices(block, number),
              List.of(found));
        });
  }

  @Test
  void aListKeepsOneBallotPerSignerAndEpoch() {
    BlockHeader anchor = chain.commitBlock();
    RangeRecord record = chain.signRecord(anchor, RangeChoices.of(Map.of(5L, Choice.NO)), 1);
    var body = new EncodedBody(PartsBody.encode(List.of(new BodyPart.Records(List.of(record)))));
    BallotTracker tracker = new BallotTracker();
    BallotList ballots = tracker.trackNumber(5, Long.MAX_VALUE, 10);
    for (int epochCount = 1; epochCount <= 2; epochCount++) {
      for (int blockCount = 0; blockCount < 3; blockCount++) {
        var _ = tracker.addBlock(chain.commitBlock(), chain.epoch().snapshot(), body);
      }
      assertEquals(epochCount, ballots.size());
      chain.closeEpoch();
    }
  }

  private static List<Choice> listChoices(RecordedBlock block, long number) {
    Choice[] found = new Choice[40];
    Arrays.fill(found, Choice.BLANK);
    block.visitBallots(number, (record, choice) -> (found[record.index] = choice) != Choice.BLANK);
    return List.of(found);
  }
}
