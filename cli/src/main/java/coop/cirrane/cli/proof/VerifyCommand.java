package coop.cirrane.cli.proof;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.GenesisOption;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.cli.Receipts;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.HeadProof;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.json.JsonFormatException;
import coop.cirrane.core.receipt.ConsistencyProof;
import coop.cirrane.core.receipt.EpochChain;
import coop.cirrane.core.receipt.EvidenceProof;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.crypto.NativeSignatureScheme;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Verifies a proof file offline. */
@Command(
    name = "verify",
    description =
        "Verify a receipt, a head, a page of entries, a consistency proof or evidence offline.")
public final class VerifyCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The JSON file to verify.")
  private Path file;

  @Mixin private GenesisOption genesisOption;

  @Option(
      names = "--head",
      paramLabel = "FILE",
      description = "Require that the ledger of this head holds what FILE proves.")
  private @Nullable Path headFile;

  @Option(
      names = "--consistency",
      paramLabel = "FILE",
      description = "The proof that links the head of FILE to a later --head.")
  private @Nullable Path consistencyFile;

  @Option(
      names = "--trusted-head",
      paramLabel = "FILE",
      description =
          "A head that you trust. Keys that were retired before its epoch are not relied on.")
  private @Nullable Path trustedHeadFile;

  @Option(
      names = "--snapshot",
      paramLabel = "FILE",
      description = "The snapshot of the trusted head. FILE may then omit the earlier transitions.")
  private @Nullable Path snapshotFile;

  @Option(
      names = "--save-snapshot",
      converter = OutputFileConverter.class,
      paramLabel = "FILE",
      description = "Write the last verified snapshot, for use with --snapshot.")
  private @Nullable Path snapshotOutputFile;

  @Option(names = "--votes", description = "For a receipt, also print each node's counted ballot.")
  private boolean printsVotes;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    checkArgument(
        snapshotFile == null || trustedHeadFile != null, "--snapshot requires --trusted-head");
    checkArgument(consistencyFile == null || headFile != null, "--consistency requires --head");
    Genesis genesis = genesisOption.readGenesis();
    JsonNode document = ProofFiles.read(file, JsonNode.class);
    checkArgument(document.isObject(), "%s must hold a JSON object", file);
    ObjectNode result = Output.createObject().put("valid", true);
    try {
      ReceiptVerifier verifier = verifyDocument(genesis, document, result);
      if (snapshotOutputFile != null) {
        Json.writeFile(snapshotOutputFile, verifier.getLatestEpoch().snapshot());
      }
    } catch (VerificationException e) {
      output.printResult(Output.createObject().put("valid", false).put("error", e.getMessage()));
      return ExitCode.NEGATIVE_RESULT;
    }
    output.printResult(result);
    return ExitCode.SUCCESS;
  }

  private ReceiptVerifier verifyDocument(Genesis genesis, JsonNode document, ObjectNode result)
      throws IOException {
    if (document.has("evidence")) {
      checkArgument(headFile == null, "--head does not apply to evidence, which %s holds", file);
      EvidenceProof proof = parseProof(document, EvidenceProof.class);
      ReceiptVerifier verifier = createVerifier(genesis, proof.transitions());
      List<NodeInfo> offenders =
          verifier.verifyEvidence(
              proof.evidence(),
              selectTransitions(verifier, proof.transitions(), proof.evidence().epoch()));
      result
          .put("epoch", proof.evidence().epoch())
          .put("offense_kind", Json.toName(proof.evidence().kind()))
          .put("evidence_hash", proof.evidence().computeHash().toHex())
          .set("offenders", Json.MAPPER.valueToTree(Lists.transform(offenders, NodeInfo::nodeId)));
      return verifier;
    }
    if (document.has("old_head")) {
      ConsistencyProof proof = parseProof(document, ConsistencyProof.class);
      ReceiptVerifier verifier = createVerifier(genesis, proof.transitions());
      long oldEpoch = proof.oldHead().header().epoch();
      verifyHead(verifier, proof.oldHead(), proof.transitions().stream().limit(oldEpoch).toList());
      verifyHead(verifier, proof.newHead(), proof.transitions());
      ConsistencyProof.checkPath(proof.oldHead().header(), proof.newHead().header(), proof.path());
      checkGivenHead(verifier, proof.newHead());
      result.setAll(describeConsistency(proof));
      return verifier;
    }
    if (document.has("entries")) {
      EntryList list = parseProof(document, EntryList.class);
      HeadProof proof = list.proof();
      checkArgument(!document.get("entries").isEmpty(), "%s holds no entries", file);
      if (proof == null
          || proof.head() == null
          || proof.transitions() == null
          || list.entries().stream().anyMatch(item -> item == null || item.entry() == null)) {
        throw new VerificationException("an entry, proof.head or proof.transitions is missing");
      }
      ReceiptVerifier verifier =
          verifyChain(genesis, new EpochChain(proof.head(), proof.transitions()), result);
      list.checkEntries(proof.head().header());
      result.put("entry_count", list.entries().size());
      return verifier;
    }
    if (!document.has("proposal") && !document.has("entry")) {
      return verifyChain(genesis, parseChain(document), result);
    }
    Receipt receipt = parseProof(document, Receipt.class);
    ReceiptVerifier verifier = createVerifier(genesis, receipt.transitions());
    Receipt shortened =
        Receipts.replaceTransitions(
            receipt, selectTransitions(verifier, receipt.transitions(), receipt.entry().epoch()));
    VerifiedReceipt verified = verifier.verify(shortened);
    result.setAll(ReceiptFormat.describeDecision(genesis, verified));
    if (printsVotes) {
      result.set("votes", ReceiptFormat.listVotes(verified));
    }
    checkGivenHead(verifier, receipt.head());
    return verifier;
  }

  public static ObjectNode describeConsistency(ConsistencyProof proof) {
    return describeHead(proof.newHead())
        .put("old_ledger_size", proof.oldHead().header().ledgerSize())
        .put("old_ledger_root", proof.oldHead().header().ledgerRoot().toHex());
  }

  public static ObjectNode describeHead(Head head) {
    BlockHeader header = head.header();
    return Output.createObject()
        .put("ledger_size", header.ledgerSize())
        .put("ledger_root", header.ledgerRoot().toHex())
        .put("epoch", header.epoch());
  }

  private ReceiptVerifier verifyChain(Genesis genesis, EpochChain chain, ObjectNode result)
      throws IOException {
    ReceiptVerifier verifier = createVerifier(genesis, chain.transitions());
    verifyHead(verifier, chain.head(), chain.transitions());
    checkGivenHead(verifier, chain.head());
    result.setAll(describeHead(chain.head()));
    return verifier;
  }

  /** A head without any transitions may be genuine, so it gets no verdict in an unknown epoch. */
  private static void verifyHead(
      ReceiptVerifier verifier, Head head, List<EpochTransition> transitions) {
    long epoch = head.header().epoch();
    checkArgument(
        !transitions.isEmpty() || verifier.findEpoch(epoch).isPresent(),
        "the head is of epoch %s, and no file holds the transitions to it; `head --output` saves them",
        epoch);
    verifier.verifyHead(head, selectTransitions(verifier, transitions, epoch));
  }

  /** Parses a head file, an epoch chain or a response of /v1/head. */
  private static EpochChain parseChain(JsonNode document) {
    if (!document.has("head")) {
      try {
        return HeadFiles.parse(document);
      } catch (JsonFormatException e) {
        throw new VerificationException(String.valueOf(e.getMessage()));
      }
    }
    List<String> summaryNames = List.of("ledger_size", "ledger_root", "epoch");
    for (String name : summaryNames) {
      check(
          !document.has(name) || document.get(name).equals(document.get("head").get(name)),
          "%s differs from head.%s",
          name,
          name);
    }
    return parseProof(document.<ObjectNode>deepCopy().remove(summaryNames), EpochChain.class);
  }

  /** Well-formed JSON that is not a proof is a negative result, like any other altered proof. */
  private static <T> T parseProof(JsonNode document, Class<T> type) {
    try {
      return Json.parse(Json.toBytes(document), type);
    } catch (JsonFormatException e) {
      throw new VerificationException(String.valueOf(e.getMessage()));
    }
  }

  private ReceiptVerifier createVerifier(Genesis genesis, List<EpochTransition> transitions)
      throws IOException {
    ReceiptVerifier genesisVerifier = new ReceiptVerifier(NativeSignatureScheme.INSTANCE, genesis);
    if (trustedHeadFile == null) {
      return genesisVerifier;
    }
    Head head = HeadFiles.read(trustedHeadFile).head();
    Snapshot snapshot =
        snapshotFile != null
            ? ProofFiles.read(snapshotFile, Snapshot.class)
            : genesisVerifier
                .verifyTransitions(
                    transitions.stream()
                        .takeWhile(
                            transition ->
                                transition.closingHead().header().epoch() < head.header().epoch())
                        .toList())
                .snapshot();
    ReceiptVerifier verifier =
        new ReceiptVerifier(NativeSignatureScheme.INSTANCE, new Epoch(genesis, snapshot));
    verifier.verifyHead(head, List.of());
    return verifier;
  }

  /** Drops the transitions that lead to a trusted epoch, unless the proved fact is older. */
  private static List<EpochTransition> selectTransitions(
      ReceiptVerifier verifier, List<EpochTransition> transitions, long provedEpoch) {
    long trustedEpoch = verifier.getLatestEpoch().number();
    return provedEpoch < trustedEpoch
        ? transitions
        : transitions.stream()
            .dropWhile(transition -> transition.closingHead().header().epoch() < trustedEpoch)
            .toList();
  }

  private void checkGivenHead(ReceiptVerifier verifier, Head provedHead) throws IOException {
    if (headFile == null) {
      return;
    }
    EpochChain given = HeadFiles.read(headFile);
    ConsistencyProof link =
        consistencyFile == null ? null : ProofFiles.read(consistencyFile, ConsistencyProof.class);
    BlockHeader proved = provedHead.header();
    BlockHeader header = given.head().header();
    verifyHead(
        verifier,
        given.head(),
        link != null && given.transitions().isEmpty()
            ? link.transitions().stream().limit(header.epoch()).toList()
            : given.transitions());
    if (header.ledgerSize() == proved.ledgerSize()) {
      check(
          header.ledgerRoot().equals(proved.ledgerRoot()),
          "%s has another ledger_root at ledger_size %s",
          headFile,
          header.ledgerSize());
      return;
    }
    if (link == null
        || link.oldHead().header().ledgerSize() != proved.ledgerSize()
        || link.newHead().header().ledgerSize() != header.ledgerSize()) {
      throw new IllegalArgumentException(
          "%s and %s are each valid, but nothing links their ledger sizes %d and %d; pass --consistency with a proof from `consistency`, or fetch the receipt with `receipt --head`"
              .formatted(file, headFile, proved.ledgerSize(), header.ledgerSize()));
    }
    ConsistencyProof.checkPath(proved, header, link.path());
  }
}
