package coop.cirrane.cli;

import java.util.Map;

/** A service through which a module that depends on this one adds subcommands to {@link Main}. */
public interface CommandProvider {
  /** Returns the qualified class name of each subcommand, in the order of the help text. */
  Map<String, String> getClassNames();
}
