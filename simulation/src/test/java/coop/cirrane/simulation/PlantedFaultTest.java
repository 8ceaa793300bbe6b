package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.simulation.byzantine.BehaviorKind;
import coop.cirrane.simulation.invariant.Violation;
import coop.cirrane.simulation.scenario.RandomScenario;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * Shows that the random scenarios and invariants can fail. Each test changes one method in a
 * private copy of the classes, and expects a safety violation from the seeds that pass without the
 * change.
 */
class PlantedFaultTest {
  private static final int MAX_SEED_COUNT = 500;

  @Test
  void countingBallotsOfAnOldEpochIsCaught() {
    assertCaught(
        "WRONG_OUTCOME",
        "ledger.state.StateRoot",
        "boundaryHeight",
        replaceBody(code -> code.lconst_0().lreturn()));
  }

  @Test
  void aCommitQuorumOneUnitTooSmallIsCaught() {
    assertCaught(
        "INVALID_HEAD|FORK", "core.epoch.Quorums", "computeCommitQuorum", decrementResult());
  }

  @Test
  void aThresholdOneUnitTooSmallIsCaught() {
    assertCaught("WRONG_OUTCOME", "core.epoch.Quorums", "computeRequiredWeight", decrementResult());
  }

  @Test
  void aMissingReadBarrierIsCaught() {
    assertCaught(
        "STALE_READ",
        "consensus.read.ReadBarriers",
        "isSatisfied",
        replaceBody(code -> code.iconst_1().ireturn()));
  }

  @Test
  void aMissingJournalSyncIsCaught() {
    assertCaught(
        "CONFLICTING_SIGNATURES|FORK|STALE_READ",
        "simulation.cluster.SimulatedDisk",
        "syncJournal",
        replaceBody(CodeBuilder::return_));
  }

  @Test
  void skippingAViewThatIsNotNullifiedIsCaught() {
    assertCaught(
        Optional.of(BehaviorKind.SKIPS_VIEWS),
        "UNJUSTIFIED_VOTE|FORK",
        "consensus.safety.CertificateStore",
        "isGapNullified",
        replaceBody(code -> code.iconst_1().ireturn()));
  }

  @Test
  void votingWithoutVerifyingSignaturesIsCaught() {
    assertCaught(
        Optional.of(BehaviorKind.INVALID_BLOCKS),
        "WRONG_OUTCOME",
        "ledger.execution.StateMachine",
        "verifySignatures",
        replaceBody(code -> code.iconst_1().ireturn()));
  }

  @Test
  void aBarrierThatIgnoresTheRepliesIsCaught() {
    assertCaught(
        "STALE_READ",
        "consensus.protocol.Message$BarrierReply",
        "certificate",
        replaceBody(
            code -> {
              ClassDesc optional = ClassDesc.of(Optional.class.getName());
              code.invokestatic(optional, "empty", MethodTypeDesc.of(optional)).areturn();
            }));
  }

  @Test
  void fetchingBlocksWithoutABudgetIsCaught() {
    assertCaught(
        Optional.of(BehaviorKind.LARGE_ANCESTORS),
        "MEMORY",
        "consensus.sync.BlockBudget",
        "hasSpace",
        replaceBody(code -> code.iconst_1().ireturn()));
  }

  private static void assertCaught(
      String expectedKinds, String className, String methodName, CodeTransform transform) {
    assertCaught(Optional.empty(), expectedKinds, className, methodName, transform);
  }

  private static void assertCaught(
      Optional<BehaviorKind> behavior,
      String expectedKinds,
      String className,
      String methodName,
      CodeTransform transform) {
    String violation =
        (String)
            new PatchingClassLoader()
                .patchMethod("coop.cirrane." + className, methodName, transform)
                .invokeStatic(
                    PlantedFaultTest.class,
                    "findSafetyViolation",
                    behavior.map(BehaviorKind::name));

    assertTrue(violation.matches("(?s)seed \\d+: (" + expectedKinds + ").*"), violation);
  }

  static String findSafetyViolation(Optional<String> behaviorName) {
    for (long seed = 0; seed < MAX_SEED_COUNT; seed++) {
      try {
        (behaviorName.isPresent()
                ? new RandomScenario(seed, 4, BehaviorKind.valueOf(behaviorName.get()))
                : new RandomScenario(seed))
            .run();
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

  private static CodeTransform replaceBody(Consumer<CodeBuilder> emitBody) {
    return new CodeTransform() {
      @Override
      public void atStart(CodeBuilder code) {
        emitBody.accept(code);
      }

      @Override
      public void accept(CodeBuilder code, CodeElement originalElement) {}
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
