package coop.cirrane.node.config;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsKeyTest {
  @Test
  void refusesTheCertificateOfAnotherKey() throws GeneralSecurityException {
    byte[] privateKey = TlsKey.generate().privateKey().getEncoded();
    byte[] certificate = TlsKey.generate().certificate().getEncoded();
    String message =
        assertThrows(IllegalArgumentException.class, () -> new TlsKey(privateKey, certificate))
            .getMessage();
    assertTrue(message.contains("does not match"), message);
  }

  @Test
  void refusesPemFilesOfDifferentKeys(@TempDir Path directory) throws Exception {
    TlsKey key = TlsKey.generate();
    Path keyFile =
        writePem(directory.resolve("key.pem"), "PRIVATE KEY", key.privateKey().getEncoded());
    Path certificateFile = directory.resolve("certificate.pem");
    parseFiles(keyFile, writePem(certificateFile, "CERTIFICATE", key.certificate().getEncoded()));
    writePem(certificateFile, "CERTIFICATE", TlsKey.generate().certificate().getEncoded());
    assertThrows(IllegalArgumentException.class, () -> parseFiles(keyFile, certificateFile));
  }

  private static void parseFiles(Path keyFile, Path certificateFile) throws IOException {
    var _ =
        TlsKeyPairs.parsePem(
            keyFile, Files.readString(keyFile), certificateFile, Files.readString(certificateFile));
  }

  private static Path writePem(Path file, String label, byte[] content) throws IOException {
    return Files.writeString(
        file,
        "-----BEGIN %s-----\n%s\n-----END %s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(content), label));
  }
}
