package coop.cirrane.cli.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.cli.CommandException;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.GenesisOption;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.cli.TemporaryDirectory;
import coop.cirrane.cli.proof.HeadFiles;
import coop.cirrane.cli.proof.VerifyCommand;
import coop.cirrane.core.api.ReceiptFile;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.ConsistencyProof;
import coop.cirrane.core.receipt.EpochChain;
import coop.cirrane.core.receipt.RangeReceipt;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.audit.LedgerCopy;
import coop.cirrane.node.audit.SegmentSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Builds proofs from stored blocks. It verifies each proof before it writes it. */
@Command(
    name = "extract",
    description = "Build a receipt, a head or a consistency proof from a backup, without a node.")
public final class ExtractCommand {
  /** A mixin with the options of every kind of proof. */
  static final class Source {
    @Option(
        names = "--data-dir",
        required = true,
        paramLabel = "DIR",
        description =
            "A node's data directory, or the directory or s3:// URL of a backup or an archive. It is only read.")
    private SegmentSource dataDirectory;

    @Option(
        names = "--cache-dir",
        paramLabel = "DIR",
        description =
            "Keep the indexed copy of the blocks here, so that the next run executes only new ones.")
    private @Nullable Path cacheDirectory;

    @Option(
        names = "--output",
        required = true,
        converter = OutputFileConverter.class,
        paramLabel = "FILE",
        description = "Save the proof.")
    private Path outputFile;

    @Option(
        names = "--head",
        paramLabel = "FILE",
        description = "Prove against this head (default: the last one of the blocks).")
    private @Nullable Path headFile;

    @Mixin private TierOption tierOption;
    @Mixin private GenesisOption genesisOption;
  }

  /** Writes one proof against a verified head, and returns what to print. */
  @FunctionalInterface
  private interface ProofWriter {
    JsonNode writeProof(LedgerArchive archive, ReceiptVerifier verifier, EpochChain chain)
        throws IOException;
  }

  @Mixin private Output output;

  @Command(name = "receipt", description = "Build the receipt of a proposal's outcome.")
  int extractReceipt(
      @Mixin Source source,
      @Parameters(paramLabel = "PROPOSAL_ID") String proposalIdText,
      @Option(
              names = "--no-late-ballots",
              description = "Omit the ballots that were recorded after the outcome.")
          boolean omitsLateBallots)
      throws IOException {
    Digest proposalId = Digest.parseHex("PROPOSAL_ID", proposalIdText);
    return extractProof(
        source,
        (archive, verifier, chain) -> {
          long ledgerIndex =
              archive
                  .findDecisionIndex(proposalId)
                  .orElseThrow(
                      () ->
                          new CommandException(
                              ExitCode.NEGATIVE_RESULT,
                              source.dataDirectory
                                  + " holds no outcome of proposal "
                                  + proposalId));
          Receipt receipt = archive.createReceipt(ledgerIndex, chain.head(), 0);
          if (receipt instanceof RangeReceipt && !omitsLateBallots) {
            receipt = archive.getProofs().createReceipt(ledgerIndex, chain.head(), 0, true);
          }
          VerifiedReceipt verified = verifier.verify(receipt);
          ReceiptFile file =
              ReceiptFile.create(
                  receipt,
                  omitsLateBallots || receipt instanceof RangeReceipt
                      ? List.of()
                      : archive.readLateBallots(ledgerIndex));
          verifier.verifyLateBallots(verified, file.lateBallots());
          Json.writeFile(source.outputFile, file.toJson());
          return Json.MAPPER.valueToTree(verified.toSummary());
        });
  }

  @Command(name = "head", description = "Save the last head of the blocks.")
  int extractHead(@Mixin Source source) throws IOException {
    checkArgument(source.headFile == null, "--head applies to a receipt or a consistency proof");
    return extractProof(
        source,
        (_, _, chain) -> {
          HeadFiles.write(source.outputFile, chain);
          return VerifyCommand.describeHead(chain.head());
        });
  }

  @Command(
      name = "consistency",
      description = "Build the proof that a later head extends an old head or receipt.")
  int extractConsistencyProof(
      @Mixin Source source,
      @Parameters(paramLabel = "FILE", description = "The old head or receipt.") Path oldFile)
      throws IOException {
    Head oldHead = HeadFiles.read(oldFile).head();
    return extractProof(
        source,
        (archive, verifier, chain) -> {
          BlockHeader older = oldHead.header();
          BlockHeader newer = chain.head().header();
          checkArgument(
              newer.height() >= older.height(),
              "the head of %s is newer than the later head",
              oldFile);
          verifier.verifyHead(oldHead, chain.transitions().stream().limit(older.epoch()).toList());
          List<Digest> path =
              older.ledgerSize() == 0
                  ? List.of()
                  : archive.proveConsistency(older.ledgerSize(), newer.ledgerSize());
          ConsistencyProof.checkPath(older, newer, path);
          ConsistencyProof proof =
              new ConsistencyProof(oldHead, chain.head(), path, chain.transitions());
          Json.writeFile(source.outputFile, proof);
          return VerifyCommand.describeConsistency(proof);
        });
  }

  private int extractProof(Source source, ProofWriter writer) throws IOException {
    Genesis genesis = source.genesisOption.readGenesis();
    source.tierOption.checkSource(source.dataDirectory);
    Optional<Head> givenHead =
        source.headFile == null
            ? Optional.empty()
            : Optional.of(HeadFiles.read(source.headFile).head());
    Path copyDirectory =
        source.cacheDirectory != null
            ? source.cacheDirectory
            : Files.createTempDirectory("cirrane-copy");
    try (var _ = source.cacheDirectory == null ? new TemporaryDirectory(copyDirectory) : null;
        LedgerCopy copy = new LedgerCopy(genesis, NativeSignatureScheme.INSTANCE, copyDirectory)) {
      copy.addBlocks(source.dataDirectory, new AuditProgress(output));
      LedgerArchive archive = copy.getArchive();
      Head head =
          givenHead
              .or(archive::findLatestHead)
              .orElseThrow(
                  () ->
                      new CommandException(
                          ExitCode.NEGATIVE_RESULT, source.dataDirectory + " holds no head"));
      EpochChain chain = new EpochChain(head, archive.readTransitions(0, head.header().epoch()));
      ReceiptVerifier verifier = new ReceiptVerifier(NativeSignatureScheme.INSTANCE, genesis);
      verifier.verifyHead(head, chain.transitions());
      output.printResult(writer.writeProof(archive, verifier, chain));
      return ExitCode.SUCCESS;
    } catch (VerificationException e) {
      throw new CommandException(ExitCode.NEGATIVE_RESULT, String.valueOf(e.getMessage()), e);
    }
  }
}
