package coop.cirrane.simulation;

import java.lang.classfile.instruction.ConstantInstruction;

/** Random runs have too little load for leaders to check their inputs only after proposing. */
public final class DeferredChecks {
  private DeferredChecks() {}

  /** Returns a copy of the classes in which the load threshold for that is zero. */
  public static PatchingClassLoader createClassLoader() {
    return new PatchingClassLoader()
        .patchMethod(
            "coop.cirrane.consensus.host.VerificationOrder",
            "isCheckDeferred",
            (code, element) -> {
              if (element instanceof ConstantInstruction constant
                  && constant.constantValue() instanceof Double) {
                code.dconst_0();
              } else {
                code.with(element);
              }
            });
  }
}
