package coop.cirrane.cli;

import coop.cirrane.node.config.KeyFiles;
import coop.cirrane.node.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Refuses, before a command acts, an output file that is not writable or that holds a key. */
public final class OutputFileConverter implements ITypeConverter<Path> {
  @Override
  public Path convert(String text) throws IOException {
    Path file = LocalPaths.parsePath(text);
    if (Files.isDirectory(file) || !isWritable(file)) {
      throw new TypeConversionException(
          "expected a writable file in an existing directory, got " + file);
    }
    if (KeyFiles.isKeyFile(file)) {
      throw new TypeConversionException(file + " holds a private key; choose another file");
    }
    return file;
  }

  private static boolean isWritable(Path file) {
    Path directory = DurableFiles.getParent(file);
    return Files.exists(file)
        ? Files.isWritable(file)
        : Files.isDirectory(directory) && Files.isWritable(directory);
  }
}
