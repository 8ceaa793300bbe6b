package coop.cirrane.crypto.comb;

/**
 * Loads the JDK's incubating Vector API into a running JVM, which needs the option {@code
 * --add-exports=java.base/jdk.internal.module=ALL-UNNAMED}. Adding the module on the command line
 * would make every command print a warning and weaken the startup cache; see
 * journal/comb-verifier.md.
 */
public final class VectorModule {
  private VectorModule() {}

  /** Call it before any other class of this package is used. */
  public static synchronized void load() {
    try {
      Class.forName("jdk.internal.module.Modules")
          .getMethod("loadModule", String.class)
          .invoke(null, "jdk.incubator.vector");
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot load the module jdk.incubator.vector", e);
    }
  }
}
