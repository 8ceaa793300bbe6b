package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.ordering.Proposer;
import coop.cirrane.consensus.recovery.Recovery;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.consensus.safety.RestartRules;
import coop.cirrane.consensus.sync.CertificateFetcher;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Views;
import coop.cirrane.simulation.byzantine.BehaviorKind;
import coop.cirrane.simulation.invariant.Violation;
import coop.cirrane.simulation.scenario.HolderCrashScenario;
import coop.cirrane.simulation.scenario.RandomScenario;
import coop.cirrane.simulation.scenario.VolumeScenario;
import coop.cirrane.simulation.scenario.VolumeScenario.Incident;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Shows that the random scenarios and invariants can fail. Each test changes a few methods in a
 * private copy of the classes, and expects a violation from seeds that pass without the change.
 */
public class PlantedFaultTest {
  private static final int MAX_SEED_COUNT = 500;
  private static final int NODE_COUNT = 4;

  /** Only a timely run checks these. */
  private static final String TIMELY_KINDS =
      ".*(DELAY|LOST_WINDOW|IDLE_WRITES|UNSAFE_RESUME|BALLOT_RATE).*";

  private final PatchingClassLoader classLoader = new PatchingClassLoader();

  @Test
  void keepingTheWeightsOfAnOldEpochIsCaught() {
    patch("ledger.page.PageTally", "adaptTo", replaceBody(code -> code.aload(0).areturn()));
    assertCaught("WRONG_OUTCOME");
  }

  @Test
  void leavingAPageWithoutItsTurnIsCaught() {
    patch("ledger.page.PageEditor", "needsTurn", returnConstant(false));
    assertCaught("WRONG_OUTCOME");
  }

  @Test
  void droppingTheChoicesOfAVoidRecordIsCaught() {
    patch("consensus.casting.PendingRecords", "releaseRecord", replaceArgument("setSigned", true));
    assertCaught("LOST_BALLOT");
  }

  @Test
  void aSignerThatForgetsItsChoicesIsCaught() {
    patch(
        "consensus.ballotsigning.ChoiceHistory",
        "getWord",
        replaceBody(code -> code.lconst_0().lreturn()));
    assertScenarioViolates("CHANGED_CHOICE", CastingRestartTest.class, "restartWithAnotherPolicy");
  }

  @Test
  void aCommitQuorumOneUnitTooSmallIsCaught() {
    patch("core.epoch.Quorums", "computeCommitQuorum", decrementResult());
    assertCaught("INVALID_HEAD|FORK");
  }

  @Test
  void aThresholdOneUnitTooSmallIsCaught() {
    patch("core.epoch.Quorums", "computeRequiredWeight", decrementResult());
    assertCaught("WRONG_OUTCOME");
  }

  @Test
  void aMissingReadBarrierIsCaught() {
    patch("consensus.read.ReadBarriers", "isSatisfied", returnConstant(true));
    assertCaught("STALE_READ");
  }

  @Test
  void aBarrierThatIgnoresTheRepliesIsCaught() {
    ClassDesc optional = ClassDesc.of(Optional.class.getName());
    patch(
        "consensus.protocol.Message$BarrierReply",
        "certificate",
        replaceBody(
            code -> code.invokestatic(optional, "empty", MethodTypeDesc.of(optional)).areturn()));
    assertCaught("STALE_READ");
  }

  @Test
  void aMissingJournalSyncIsCaught() {
    patch("simulation.cluster.SimulatedDisk", "syncJournal", replaceBody(CodeBuilder::return_));
    assertScenarioViolates("CONFLICTING_SIGNATURES", RecoveryTest.class, "losePowerAfterProposing");
  }

  /** Peers expose a journal that has lost many votes, so this one loses only its last record. */
  @Test
  void releasingASignatureBeforeItsSyncIsCaught() {
    patch(
        "simulation.cluster.SimulatedDisk",
        "syncJournal",
        (code, element) -> {
          code.with(element);
          if (element instanceof InvokeInstruction call && call.name().equalsString("size")) {
            code.iconst_1().isub();
          }
        });
    long seed =
        assertCaught("CONFLICTING_SIGNATURES|FORK|STALE_READ", Optional.empty(), NODE_COUNT);
    // Without the planted fault, that seed must violate nothing.
    new RandomScenario(seed).run();
  }

  @Test
  void ignoringTheTallyAfterALostJournalIsCaught() {
    patch("consensus.casting.PageChoices", "listBlankPositions", clearResult("getRecordedWord"));
    patch("consensus.casting.PageChoices", "removeSettled", clearResult("getRecordedWord"));
    assertScenarioViolates("CHANGED_CHOICE", SingleChoiceTest.class, "loseJournal");
  }

  @Test
  void lettingALeaderOmitALateNoIsCaught() {
    patch("consensus.ordering.InputPipeline", "needsBlock", returnConstant(false));
    assertScenarioViolates("LOST_BALLOT", LateBallotTest.class, "censorLateRecord");
  }

  private void assertScenarioViolates(String expectedKind, Class<?> owner, String scenarioName) {
    String violation =
        assertThrows(AssertionError.class, () -> classLoader.invokeStatic(owner, scenarioName))
            .getMessage();
    assertTrue(violation.startsWith(expectedKind), violation);
  }

  @Test
  void skippingAViewThatIsNotNullifiedIsCaught() {
    patch("consensus.safety.CertificateStore", "isGapNullified", returnConstant(true));
    assertCaught("UNJUSTIFIED_VOTE|FORK", BehaviorKind.SKIPS_VIEWS);
  }

  @Test
  void votingWithoutVerifyingSignaturesIsCaught() {
    patch("ledger.execution.StateMachine", "verifySignatures", returnConstant(true));
    patch("ledger.execution.StateMachine", "verifyParts", returnConstant(true));
    // The detector trusts such blocks too, and would end the run with a false accusation first.
    patch("consensus.evidence.RecordHolder", "holdRecords", replaceBody(CodeBuilder::return_));
    assertCaught("WRONG_OUTCOME", BehaviorKind.INVALID_BLOCKS);
  }

  @Test
  void fetchingBlocksWithoutABudgetIsCaught() {
    patch("consensus.sync.BlockBudget", "hasSpace", returnConstant(true));
    assertCaught("MEMORY", BehaviorKind.LARGE_ANCESTORS);
  }

  @Test
  void resumingOnThePeersClaimsOfRecoveryIsCaught() {
    patch(
        "consensus.safety.RestartRules",
        "mayResume",
        prependCode(
            code -> {
              code.aload(0).aload(1);
              callStatic(code, "isStallClaimed").iload(4).ior().istore(4);
            }));
    assertCaught("UNSAFE_RESUME", BehaviorKind.LIES_ABOUT_STATE);
  }

  public static boolean isStallClaimed(RestartRules.Quorum quorum, RestartRules.Answers answers) {
    return quorum.totalWeight() - answers.recoveringWeight() < quorum.commitWeight();
  }

  @Test
  void aFullQuotaThatRefusesNewRecordsIsCaught() {
    patch("consensus.evidence.RecordHolder", "replaceRecords", replaceBody(CodeBuilder::return_));
    assertScenarioViolates(
        "expected: <[CONFLICTING_BALLOTS]> but was: <[]>",
        HiddenOffenseTest.class,
        "padBeforeConflictingBallots");
  }

  @Test
  void losingSignaturesInACrashIsCaught() {
    patch("consensus.evidence.OffenseDetector", "restoreEntry", replaceBody(CodeBuilder::return_));
    String violation =
        (String) classLoader.invokeStatic(PlantedFaultTest.class, "findHolderCrashViolation");
    assertTrue(violation.startsWith(Violation.Kind.EVIDENCE_DELAY.name()), violation);
  }

  static String findHolderCrashViolation() {
    try {
      LongStream.range(0, 10).forEach(seed -> new HolderCrashScenario(seed).run());
      return "no violation";
    } catch (Violation violation) {
      return String.valueOf(violation.getMessage());
    }
  }

  @Test
  void proposingAnUncheckedSumOfValidSignaturesIsCaught() {
    patch("consensus.records.Aggregator", "createAggregates", replaceResult("verifyAll", true));
    assertCaught(
        "LOST_WINDOW|(PROPOSAL|EXPIRY)_DELAY|FALSE_ACCUSATION",
        Optional.of(BehaviorKind.CANCELLING_KEYS),
        7);
  }

  @Test
  void countingAContradictionWithoutAnEntryIsCaught() {
    patch("ledger.engine.EvidenceLog", "addContradiction", replaceBody(CodeBuilder::return_));
    patch("ledger.engine.EvidenceLog", "isNewContradiction", returnConstant(false));
    patch("consensus.evidence.RecordHolder", "addRecord", replaceBody(CodeBuilder::return_));
    assertCaught("UNPROVED_CONFLICT", BehaviorKind.COVERT_CONFLICTING_BALLOTS);
  }

  @Test
  void enteringAnOffenderInOnlyOneEpochIsCaught() {
    patch("ledger.table.StateKeys", "forOffense", prependCode(code -> code.lconst_0().lstore(1)));
    assertCaught("UNPROVED_CONFLICT", BehaviorKind.COVERT_CONFLICTING_BALLOTS);
  }

  @Test
  void countingABallotAfterTheDeadlineIsCaught() {
    patch(
        "ledger.page.PageLayout", "markUnexpired", prependCode(code -> code.lconst_0().lstore(1)));
    assertCaught("WRONG_OUTCOME");
  }

  @Test
  void followingTheNullifyVoteOfOneNodeIsCaught() {
    patch(
        "consensus.pacing.NullifyVotes",
        "includesHonestNode",
        replaceBody(code -> code.lload(1).lconst_0().lcmp().ireturn()));
    assertCaught("IDLE_WRITES|LOST_WINDOW|PROPOSAL_DELAY", BehaviorKind.ENDS_WINDOWS);
  }

  @Test
  void lettingALeaderOmitInputsIsCaught() {
    patch(
        "consensus.pacing.Pacemaker",
        "getWindowLimitMs",
        replaceBody(code -> code.ldc(60_000L).lreturn()));
    assertCaught("(PROPOSAL|EXPIRY)_DELAY", BehaviorKind.ADAPTIVE_LEADER);
  }

  @Test
  void extendingAnUnnotarizedBlockOfThePreviousLeaderIsCaught() {
    patch(
        "consensus.ordering.Proposer",
        "extendBlock",
        prependCode(
            code -> {
              callStatic(code.aload(0).aload(3).lload(4), "findUnnotarizedChild").astore(3);
              callStatic(code.aload(0).aload(3).lload(1), "getBlockView").lstore(1);
            }));
    assertScenarioViolates("LOST_WINDOW", BadLeaderTest.class, "sendBlockToSuccessorOnly");
  }

  /** Returns {@code parentHash} unless it has an executed child from the previous window on. */
  public static Digest findUnnotarizedChild(Proposer proposer, Digest parentHash, long view)
      throws ReflectiveOperationException {
    return ((BlockTree) readField(proposer, "tree"))
        .getBlocksFrom(Views.getFirstView(Views.getWindow(view) - 1)).stream()
            .filter(block -> block.view() < view && block.getExecuted() != null)
            .filter(block -> block.header().parentHash().equals(parentHash))
            .map(PendingBlock::hash)
            .findFirst()
            .orElse(parentHash);
  }

  public static long getBlockView(Proposer proposer, Digest blockHash, long defaultView)
      throws ReflectiveOperationException {
    PendingBlock block = ((BlockTree) readField(proposer, "tree")).find(blockHash);
    return block == null ? defaultView : block.view();
  }

  private static Object readField(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  @Test
  void recordingBallotsWithoutATokenIsCaught() {
    patch(
        "ledger.tally.SignerBudgets", "getWaitMs", replaceBody(code -> code.lconst_0().lreturn()));
    assertScenarioViolates("BALLOT_RATE", BadLeaderTest.class, "fragmentBallots");
  }

  @Test
  void aFirstStartThatEveryProcessRepeatsIsCaught() {
    patch(
        "consensus.recovery.Recovery",
        "tick",
        prependCode(code -> callStatic(code.aload(0), "repeatFirstStart")));
    assertCaught("FORK|STALE_READ|CONFLICTING_SIGNATURES", Incident.LOST_VOLUME);
  }

  public static void repeatFirstStart(Recovery recovery) {
    var _ = recovery.allowFirstStart();
  }

  @Test
  void resumingBelowTheJournalsEpochIsCaught() {
    patch(
        "consensus.safety.RestartRules",
        "decidePermission",
        prependCode(code -> code.lconst_0().lstore(2)));
    assertCaught("STALE_READ", Incident.RESTORED_LEDGER);
  }

  @Test
  void ignoringALostVoteAfterAResumeIsCaught() {
    patch("consensus.recovery.Recovery", "onReply", replaceResult("hasAnswered", true));
    assertCaught("UNSAFE_RESUME", Incident.ROLLBACK);
  }

  @Test
  void aCertificateRequestThatCannotBeContinuedIsCaught() {
    patch(
        "consensus.sync.CertificateFetcher",
        "getRequestView",
        replaceBody(code -> callStatic(code.aload(0), "getNotarizedView").lreturn()));
    assertCaught("LIVENESS", Incident.OUTAGE);
  }

  public static long getNotarizedView(CertificateFetcher fetcher)
      throws ReflectiveOperationException {
    return ((CertificateStore) readField(fetcher, "certificates")).getNotarizedView();
  }

  private void assertCaught(String expectedKinds, Incident incident) {
    String violation =
        (String)
            classLoader.invokeStatic(
                PlantedFaultTest.class, "findVolumeViolation", incident.name());
    assertTrue(violation.matches("(?s)seed \\d+: (" + expectedKinds + ").*"), violation);
  }

  static String findVolumeViolation(String incidentName) {
    for (long seed = 0; seed < MAX_SEED_COUNT; seed++) {
      try {
        new VolumeScenario(seed).run(Incident.valueOf(incidentName));
      } catch (Violation violation) {
        return "seed " + seed + ": " + violation.getMessage();
      }
    }
    return "no violation";
  }

  private void patch(String className, String methodName, CodeTransform transform) {
    classLoader.patchMethod("coop.cirrane." + className, methodName, transform);
  }

  /** Runs the seeds of the sweep, or with {@code behaviors} those that have only that behavior. */
  private void assertCaught(String expectedKinds, BehaviorKind... behaviors) {
    assertCaught(expectedKinds, Arrays.stream(behaviors).findFirst(), NODE_COUNT);
  }

  /** Returns the seed that shows the violation. */
  @CanIgnoreReturnValue
  private long assertCaught(String expectedKinds, Optional<BehaviorKind> behavior, int nodeCount) {
    String violation =
        (String)
            classLoader.invokeStatic(
                PlantedFaultTest.class,
                "findViolation",
                behavior.map(BehaviorKind::name),
                nodeCount,
                expectedKinds.matches(TIMELY_KINDS));
    assertTrue(violation.matches("(?s)seed \\d+: (" + expectedKinds + ").*"), violation);
    return Long.parseLong(violation.substring("seed ".length(), violation.indexOf(':')));
  }

  static String findViolation(
      Optional<String> behaviorName, Integer nodeCount, Boolean needsTimelyRun) {

    for (long seed = 0; seed < MAX_SEED_COUNT; seed++) {
      RandomScenario scenario =
          behaviorName.isPresent()
              ? new RandomScenario(seed, nodeCount, BehaviorKind.valueOf(behaviorName.get()))
              : new RandomScenario(seed);

      if (needsTimelyRun && !scenario.isTimely()) {
        continue;
      }
      try {
        scenario.run();
      } catch (Violation violation) {
        if (!violation.getMessage().startsWith(Violation.Kind.LIVENESS.name())) {
          return "seed " + seed + ": " + violation.getMessage();
        }
      } catch (RuntimeException crash) {
        // A planted fault can also crash a replica, which says nothing about the invariants.
      }
    }
    return "no violation in " + MAX_SEED_COUNT + " seeds";
  }

  private static CodeBuilder callStatic(CodeBuilder code, String methodName) {
    Method method =
        Arrays.stream(PlantedFaultTest.class.getMethods())
            .filter(candidate -> candidate.getName().equals(methodName))
            .findFirst()
            .orElseThrow();
    return code.invokestatic(
        ClassDesc.of(PlantedFaultTest.class.getName()),
        methodName,
        MethodType.methodType(method.getReturnType(), method.getParameterTypes())
            .describeConstable()
            .orElseThrow());
  }

  private static CodeTransform returnConstant(boolean value) {
    return replaceBody(code -> code.loadConstant(value ? 1 : 0).ireturn());
  }

  private static CodeTransform replaceBody(Consumer<CodeBuilder> emitBody) {
    return ((CodeTransform) (_, _) -> {}).andThen(prependCode(emitBody));
  }

  private static CodeTransform prependCode(Consumer<CodeBuilder> emitCode) {
    return new CodeTransform() {
      @Override
      public void atStart(CodeBuilder code) {
        emitCode.accept(code);
      }

      @Override
      public void accept(CodeBuilder code, CodeElement element) {
        code.with(element);
      }
    };
  }

  /** Replaces the result of each call of a method that returns a boolean. */
  private static CodeTransform replaceResult(String calleeName, boolean value) {
    return (code, element) -> {
      code.with(element);
      if (element instanceof InvokeInstruction call && call.name().equalsString(calleeName)) {
        code.pop().loadConstant(value ? 1 : 0);
      }
    };
  }

  /** Replaces the last argument, a boolean, of each call of a method. */
  private static CodeTransform replaceArgument(String calleeName, boolean value) {
    return (code, element) -> {
      if (element instanceof InvokeInstruction call && call.name().equalsString(calleeName)) {
        code.pop().loadConstant(value ? 1 : 0);
      }
      code.with(element);
    };
  }

  /** Replaces the result of each call of a method that returns a long by 0. */
  private static CodeTransform clearResult(String calleeName) {
    return (code, element) -> {
      code.with(element);
      if (element instanceof InvokeInstruction call && call.name().equalsString(calleeName)) {
        code.pop2().lconst_0();
      }
    };
  }

  private static CodeTransform decrementResult() {
    return (code, element) -> {
      if (element instanceof ReturnInstruction) {
        code.lconst_1().lsub();
      }
      code.with(element);
    };
  }
}
