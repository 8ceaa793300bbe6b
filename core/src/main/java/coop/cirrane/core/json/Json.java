package coop.cirrane.core.json;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.google.common.base.Throwables;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.EpochTransition;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.receipt.EpochChain;
import coop.cirrane.core.receipt.EvidenceProof;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.EncodedValue;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The JSON forms of docs/protocol.md. {@link #MAPPER} reads and writes the ledger's types strictly,
 * also as components of other records, whose names it converts to snake_case. Enum constants are
 * lowercase, and hashes, keys and signatures are lowercase hex.
 */
public final class Json {
  public static final int FORMAT_VERSION = 1;
  public static final int MAX_DOCUMENT_BYTES = 256 << 20;
  public static final int MAX_NESTING_DEPTH = 64;

  public static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxDocumentLength(MAX_DOCUMENT_BYTES)
                          .maxNestingDepth(MAX_NESTING_DEPTH)
                          .build())
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .build())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .addModule(createModule())
          .build();

  private Json() {}

  /** Parses {@code json}, or throws {@link JsonFormatException}. */
  public static <T> T parse(byte[] json, Class<T> type) {
    T value;
    try {
      value = MAPPER.readValue(json, type);
    } catch (ValueInstantiationException e) {
      throw new JsonFormatException(String.valueOf(Throwables.getRootCause(e).getMessage()), e);
    } catch (IOException e) {
      throw new JsonFormatException(
          String.valueOf(
              e instanceof JacksonException cause ? cause.getOriginalMessage() : e.getMessage()),
          e);
    }
    if (value == null) {
      throw new JsonFormatException("expected " + type.getSimpleName() + ", got null");
    }
    return value;
  }

  public static <T> T parse(String json, Class<T> type) {
    return parse(json.getBytes(StandardCharsets.UTF_8), type);
  }

  /** Parses a file. A {@link JsonFormatException} names it. */
  public static <T> T readFile(Path file, Class<T> type) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return parse(input.readNBytes(MAX_DOCUMENT_BYTES + 1), type);
    } catch (JsonFormatException e) {
      throw new JsonFormatException(file + ": " + e.getMessage(), e);
    }
  }

  /** Returns compact UTF-8 JSON. */
  public static byte[] toBytes(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes indented JSON. */
  public static void writeFile(Path file, Object value) throws IOException {
    Files.writeString(
        file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
  }

  /** Returns the JSON name of an enum constant. */
  public static String toName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static SimpleModule createModule() {
    SimpleModule module = new SimpleModule("cirrane");
    addHexForm(module, Digest.class, Digest.LENGTH, Digest::toHex, Digest::fromBytes);
    addHexForm(
        module,
        Ed25519PublicKey.class,
        Ed25519PublicKey.LENGTH,
        EncodedValue::toHex,
        Ed25519PublicKey::fromBytes);
    addHexForm(
        module,
        Ed25519Signature.class,
        Ed25519Signature.LENGTH,
        EncodedValue::toHex,
        Ed25519Signature::fromBytes);
    addHexForm(
        module,
        BlsPublicKey.class,
        BlsPublicKey.LENGTH,
        EncodedValue::toHex,
        BlsPublicKey::fromBytes);
    addHexForm(
        module,
        BlsSignature.class,
        BlsSignature.COMPRESSED_LENGTH,
        EncodedValue::toHex,
        BlsSignature::fromBytes);
    addObjectForm(
        module, Genesis.class, "genesis", EpochForms::writeGenesis, EpochForms::readGenesis);
    addObjectForm(
        module, Snapshot.class, "snapshot", EpochForms::writeSnapshot, EpochForms::readSnapshot);
    addObjectForm(module, NodeInfo.class, "node", EpochForms::writeNode, EpochForms::readNode);
    addObjectForm(
        module, MemberInfo.class, "member", EpochForms::writeMember, EpochForms::readMember);
    addObjectForm(
        module, SnapshotChange.class, "change", EpochForms::writeChange, EpochForms::readChange);
    addObjectForm(
        module,
        EpochTransition.class,
        "transition",
        EpochForms::writeTransition,
        EpochForms::readTransition);
    addObjectForm(
        module,
        Proposal.class,
        "proposal",
        ProposalForms::writeProposal,
        ProposalForms::readProposal);
    addObjectForm(
        module,
        SignedProposal.class,
        "proposal",
        ProposalForms::writeSignedProposal,
        ProposalForms::readSignedProposal);
    addObjectForm(
        module,
        Withdrawal.class,
        "withdrawal",
        ProposalForms::writeWithdrawal,
        ProposalForms::readWithdrawal);
    addObjectForm(
        module, BlockHeader.class, "header", VoteForms::writeHeader, VoteForms::readHeader);
    addObjectForm(module, Head.class, "head", VoteForms::writeHead, VoteForms::readHead);
    addObjectForm(
        module,
        BallotRecord.class,
        "ballot",
        VoteForms::writeBallotRecord,
        VoteForms::readBallotRecord);
    addObjectForm(
        module, Evidence.class, "evidence", VoteForms::writeEvidence, VoteForms::readEvidence);
    addObjectForm(module, Entry.class, "entry", ReceiptForms::writeEntry, ReceiptForms::readEntry);
    addObjectForm(
        module, Receipt.class, "receipt", ReceiptForms::writeReceipt, ReceiptForms::readReceipt);
    addObjectForm(
        module,
        EvidenceProof.class,
        "proof",
        ReceiptForms::writeEvidenceProof,
        ReceiptForms::readEvidenceProof);
    addObjectForm(
        module,
        EpochChain.class,
        "chain",
        ReceiptForms::writeEpochChain,
        ReceiptForms::readEpochChain);
    addObjectForm(module, SignedClaim.class, "claim", VoteForms::writeClaim, VoteForms::readClaim);
    return module;
  }

  private static <T> void addHexForm(
      SimpleModule module,
      Class<T> type,
      int byteCount,
      Function<T, String> toHex,
      Function<byte[], T> fromBytes) {
    addForm(
        module,
        type,
        value -> FieldWriter.NODES.textNode(toHex.apply(value)),
        node -> fromBytes.apply(FieldReader.parseHex(node, type.getSimpleName(), byteCount)));
  }

  private static <T> void addObjectForm(
      SimpleModule module,
      Class<T> type,
      String name,
      BiConsumer<FieldWriter, T> write,
      Function<FieldReader, T> read) {
    addForm(
        module,
        type,
        value -> FieldWriter.writeObject(value, write),
        node -> FieldReader.readObject(node, name, read));
  }

  private static <T> void addForm(
      SimpleModule module,
      Class<T> type,
      Function<T, JsonNode> toTree,
      Function<JsonNode, T> fromTree) {
    module.addSerializer(
        type,
        new JsonSerializer<>() {
          @Override
          public void serialize(T value, JsonGenerator generator, SerializerProvider provider)
              throws IOException {
            toTree.apply(value).serialize(generator, provider);
          }
        });
    module.addDeserializer(
        type,
        new JsonDeserializer<>() {
          @Override
          public T deserialize(JsonParser parser, DeserializationContext context)
              throws IOException {
            return fromTree.apply(context.readTree(parser));
          }
        });
  }
}
