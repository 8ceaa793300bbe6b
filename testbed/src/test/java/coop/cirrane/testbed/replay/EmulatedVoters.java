package coop.cirrane.testbed.replay;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.ImmutableLongArray;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.testbed.votes.DelayedPattern;
import coop.cirrane.testbed.votes.DevnetPolicy;
import coop.cirrane.testbed.votes.VotePattern;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The policies and ballot signers of the emulated nodes, on one thread. Like a real node, a voter
 * signs no further record while its window of unrecorded ones is full.
 */
final class EmulatedVoters {
  private static final int TICK_MS = 10;

  /** Covers the longest delay of an answer, at which later ones are cut off. */
  private static final int TICK_COUNT = 1_024;

  /** The one-way delay of a block to a voter, and of a record to a leader. */
  private static final int NETWORK_DELAY_MS = 40;

  private static final int MIN_RECORD_INTERVAL_MS = 40;
  private static final int MAX_WORDS_PER_RECORD = 600;
  private static final int RING_WORD_COUNT = 1 << 14;

  static final int PAUSED_VOTER_COUNT = 3;

  /** A voter that returns replays the chain this many times faster than it grew. */
  private static final int REPLAY_SPEEDUP = 7;

  /** {@code blsSignature} is null unless equal records can form an aggregate. */
  record PendingRecord(RangeRecord record, BlsSignature blsSignature) {}

  private static final class VoterState {
    int index;
    VotePattern.Voter draws;
    DelayedPattern.Node webhook;
    int windowSize;
    int unrecordedCount;
    long nextSigningMs;

    /** A ring of the unsigned words from {@link #firstDueIndex} to {@link #lastDueIndex}. */
    final long[] dueWords = new long[RING_WORD_COUNT];

    long firstDueIndex = Long.MAX_VALUE;
    long lastDueIndex = -1;

    void addDueWord(long wordIndex, long word) {
      firstDueIndex = Math.min(firstDueIndex, wordIndex);
      lastDueIndex = Math.max(lastDueIndex, wordIndex);
      checkState(lastDueIndex - firstDueIndex < RING_WORD_COUNT, "too many unsigned words");
      dueWords[(int) (wordIndex % RING_WORD_COUNT)] += word;
    }

    boolean hasDueWords(long lastIndex) {
      return lastDueIndex >= 0 && firstDueIndex <= lastIndex;
    }

    RangeChoices takeDueWords(long lastIndex) {
      RangeChoices.Builder builder = new RangeChoices.Builder();
      for (int count = 0; firstDueIndex <= lastDueIndex; firstDueIndex++) {
        int slot = (int) (firstDueIndex % RING_WORD_COUNT);
        if (dueWords[slot] != 0) {
          if (count == MAX_WORDS_PER_RECORD || firstDueIndex > lastIndex) {
            break;
          }
          checkState(builder.tryAddWord(firstDueIndex, dueWords[slot]), "the record is too large");
          dueWords[slot] = 0;
          count++;
        }
      }
      if (firstDueIndex > lastDueIndex) {
        firstDueIndex = Long.MAX_VALUE;
        lastDueIndex = -1;
      }
      return builder.build();
    }
  }

  /** By tick, pairs of a word's index and voter, and the word. */
  private final ImmutableLongArray.Builder[] answersByTick =
      new ImmutableLongArray.Builder[TICK_COUNT];

  private final ReplayNetwork network;
  private final ScheduledExecutorService thread;
  private final Consumer<List<PendingRecord>> onRecords;
  private final BooleanSupplier isRealLeader;
  private final Map<Integer, VoterState> voters = new LinkedHashMap<>();
  private final NavigableMap<Long, Anchor> anchorsByFirstNumber = new TreeMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final NavigableMap<Long, Long> lastWordIndexesByTimeMs = new TreeMap<>();
  private long tick = System.currentTimeMillis() / TICK_MS;
  private long pauseMs;
  private long resumeMs;

  /** {@code onRecords} runs on {@code thread}, when the records reach the leader. */
  EmulatedVoters(
      ReplayNetwork network,
      ScheduledExecutorService thread,
      BooleanSupplier isRealLeader,
      Consumer<List<PendingRecord>> onRecords) {
    this.network = network;
    this.thread = thread;
    this.isRealLeader = isRealLeader;
    this.onRecords = onRecords;
    Snapshot snapshot = network.genesis.snapshot();
    DelayedPattern pattern = new DelayedPattern(WeightTable.fromSnapshot(snapshot));
    for (int index : network.streamEmulatedIndexes().toArray()) {
      NodeInfo node = network.getNode(index);
      VoterState voter = new VoterState();
      voter.index = index;
      voter.draws = VotePattern.Voter.create(node.nodeId(), node.memberId());
      voter.webhook = pattern.findNode(node.nodeId()).orElseThrow();
      voter.windowSize = (int) (1 + 512L * node.weight() / snapshot.totalWeight());
      voters.put(index, voter);
    }
    thread.scheduleAtFixedRate(this::runTicks, TICK_MS, TICK_MS, TimeUnit.MILLISECONDS);
  }

  /** Takes each block that an emulated node executes. Thread-safe. */
  void onBlock(Block block) {
    if (block.header().batchSize() > 0) {
      thread.schedule(() -> drawChoices(block), NETWORK_DELAY_MS, TimeUnit.MILLISECONDS);
    }
  }

  /** Takes records that a block holds, or that no block can hold. Thread-safe. */
  void releaseRecords(List<RangeRecord> records) {
    thread.schedule(
        () -> {
          for (RangeRecord record : records) {
            if (record.attestation() instanceof VoterAttestation.Single(int number, _)
                && voters.containsKey(number)) {
              VoterState voter = voters.get(number);
              // Without a spread, the light voters would all sign for the same blocks.
              voter.nextSigningMs =
                  Math.max(
                      voter.nextSigningMs,
                      voter.windowSize == 1
                          ? System.currentTimeMillis() + random.nextInt(2 * NETWORK_DELAY_MS)
                          : 0);
              voter.unrecordedCount = Math.max(0, voter.unrecordedCount - 1);
            }
          }
        },
        NETWORK_DELAY_MS,
        TimeUnit.MILLISECONDS);
  }

  /** Withholds the single records of the heaviest voters for {@code duration}. Thread-safe. */
  void pauseHeaviest(Duration duration) {
    thread.execute(
        () -> {
          pauseMs = System.currentTimeMillis();
          resumeMs = pauseMs + duration.toMillis();
        });
  }

  /** Returns the index of the last word that {@code voter} can sign. */
  private long getLastWordIndex(VoterState voter, long nowMs) {
    if (voter.index >= PAUSED_VOTER_COUNT || resumeMs == 0) {
      return Long.MAX_VALUE;
    }
    return nowMs < resumeMs
        ? -1
        : lastWordIndexesByTimeMs
            .floorEntry(pauseMs + REPLAY_SPEEDUP * (nowMs - resumeMs))
            .getValue();
  }

  private void drawChoices(Block block) {
    long firstNumber = block.header().extension().orElseThrow().firstProposalNumber();
    lastWordIndexesByTimeMs.put(
        block.header().timestampMs(),
        ChoiceWords.getWordIndex(firstNumber + block.header().batchSize() - 1));
    Anchor anchor = new Anchor(block.header().height(), block.hash());
    anchorsByFirstNumber.put(firstNumber, anchor);
    List<SignedProposal> proposals = block.listProposals();
    VotePattern[] patterns = new VotePattern[proposals.size()];
    long[] idPrefixes = new long[proposals.size()];
    int[] thresholds = new int[proposals.size()];
    Epoch epoch = Epoch.createFirst(network.genesis);
    for (int position = 0; position < patterns.length; position++) {
      KeyChange change = proposals.get(position).proposal().changes().getFirst();
      patterns[position] =
          change.key().startsWith(DevnetPolicy.BACKLOG_KEY_PREFIX)
              ? null
              : VotePattern.fromKey(change.key());
      idPrefixes[position] = proposals.get(position).id().word0();
      thresholds[position] = epoch.getType(change.type()).thresholdPercent();
    }
    if (Arrays.stream(patterns).allMatch(pattern -> pattern == VotePattern.UNANIMOUS)) {
      signUnanimous(anchor, firstNumber, patterns.length);
      return;
    }
    for (VoterState voter : voters.values()) {
      long responseMs =
          Arrays.asList(patterns).contains(VotePattern.DELAYED)
              ? Math.min(5_000, voter.webhook.getResponseDelayMs(idPrefixes[0]))
              : 0;
      long promptWord = 0;
      for (int position = 0; position < patterns.length; position++) {
        long number = firstNumber + position;
        long wordIndex = ChoiceWords.getWordIndex(number);
        long prefix = idPrefixes[position];
        if (patterns[position] == VotePattern.DELAYED) {
          long word =
              ChoiceWords.createWord(number, voter.webhook.getChoice(prefix, thresholds[position]));
          int delayMs = voter.webhook.getAnswerDelayMs(prefix, thresholds[position]);
          if (delayMs == 0) {
            promptWord |= word;
          } else if (word != 0) {
            addAnswer(voter, tick + (responseMs + delayMs) / TICK_MS, wordIndex, word);
          }
        } else if (patterns[position] != null) {
          promptWord |=
              ChoiceWords.createWord(
                  number, patterns[position].isYes(prefix, voter.draws) ? Choice.YES : Choice.NO);
        }
        if (promptWord != 0
            && (position == patterns.length - 1
                || ChoiceWords.getWordIndex(number + 1) > wordIndex)) {
          addAnswer(voter, tick + responseMs / TICK_MS, wordIndex, promptWord);
          promptWord = 0;
        }
      }
    }
  }

  /** A real leader gets each voter's two signatures, and an emulated one their aggregate. */
  private void signUnanimous(Anchor anchor, long firstNumber, int size) {
    RangeChoices choices =
        RangeChoices.of(
            LongStream.range(firstNumber, firstNumber + size)
                .boxed()
                .collect(Collectors.toMap(number -> number, _ -> Choice.YES)));
    byte[] message = RangeRecord.toSignedBytes(network.genesis.ledgerId(), anchor, choices);
    if (isRealLeader.getAsBoolean()) {
      List<BlsSignature> signatures = network.blsKeys.signEach(network.getNodeCount(), message);
      submitRecords(
          network
              .streamEmulatedIndexes()
              .mapToObj(
                  index ->
                      new PendingRecord(signRecord(index, anchor, choices), signatures.get(index)))
              .toList());
    } else {
      VoterAttestation attestation =
          new VoterAttestation.Aggregate(
              NodeSet.of(network.getNodeCount(), network.streamEmulatedIndexes()),
              network.blsKeys.signAggregate(network.streamEmulatedIndexes(), message));
      submitRecords(
          List.of(new PendingRecord(new RangeRecord(anchor, choices, attestation), null)));
    }
  }

  private void addAnswer(VoterState voter, long dueTick, long wordIndex, long word) {
    int slot = (int) (dueTick % TICK_COUNT);
    if (answersByTick[slot] == null) {
      answersByTick[slot] = ImmutableLongArray.builder(1_024);
    }
    answersByTick[slot].add(wordIndex << 16 | voter.index).add(word);
  }

  private void runTicks() {
    long nowMs = System.currentTimeMillis();
    for (; tick <= nowMs / TICK_MS; tick++) {
      int slot = (int) (tick % TICK_COUNT);
      if (answersByTick[slot] != null) {
        ImmutableLongArray answers = answersByTick[slot].build();
        answersByTick[slot] = null;
        for (int index = 0; index < answers.length(); index += 2) {
          long key = answers.get(index);
          voters.get((int) (key & 0xffff)).addDueWord(key >>> 16, answers.get(index + 1));
        }
      }
    }
    List<PendingRecord> records = new ArrayList<>();
    for (VoterState voter : voters.values()) {
      long lastWordIndex = getLastWordIndex(voter, nowMs);
      if (voter.hasDueWords(lastWordIndex)
          && voter.unrecordedCount < voter.windowSize
          && nowMs >= voter.nextSigningMs) {
        RangeChoices choices = voter.takeDueWords(lastWordIndex);
        Anchor anchor = anchorsByFirstNumber.floorEntry(choices.lastNumber()).getValue();
        records.add(new PendingRecord(signRecord(voter.index, anchor, choices), null));
        voter.unrecordedCount++;
        voter.nextSigningMs = nowMs + MIN_RECORD_INTERVAL_MS;
      }
    }
    submitRecords(records);
  }

  private RangeRecord signRecord(int index, Anchor anchor, RangeChoices choices) {
    return RangeRecord.sign(
        network.genesis.ledgerId(), anchor, choices, index, network.ed25519Keys.get(index));
  }

  private void submitRecords(List<PendingRecord> records) {
    if (!records.isEmpty()) {
      thread.schedule(() -> onRecords.accept(records), NETWORK_DELAY_MS, TimeUnit.MILLISECONDS);
    }
  }
}
