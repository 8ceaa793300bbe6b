package coop.cirrane.faults;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks all modules. It is here because this module depends on all others. */
class ArchitectureTest {
  private static final JavaClasses PRODUCTION_CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("coop.cirrane");

  @Test
  void modulesDependDownwardOnly() {
    var architecture = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String module :
        List.of(
            "crypto",
            "core",
            "ledger",
            "consensus",
            "client",
            "node",
            "cli",
            "testbed",
            "simulation")) {
      architecture = architecture.layer(module).definedBy("coop.cirrane." + module + "..");
    }
    architecture
        .whereLayer("crypto")
        .mayNotAccessAnyLayer()
        .whereLayer("core")
        .mayOnlyAccessLayers("crypto")
        .whereLayer("client")
        .mayOnlyAccessLayers("crypto", "core")
        .whereLayer("ledger")
        .mayOnlyAccessLayers("crypto", "core")
        .whereLayer("consensus")
        .mayOnlyAccessLayers("crypto", "core", "ledger")
        .whereLayer("node")
        .mayOnlyAccessLayers("crypto", "core", "ledger", "consensus")
        .whereLayer("simulation")
        .mayOnlyAccessLayers("crypto", "core", "ledger", "consensus")
        .whereLayer("testbed")
        .mayNotBeAccessedByAnyLayer()
        .check(PRODUCTION_CLASSES);
  }

  @Test
  void noPackagesFormACycle() {
    slices().matching("coop.cirrane.(**)").should().beFreeOfCycles().check(PRODUCTION_CLASSES);
  }

  /** This excludes timers, tuning constants, settings and every way to send a message. */
  @Test
  void theSafetyRulesAndTheSignerUseNoOtherPartOfConsensus() {
    classes()
        .that()
        .resideInAnyPackage(
            "..consensus.safety", "..consensus.signing", "..consensus.ballotsigning")
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(
            "..consensus.safety",
            "..consensus.signing",
            "..consensus.ballotsigning",
            "..consensus.protocol",
            "coop.cirrane.ledger..",
            "coop.cirrane.core..",
            "coop.cirrane.crypto..",
            "java.lang..",
            "java.util",
            "java.util.function",
            "java.util.stream",
            "com.google.common.base",
            "com.google.common.collect",
            "com.google.errorprone.annotations",
            "org.jspecify..")
        .check(PRODUCTION_CLASSES);
    noClasses()
        .that()
        .resideInAPackage("..consensus.protocol")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("..consensus.host")
        .check(PRODUCTION_CLASSES);
  }

  @Test
  void stateMachinesUseNoIoThreadsClocksOrGlobalRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage("coop.cirrane.ledger..", "coop.cirrane.consensus..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(".*\\.(Thread|Executors|Clock|SecureRandom|ThreadLocalRandom)")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Math.class, "random")
        .allowEmptyShould(true)
        .check(PRODUCTION_CLASSES);
  }

  @Test
  void onlyTheCryptoModuleUsesNativeSignatureLibraries() {
    noClasses()
        .that()
        .resideOutsideOfPackage("coop.cirrane.crypto..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("supranational..", "com.amazon.corretto..")
        .check(PRODUCTION_CLASSES);
  }
}
