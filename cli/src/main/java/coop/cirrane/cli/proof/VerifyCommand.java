package coop.cirrane.cli.proof;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.GenesisOption;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.cli.Times;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.HeadProof;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.api.ReceiptFile;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.json.HeadDocuments;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.reads.SavedRead;
import coop.cirrane.core.receipt.ConflictProof;
import coop.cirrane.core.receipt.ConsistencyProof;
import coop.cirrane.core.receipt.EpochChain;
import coop.cirrane.core.receipt.EvidenceProof;
import coop.cirrane.core.receipt.ProofBase;
import coop.cirrane.core.receipt.RangeReceipt;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.receipt.VerifiedRangeReceipt;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.core.values.ValueProof;
import coop.cirrane.crypto.NativeSignatureScheme;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Verifies a proof file offline. */
@Command(
    name = "verify",
    description =
        "Verify a receipt, a head, a value, keys, a history, a page of entries, a consistency proof or evidence offline.")
public final class VerifyCommand implements Callable<Integer> {
  /** A document without any of these fields is no proof, and gets no verdict. */
  private static final ImmutableList<String> PROOF_FIELDS =
      ImmutableList.of(
          "proofs",
          "evidence",
          "old_head",
          "new_head",
          "proof",
          "entry",
          "head",
          "body_hash",
          "signers");

  /**
   * Unrelated files use those names too, so a proof also has one of these. Each kind has two, and
   * an altered one keeps its verdict.
   */
  private static final ImmutableList<String> PROOF_POINTERS =
      ImmutableList.of(
          "/transitions/0/closing_head",
          "/entries/0/entry/previous_hash",
          "/proofs/0/shape",
          "/proofs/0/head",
          "/shape",
          "/body_hash",
          "/boundary_hash",
          "/head/body_hash",
          "/head/boundary_hash",
          "/old_head/body_hash",
          "/new_head/body_hash",
          "/proof/head/body_hash",
          "/opening_header",
          "/evidence/epoch",
          "/evidence/first");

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
      names = "--transitions",
      paramLabel = "FILE",
      description =
          "For a head or a receipt that lacks transitions: any proof of its epoch or a later one.")
  private @Nullable Path transitionsFile;

  @Mixin private TrustOptions trust;

  @Option(
      names = "--save-snapshot",
      converter = OutputFileConverter.class,
      paramLabel = "FILE",
      description = "Write the last verified snapshot, for use with --snapshot.")
  private @Nullable Path snapshotOutputFile;

  @Option(names = "--votes", description = "For a receipt, also print each node's ballot.")
  private boolean printsVotes;

  @Mixin private Output output;

  private @Nullable EpochChain givenChain;
  private @Nullable ConsistencyProof link;
  private final SharedTransitions sharedTransitions = new SharedTransitions();

  @Override
  public Integer call() throws IOException {
    trust.checkArguments();
    checkArgument(consistencyFile == null || headFile != null, "--consistency requires --head");
    Genesis genesis = genesisOption.readGenesis();
    JsonNode document = ProofFiles.readTree(file);
    checkArgument(document.isObject(), "%s must hold a JSON object", file);
    checkArgument(
        PROOF_FIELDS.stream().anyMatch(document::has)
            && (document.at("/transitions/0").isPojo() // No pointer enters a decoded transition.
                || PROOF_POINTERS.stream()
                    .anyMatch(pointer -> !document.at(pointer).isMissingNode())),
        "%s is not a proof: expected a receipt, a head, a page of entries, a consistency proof or evidence",
        file);
    readOtherFiles();
    ObjectNode result =
        Output.createObject()
            .put("valid", true)
            .put("ledger_id", genesis.ledgerId().toHex())
            .put("ledger_name", genesis.name());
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

  private void readOtherFiles() throws IOException {
    if (headFile != null) {
      givenChain = HeadFiles.read(headFile);
      sharedTransitions.addLast(givenChain.transitions());
    }
    if (consistencyFile != null) {
      link = ProofFiles.read(consistencyFile, ConsistencyProof.class);
      sharedTransitions.addLast(link.transitions());
    }
    if (transitionsFile != null) {
      sharedTransitions.addLast(HeadFiles.readTransitions(transitionsFile));
    }
  }

  private ReceiptVerifier verifyDocument(Genesis genesis, JsonNode document, ObjectNode result)
      throws IOException {
    if (document.has("records")) {
      return verifyRangeReceipt(genesis, parseProof(document, RangeReceipt.class), result);
    }
    if (document.has("proofs")) {
      return verifySavedRead(genesis, parseProof(document, SavedRead.class), result);
    }
    if (document.has("query") || document.has("leaves")) {
      return verifySavedRead(
          genesis, SavedRead.fromProof(parseProof(document, ValueProof.class)), result);
    }
    if (document.has("evidence") && document.has("entry")) {
      return verifyConflict(genesis, parseProof(document, ConflictProof.class), result);
    }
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
      checkGivenHead(verifier, new EpochChain(proof.newHead(), proof.transitions()), result);
      result.setAll(describeConsistency(proof));
      return verifier;
    }
    if (document.has("entries")) {
      checkArgument(
          !document.get("entries").isArray() || !document.get("entries").isEmpty(),
          "%s holds no entries",
          file);
      EntryList list =
          parseProof(document.<ObjectNode>deepCopy().without("next_index"), EntryList.class);
      HeadProof proof = list.proof();
      if (proof == null
          || proof.head() == null
          || proof.transitions() == null
          || list.entries().stream().anyMatch(item -> item.entry() == null)) {
        throw new VerificationException("an entry, proof.head or proof.transitions is missing");
      }
      ReceiptVerifier verifier = createVerifier(genesis, proof.transitions());
      verifyChain(
          verifier,
          sharedTransitions.completeChain(
              new EpochChain(proof.head(), proof.transitions()), verifier),
          result);
      list.checkEntries(NativeSignatureScheme.INSTANCE, genesis.ledgerId(), proof.head().header());
      result.setAll(
          OffenseFormat.describeEntries(Lists.transform(list.entries(), ProvenEntry::entry)));
      return verifier;
    }
    if (!document.has("proposal") && !document.has("entry")) {
      EpochChain chain = parseChain(document);
      ReceiptVerifier verifier = createVerifier(genesis, chain.transitions());
      verifyChain(verifier, sharedTransitions.completeChain(chain, verifier), result);
      return verifier;
    }
    ReceiptFile receiptFile = parseProof(document, ReceiptFile::parse);
    Receipt sent = receiptFile.receipt();
    ReceiptVerifier verifier = createVerifier(genesis, sent.transitions());
    Receipt receipt =
        sent.withTransitions(
            sharedTransitions.completeSuffix(
                sent.transitions(), sent.head(), verifier, sent.entry().epoch()));
    Receipt shortened =
        receipt.withTransitions(
            selectTransitions(verifier, receipt.transitions(), receipt.entry().epoch()));
    VerifiedReceipt verified = verifier.verify(shortened);
    result.setAll(ReceiptFormat.describeDecision(genesis, verified));
    check(
        receiptFile.lateBallots().stream()
            .allMatch(late -> late.epoch() <= receipt.head().header().epoch()),
        "a late ballot is of an epoch after the head");
    ChoiceVector allChoices = verifier.verifyLateBallots(verified, receiptFile.lateBallots());
    addHead(result, receipt.head());
    checkGivenHead(verifier, new EpochChain(receipt.head(), receipt.transitions()), result);
    if (printsVotes) {
      result.set("votes", ReceiptFormat.listVotes(verified, allChoices));
    }
    return verifier;
  }

  private ReceiptVerifier verifyRangeReceipt(
      Genesis genesis, RangeReceipt receipt, ObjectNode result) throws IOException {
    ReceiptVerifier verifier = createVerifier(genesis, receipt.base().transitions());
    ProofBase base =
        sharedTransitions.completeBase(receipt.base(), verifier, receipt.openingHeader().epoch());
    VerifiedRangeReceipt verified = verifier.verify(receipt.withBase(base));
    result.setAll(ReceiptFormat.describeDecision(genesis, verified));
    addHead(result, base.head());
    checkGivenHead(verifier, new EpochChain(base.head(), base.transitions()), result);
    if (printsVotes) {
      result.set("votes", ReceiptFormat.listVotes(verified, verified.allChoicesByNode()));
    }
    return verifier;
  }

  private ReceiptVerifier verifySavedRead(Genesis genesis, SavedRead saved, ObjectNode result)
      throws IOException {
    ReceiptVerifier verifier = createVerifier(genesis, saved.transitions());
    Head head = saved.proofs().getFirst().head();
    List<EpochTransition> headTransitions =
        saved.transitions().stream()
            .takeWhile(item -> item.closingHead().header().epoch() < head.header().epoch())
            .toList();
    EpochChain chain =
        sharedTransitions.completeChain(new EpochChain(head, headTransitions), verifier);
    verifyHead(verifier, head, chain.transitions());
    verifier.verifyTransitions(
        selectTransitions(verifier, saved.transitions(), head.header().epoch()));
    ObjectNode answer = ValueFormat.describeSavedRead(saved, verifier, output);
    checkGivenHead(verifier, chain, result);
    // A value need not be in force under a later head, so the proof's own head is the one to name.
    addHead(result, head);
    result.setAll(answer);
    return verifier;
  }

  private ReceiptVerifier verifyConflict(Genesis genesis, ConflictProof proof, ObjectNode result)
      throws IOException {
    ReceiptVerifier verifier = createVerifier(genesis, proof.base().transitions());
    ProofBase base =
        sharedTransitions.completeBase(
            proof.base(), verifier, proof.base().head().header().epoch());
    verifier.verify(proof.withBase(base));
    checkGivenHead(verifier, new EpochChain(base.head(), base.transitions()), result);
    result.setAll(describeHead(base.head()));
    result.setAll(OffenseFormat.describeEntries(List.of(proof.entry())));
    return verifier;
  }

  /** Names the latest head whose ledger is shown to hold what the file proves. */
  private static void addHead(ObjectNode result, Head head) {
    describeHead(head).forEachEntry((name, value) -> result.set("head_" + name, value));
    result.put("head_time", Times.formatTime(head.header().timestampMs()));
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

  private void verifyChain(ReceiptVerifier verifier, EpochChain chain, ObjectNode result) {
    verifyHead(verifier, chain.head(), chain.transitions());
    checkGivenHead(verifier, chain, result);
    result.setAll(describeHead(chain.head()));
  }

  /** A head without any transitions may be genuine, so it gets no verdict in an unknown epoch. */
  private static void verifyHead(
      ReceiptVerifier verifier, Head head, List<EpochTransition> transitions) {
    long epoch = head.header().epoch();
    checkArgument(
        !transitions.isEmpty() || verifier.findEpoch(epoch).isPresent(),
        "the head is of epoch %s, and no file holds the transitions to it; pass --transitions with a receipt or a newly saved head of that epoch or a later one",
        epoch);
    verifier.verifyHead(head, selectTransitions(verifier, transitions, epoch));
  }

  /** Parses a head file, an epoch chain or a response of /v1/head. */
  private static EpochChain parseChain(JsonNode document) {
    if (!document.has("head")) {
      return parseProof(document, HeadDocuments::parse);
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

  private static <T> T parseProof(JsonNode document, Class<T> type) {
    return parseProof(document, object -> Json.parse(Json.toBytes(object), type));
  }

  /** A proof with a malformed field is a negative result, like any other altered proof. */
  private static <T> T parseProof(JsonNode document, Function<ObjectNode, T> parse) {
    checkNoNulls(document, "");
    try {
      return parse.apply((ObjectNode) document);
    } catch (IllegalArgumentException e) {
      throw new VerificationException(String.valueOf(e.getMessage()));
    }
  }

  /** Jackson would read a null as an absent field of a record, and no format has one. */
  private static void checkNoNulls(JsonNode node, String fieldName) {
    check(!node.isNull(), "%s must not be or hold null", fieldName);
    node.forEachEntry((name, child) -> checkNoNulls(child, name));
    if (node.isArray()) {
      node.forEach(child -> checkNoNulls(child, fieldName));
    }
  }

  private ReceiptVerifier createVerifier(Genesis genesis, List<EpochTransition> transitions)
      throws IOException {
    return trust.createVerifier(genesis, sharedTransitions, transitions);
  }

  /** Drops the transitions that lead to a trusted epoch, unless the proved fact is older. */
  private static List<EpochTransition> selectTransitions(
      ReceiptVerifier verifier, List<EpochTransition> transitions, long provedEpoch) {
    long trustedEpoch = verifier.getTrustedEpochNumber();
    return provedEpoch < trustedEpoch
        ? transitions
        : transitions.stream()
            .dropWhile(transition -> transition.closingHead().header().epoch() < trustedEpoch)
            .toList();
  }

  private void checkGivenHead(ReceiptVerifier verifier, EpochChain provedChain, ObjectNode result) {
    if (givenChain == null) {
      return;
    }
    sharedTransitions.addFirst(provedChain.transitions());
    EpochChain given = sharedTransitions.completeChain(givenChain, verifier);
    BlockHeader proved = provedChain.head().header();
    BlockHeader header = given.head().header();
    verifyHead(verifier, given.head(), given.transitions());
    addHead(result, given.head());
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
