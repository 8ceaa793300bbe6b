package coop.cirrane.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses PRODUCTION_CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("coop.cirrane");

  @Test
  void modulesDependDownwardOnly() {
    var architecture =
        layeredArchitecture().consideringOnlyDependenciesInLayers().withOptionalLayers(true);
    for (String module :
        List.of("crypto", "core", "ledger", "consensus", "client", "node", "cli")) {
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
