package coop.cirrane.core.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.google.common.collect.ImmutableSet;
import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.receipt.AnchorLink;
import coop.cirrane.core.receipt.ConflictProof;
import coop.cirrane.core.receipt.ConsistencyProof;
import coop.cirrane.core.receipt.EpochChain;
import coop.cirrane.core.receipt.EvidenceProof;
import coop.cirrane.core.receipt.LegacyReceipt;
import coop.cirrane.core.receipt.RangeReceipt;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.values.ValueProof;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.EncodedValue;
import java.io.IOException;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Registers the JSON form of each of the ledger's types with Jackson. */
final class LedgerForms {
  /** The forms that are read as a {@link ProofTree}. */
  private static final ImmutableSet<Class<?>> PROOF_TYPES =
      ImmutableSet.of(
          ProofTree.class,
          Receipt.class,
          LegacyReceipt.class,
          RangeReceipt.class,
          ConflictProof.class,
          EvidenceProof.class,
          EpochChain.class,
          ConsistencyProof.class,
          ValueProof.class,
          SavedReadDocument.class);

  private LedgerForms() {}

  static SimpleModule createModule() {
    SimpleModule module = new SimpleModule("cirrane");
    addForm(module, ProofTree.class, ProofTree::root, ProofTree::new);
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
    addObjectForm(
        module,
        ConsistencyProof.class,
        "proof",
        ConsistencyForm::writeProof,
        ConsistencyForm::readProof);
    addObjectForm(module, Head.class, "head", VoteForms::writeHead, VoteForms::readHead);
    addObjectForm(
        module,
        BallotProof.class,
        "ballot",
        VoteForms::writeBallotProof,
        VoteForms::readBallotProof);
    addObjectForm(
        module,
        LateBallots.class,
        "record",
        VoteForms::writeLateBallots,
        VoteForms::readLateBallots);
    addObjectForm(
        module, Evidence.class, "evidence", VoteForms::writeEvidence, VoteForms::readEvidence);
    addObjectForm(
        module,
        Evidence.OfClaims.class,
        "evidence",
        VoteForms::writeEvidence,
        VoteForms::readClaimEvidence);
    addObjectForm(module, Entry.class, "entry", ReceiptForms::writeEntry, ReceiptForms::readEntry);
    addObjectForm(
        module, Receipt.class, "receipt", ReceiptForms::writeReceipt, ReceiptForms::readReceipt);
    addObjectForm(
        module,
        LegacyReceipt.class,
        "receipt",
        ReceiptForms::writeLegacyReceipt,
        ReceiptForms::readLegacyReceipt);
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
    addObjectForm(
        module,
        RangeReceipt.class,
        "receipt",
        RangeProofForms::writeReceipt,
        RangeProofForms::readReceipt);
    addObjectForm(
        module,
        ConflictProof.class,
        "proof",
        RangeProofForms::writeConflictProof,
        RangeProofForms::readConflictProof);
    addObjectForm(
        module,
        EpochRecord.class,
        "record",
        RecordForms::writeEpochRecord,
        RecordForms::readEpochRecord);
    addObjectForm(
        module, AnchorLink.class, "anchor", RangeProofForms::writeLink, RangeProofForms::readLink);
    addObjectForm(module, SignedClaim.class, "claim", VoteForms::writeClaim, VoteForms::readClaim);
    addObjectForm(module, ValueProof.class, "proof", ValueForms::writeProof, ValueForms::readProof);
    addObjectForm(
        module,
        SavedReadDocument.class,
        "read",
        ValueForms::writeSavedRead,
        ValueForms::readSavedRead);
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
            return fromTree.apply(
                PROOF_TYPES.contains(type)
                    ? ProofTree.readTree(parser, context)
                    : context.readTree(parser));
          }
        });
  }
}
